#include "host/flow_importer.h"

#include <gtest/gtest.h>

namespace shardnat::host {
namespace {

class FlowImporterTest : public testing::Test {
 protected:
  static constexpr uint32_t kCapacity = 1024;
  static constexpr AttachmentKey kSource = MakeAttachmentKey(VmId{1}, 1);
  static constexpr AttachmentKey kDestination = MakeAttachmentKey(VmId{1}, 2);

  // Every second flow is TCP.
  void AddFlows(AttachmentKey attachment, uint16_t count) {
    for (uint16_t port = 1; port <= count; ++port) {
      const FlowId id{attachment, MakeTuple(port, {{1}, 443}),
                      port % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp};
      ASSERT_EQ(flows_.InsertEntry(MakeFlowEntry(id, {ToCoarseTime(now_), 1})),
                FlowAction::kForward);
    }
  }
  size_t CountFlows(AttachmentKey attachment) const {
    const ExportedFlows flows = ExportFlows(flows_, attachment, /*has_ended=*/true);
    return flows.admitted_tuples.size() + flows.connections.size();
  }

  Time now_{1000s};
  HostTables tables_{kCapacity};
  FlowStore flows_{tables_, kCapacity / 2, 1};
  FlowImporter importer_{flows_};
};

TEST_F(FlowImporterTest, SlowImportInPagesReplacesAFullShareOnTheSameHost) {
  AddFlows(kSource, 500);
  importer_.StartImport(now_, kDestination);
  int page_count = 0;
  for (uint32_t index = 1; index != 0; ++page_count) {
    const ExportedFlows page = ExportFlows(flows_, kSource, /*has_ended=*/true, {index, 100});
    EXPECT_EQ(importer_.ImportFlows(now_, kDestination, page, {&kSource, 1}), 0);
    index = page.next_index;
    importer_.ExpireImports(now_ += FlowImporter::kImportTimeout / 2);
  }
  EXPECT_EQ(page_count, 5);
  EXPECT_TRUE(importer_.FinishImport(kDestination));
  EXPECT_EQ(CountFlows(kDestination), 500);
  EXPECT_EQ(CountFlows(kSource), 0);
}

TEST_F(FlowImporterTest, SourceKeepsItsEntriesWhileTheTableHasAmpleRoom) {
  AddFlows(kSource, 100);
  importer_.StartImport(now_, kDestination);
  importer_.ImportFlows(now_, kDestination, ExportFlows(flows_, kSource, true), {&kSource, 1});
  EXPECT_EQ(CountFlows(kSource), 100);
}

TEST_F(FlowImporterTest, CountsTheFlowsWithoutRoom) {
  AddFlows(kSource, 500);
  importer_.StartImport(now_, kDestination);
  const uint32_t dropped_count =
      importer_.ImportFlows(now_, kDestination, ExportFlows(flows_, kSource, true));
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(dropped_count + CountFlows(kDestination), 500);
}

TEST_F(FlowImporterTest, DnsExchangeContinuesOnlyWithTheTagOfItsNumber) {
  constexpr uint64_t kCounter = 1000;
  constexpr size_t kTagIndex = 4;
  const PacketTime time{ToCoarseTime(now_), kCounter};
  importer_.StartImport(now_, kDestination);
  // An agent of 0.7.0 exports the second tag.
  for (const tunnel::FlowTag tag : {kCounter, kCounter | 1}) {
    const Tuple tuple = MakeTuple(tag, {{1}, packet::udp::kDnsPort});
    flows_.TrackOutbound({.id = {kSource, tuple, packet::Protocol::kUdp}, .dns_id = 1}, time);
    ExportedFlows exported = ExportFlows(flows_, kSource, /*has_ended=*/true);
    exported.connections.back().second[kTagIndex] = tag;
    importer_.ImportFlows(now_, kDestination, exported);
    const FlowPacket query{.id = {kDestination, tuple, packet::Protocol::kUdp}, .dns_id = 2};
    const tunnel::PacketMarks marks = flows_.TrackOutbound(query, time).marks;
    EXPECT_EQ(marks.flow_tag, tag == kCounter ? tag : tunnel::kUnknownFlowTag);
    EXPECT_EQ(marks.connection_number.IsSet(), tag != kCounter);
  }
}

TEST_F(FlowImporterTest, FinishCanBeRepeatedUntilTheTimeout) {
  importer_.StartImport(now_, kDestination);
  EXPECT_TRUE(importer_.FinishImport(kDestination));
  importer_.ExpireImports(now_);
  EXPECT_FALSE(tables_.host().settings.is_importing);
  EXPECT_TRUE(importer_.FinishImport(kDestination));
  importer_.ExpireImports(now_ + FlowImporter::kImportTimeout);
  EXPECT_FALSE(importer_.FinishImport(kDestination));
}

}  // namespace
}  // namespace shardnat::host
