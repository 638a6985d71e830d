#include "operations/setting_problems.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/shared_settings.h"

namespace shardnat::operations {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::StartsWith;

// Shards 0 and 1 have the defaults.
class SettingProblemsTest : public testing::Test {
 protected:
  template <typename Config>
  static NodeStatus MakeNode(const std::string& name, const Config& config) {
    return {.name = name, .report = {{"settings", config::ListSharedSettings(config)}}};
  }

  std::vector<std::string> ListProblems() const {
    const ClusterStatus status{
        .shards = {{.is_member = true, .node = MakeNode("shard-0", shard::ShardConfig())},
                   {.is_member = true, .node = MakeNode("shard-1", shard::ShardConfig())},
                   {.is_member = true, .node = MakeNode("shard-2", shard_)}},
        .routers = {MakeNode("router-0", router_)},
        .hosts = {MakeNode("host-0", host_), {.name = "host-1", .error = "down"}}};
    std::vector<std::string> entries;
    for (const Problem& problem : DetectSettingProblems(status)) {
      entries.push_back(std::string(GetName(problem.severity)) + " " + problem.message);
    }
    return entries;
  }

  shard::ShardConfig shard_;
  fabric::Settings router_;
  host::HostConfig host_;
};

TEST_F(SettingProblemsTest, DefaultsAreEqual) { EXPECT_THAT(ListProblems(), IsEmpty()); }

TEST_F(SettingProblemsTest, NamesTheNodeWithAnotherPortRangeOrMtu) {
  shard_.slice.nat.first_port = 2048;
  host_.link.underlay_mtu = 9000;
  EXPECT_THAT(ListProblems(),
              ElementsAre(StartsWith("warning shard-2: ports.first is 2048, but 1024 on shard-0, "),
                          StartsWith("warning host-0: underlay.mtu is 9000, but 1500")));
}

TEST_F(SettingProblemsTest, WarnsOfAnotherFabric) {
  host_.slice_addresses.emplace();
  EXPECT_THAT(ListProblems(), ElementsAre(StartsWith("warning host-0: bgp.tunnel_prefix")));
}

TEST_F(SettingProblemsTest, CompatibleTimersPermitARollingRestart) {
  shard_.replication.lease = 12s;
  EXPECT_THAT(ListProblems(), ElementsAre(StartsWith("info shard-2: failover.lease is 12s")));
}

TEST_F(SettingProblemsTest, WarnsOfPacketAgeThatOutlastsAnotherShardsQuarantine) {
  router_.link.max_packet_age = 3s;
  shard_.slice.nat.port_quarantine = 3s;
  EXPECT_THAT(ListProblems(), Contains(AllOf(StartsWith("warning"), HasSubstr("another flow"))));
}

TEST_F(SettingProblemsTest, WarnsOfHeartbeatsThatAnotherNodeWouldMiss) {
  router_.link.shard_heartbeat.interval = 100ms;
  EXPECT_THAT(ListProblems(), Contains(AllOf(StartsWith("warning"), HasSubstr("link fails"))));
}

TEST_F(SettingProblemsTest, WarnsOfPacketsThatExpireBeforeAnotherNodesReplay) {
  shard_.link.shard_heartbeat.miss_count = 100;
  shard_.link.max_packet_age = 2s;
  EXPECT_THAT(ListProblems(), Contains(AllOf(StartsWith("warning"), HasSubstr("their replay"))));
}

}  // namespace
}  // namespace shardnat::operations
