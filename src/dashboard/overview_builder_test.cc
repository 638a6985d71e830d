#include "dashboard/overview_builder.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace shardnat::dashboard {
namespace {

using nlohmann::json;

class OverviewBuilderTest : public testing::Test {
 protected:
  OverviewBuilderTest() {
    sample_.status.shards.push_back(
        {.is_member = true, .node = {.name = "shard-0", .report = {{"incarnation", 1}}}});
  }

  json AddSample() {
    sample_.time += 2s;
    return builder_.AddSample(sample_);
  }

  void AddEvent(int minute, const char* name, int slice) {
    sample_.events.push_back(
        {{"time", fmt::format("2025-01-31T12:{:02}:00.{:03}Z", minute, slice)},
         {"node", "shard-0"},
         {"severity", "info"},
         {"name", name},
         {"message", fmt::format("slice 198.18.0.{}/30 epoch 2: shard-1 left", 4 * slice)}});
  }

  Sample sample_;
  OverviewBuilder builder_;
};

TEST_F(OverviewBuilderTest, RateIgnoresTheCountersOfAnotherIncarnation) {
  operations::NodeStatus& node = sample_.status.shards[0].node;
  node.counters["session_created"] = 1000;
  EXPECT_EQ(AddSample()["traffic"]["new_flows"], json::array());
  node.counters["session_created"] = 1010;
  AddSample();
  node.report["incarnation"] = 2;
  node.counters["session_created"] = 5000;
  EXPECT_EQ(AddSample()["traffic"]["new_flows"], json({5, nullptr}));
}

TEST_F(OverviewBuilderTest, FailoverOutlastsHandoffsAndTheShardsOwnList) {
  for (int slice = 0; slice < 4; ++slice) AddEvent(0, "takeover", slice);
  AddSample();
  AddSample();
  sample_.events.clear();
  for (int minute = 1; minute < 50; ++minute) AddEvent(minute, "handoff", 0);
  const json overview = AddSample();
  ASSERT_EQ(overview["failovers"].size(), 1);
  EXPECT_EQ(overview["failovers"][0]["slice_count"], 4);
  EXPECT_EQ(overview["failovers"][0]["message"], "shard-1 left");
  ASSERT_EQ(overview["handoffs"].size(), EventHistory::kMaxRowCount);
  EXPECT_EQ(overview["handoffs"][0]["time"], "2025-01-31T12:49:00.000Z");
}

TEST_F(OverviewBuilderTest, LatestRefusalOutranksLargerEarlierOnes) {
  auto& refusals = sample_.tenants.refusals_by_shard;
  for (uint32_t id = 1; id <= 30; ++id) {
    sample_.tenants.tenants[TenantId{id}] = {.session_count = 100 - id};
    refusals["shard-0"][TenantId{id}] = {{"session_cap", 100 - id}};
  }
  AddSample();
  ++refusals["shard-0"][TenantId{30}]["session_cap"];
  const json ranking = AddSample()["tenants"];
  EXPECT_EQ(ranking["rows"][0]["id"], 30);
  EXPECT_EQ(ranking["rows"][0]["refusal_age_s"], 0);
  EXPECT_EQ(ranking["rows"].size(), 11);
  EXPECT_EQ(ranking["unlisted_refused_count"], 19);

  // The counts that a new owner has from earlier are no new refusals.
  ++refusals["shard-1"][TenantId{29}]["session_cap"];
  EXPECT_EQ(AddSample()["tenants"]["rows"][0]["id"], 30);
}

TEST_F(OverviewBuilderTest, RefusalsOutlastTheShardThatCountedThem) {
  auto& refusals = sample_.tenants.refusals_by_shard;
  refusals = {{"shard-0", {{TenantId{1}, {{"session_cap", 5}}}}}, {"shard-1", {}}};
  AddSample();
  refusals.erase("shard-0");
  EXPECT_EQ(AddSample()["tenants"]["rows"][0]["refused"], json({{"session_cap", 5}}));
  refusals["shard-0"] = {};  // It has restarted.
  refusals["shard-1"][TenantId{1}] = {{"session_cap", 2}};
  const json row = AddSample()["tenants"]["rows"][0];
  EXPECT_EQ(row["refused"], json({{"session_cap", 7}}));
  EXPECT_EQ(row["refusal_age_s"], 0);
}

TEST_F(OverviewBuilderTest, TrafficIsUnknownWhileNothingAnswers) {
  AddSample();
  sample_.status.store_error = "no quorum";
  sample_.status.shards[0].node = {.name = "shard-0", .error = "cannot connect"};
  const json traffic = AddSample()["traffic"];
  EXPECT_EQ(traffic["sessions"], json({0, nullptr}));
  EXPECT_EQ(traffic["refusals"], json::array({nullptr}));
  EXPECT_EQ(traffic.value("are_rates_complete", true), false);
}

TEST_F(OverviewBuilderTest, DrainIsHalfDoneWhenOnlyItsSessionsHaveEnded) {
  sample_.status.shards[0].is_draining = true;
  sample_.status.shards[0].owned_slice_count = 1;
  sample_.status.slices.push_back({.session_count = 100'000, .report = json::object()});
  EXPECT_EQ(AddSample()["shards"][0]["progress"]["fraction"], 0);
  sample_.status.slices[0].session_count = 0;
  EXPECT_EQ(AddSample()["shards"][0]["progress"]["fraction"], 0.5);
}

TEST_F(OverviewBuilderTest, DrainHasNoProgressWhileAnOwnerIsSilent) {
  sample_.status.shards[0].is_draining = true;
  sample_.status.slices.emplace_back();
  const json overview = AddSample();
  EXPECT_EQ(overview["shards"][0]["progress"]["fraction"], nullptr);
  EXPECT_EQ(overview["shards"][0]["progress"]["session_count"], nullptr);
  EXPECT_EQ(overview["is_session_count_known"], false);
}

TEST_F(OverviewBuilderTest, OnlyTheReasonWhoseCountHasRisenIsTheLatest) {
  CounterMap& refused = sample_.tenants.refusals_by_shard["shard-0"][TenantId{1}];
  refused = {{"rate_limit", 5}, {"session_cap", 5}};
  AddSample();
  ++refused["rate_limit"];
  AddSample();
  EXPECT_EQ(AddSample()["tenants"]["rows"][0]["latest_reasons"], json({"rate_limit"}));
}

TEST_F(OverviewBuilderTest, StartOfAProblemInTheFirstSampleIsUnknown) {
  sample_.status.problems = {{.kind = "host_down"}};
  AddSample();
  sample_.status.problems.push_back({.kind = "etcd_down"});
  const json problems = AddSample()["problems"];
  EXPECT_EQ(problems[0].value("is_start_known", true), false);
  EXPECT_EQ(problems[1].value("is_start_known", false), true);
}

TEST_F(OverviewBuilderTest, ProblemOfASliceOutlastsItsOwner) {
  auto& problems = sample_.status.problems;
  problems = {{.kind = "ports_low", .nodes = {"shard-0"}, .slices = {"198.18.0.0/30"}}};
  AddSample();
  problems[0].nodes = {"shard-1"};
  EXPECT_EQ(AddSample()["problems"][0]["duration_s"], 2);
}

TEST_F(OverviewBuilderTest, EventOfOneSliceNamesIt) {
  AddEvent(0, "slice_reset", 1);
  EXPECT_EQ(AddSample()["failovers"][0]["message"], "slice 198.18.0.4/30 epoch 2: shard-1 left");
}

TEST_F(OverviewBuilderTest, ProblemLastsFromItsFirstNodeAndRestartsAfterItsEnd) {
  auto& problems = sample_.status.problems;
  problems = {{.kind = "host_down", .nodes = {"host-1"}}};
  AddSample();
  problems[0].nodes.insert("host-0");
  EXPECT_EQ(AddSample()["problems"][0]["duration_s"], 2);
  problems[0].nodes = {"host-2"};
  AddSample();
  problems[0].nodes = {"host-1"};
  EXPECT_EQ(AddSample()["problems"][0]["duration_s"], 0);
}

}  // namespace
}  // namespace shardnat::dashboard
