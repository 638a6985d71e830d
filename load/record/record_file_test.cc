#include "load/record/record_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/testing/temporary_directory.h"

namespace shardnat::load {
namespace {

using testing::HasSubstr;

class RecordFileTest : public testing::Test {
 protected:
  RecordFileTest() {
    for (const int part : {0, 1}) SavePart(part, {.part_count = 2});
  }

  void SavePart(int part, const RunIdentity& run) {
    const Micros delay = part * 5ms;
    const RunRecord record{
        .flows = {{.start = 1s, .vm = static_cast<uint32_t>(part), .is_udp = true}},
        .lost_packets = {{.time = 2s}},
        .defective_packets = {{.generator = 1}},
        .generator_flows = {{.flow_count = 1, .generator = static_cast<uint16_t>(part)}},
        .buckets = {{.delivered_packet_count = 3}},
        .events = {{false,
                    {10s + delay, 20s + delay},
                    {11s + delay, 19s + delay},
                    {Role::kShard, {part}, true}}},
        .defect_counts = {0, 1},
        .topology = {.shards = part == 0 ? std::vector{0, 2} : std::vector<int>()}};
    ASSERT_TRUE(SaveRecord(paths_[part], run, part, record).ok());
  }

  std::string GetMergeError() { return LoadAndMergeRecords(paths_).status().ToString(); }

  os::TemporaryDirectory directory_;
  std::vector<std::filesystem::path> paths_ = {directory_.GetPath() / "0",
                                               directory_.GetPath() / "1"};
};

TEST_F(RecordFileTest, MergeRenumbersFlowsAndCombinesEvents) {
  const RunRecord record = LoadAndMergeRecords(paths_).value().record;
  EXPECT_EQ(record.flows.at(record.lost_packets.at(1).flow).vm, 1U);
  EXPECT_EQ(record.buckets.at(0).delivered_packet_count, 6U);
  EXPECT_THAT(record.defect_counts, testing::ElementsAre(0, 2, 0, 0));
  EXPECT_EQ(record.defective_packets.size(), 2U);
  EXPECT_EQ(record.generator_flows.at(1).flow, 1U);
  EXPECT_THAT(record.topology.shards, testing::ElementsAre(0, 2));
  const EventRecord& event = record.events.at(0);
  EXPECT_EQ(event.interval.GetDuration(), 10s + 5ms);
  EXPECT_EQ(event.full_effect.GetDuration(), 8s - 5ms);
  EXPECT_THAT(event.target.indexes, testing::ElementsAre(0, 1));
}

TEST_F(RecordFileTest, RefusesAMissingOrRepeatedPart) {
  paths_.pop_back();
  EXPECT_THAT(GetMergeError(), HasSubstr("has 2 parts, but 1"));
  paths_.push_back(paths_[0]);
  EXPECT_THAT(GetMergeError(), HasSubstr("repeats part 0"));
}

TEST_F(RecordFileTest, RefusesAnotherRunAndATruncatedFile) {
  SavePart(1, {.start_unix_s = 7, .part_count = 2});
  EXPECT_THAT(GetMergeError(), HasSubstr("another run"));
  std::filesystem::resize_file(paths_[0], std::filesystem::file_size(paths_[0]) - 1);
  EXPECT_THAT(GetMergeError(), HasSubstr("truncated"));
}

}  // namespace
}  // namespace shardnat::load
