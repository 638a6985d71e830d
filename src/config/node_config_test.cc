#include "config/node_config.h"

#include <gmock/gmock.h>

#include "config/host_config.h"
#include "config/router_config.h"
#include "config/shard_config.h"
#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::config {
namespace {

using Overrides = std::vector<std::string>;

MATCHER_P(FailsWith, text, "") {
  *result_listener << arg;
  return !arg.ok() && arg.ToString().find(text) != std::string::npos;
}

class NodeConfigTest : public ::testing::Test {
 protected:
  void SetUp() override { WriteKeyFile(os::kPrivateFileMode); }

  void WriteKeyFile(mode_t mode) {
    Random random(1);
    ASSERT_TRUE(
        os::WriteFileAtomically(key_file_, wire::FormatKeyRing({wire::GenerateKey(random)})).ok());
    std::filesystem::permissions(key_file_, static_cast<std::filesystem::perms>(mode));
  }

  Source MakeSource(Overrides settings, const Overrides& overrides) const {
    settings.push_back("key_file=" + key_file_.string());
    settings.push_back("routers=[{id = 'router-0', endpoint = '10.0.0.1:7000'}]");
    settings.insert(settings.end(), overrides.begin(), overrides.end());
    return {.overrides = settings};
  }
  absl::StatusOr<ShardConfig> LoadShard(const Overrides& overrides = {}) const {
    return LoadShardConfig(
        MakeSource({"id=shard-1", "listen=10.0.0.2:7000", "prefix=198.18.0.0/28",
                    "failure_domain=rack-0", "etcd.endpoints=http://127.0.0.1:2379"},
                   overrides));
  }
  absl::StatusOr<RouterConfig> LoadRouter(const Overrides& overrides = {}) const {
    return LoadRouterConfig(MakeSource({"id=router-0"}, overrides));
  }
  absl::StatusOr<HostConfig> LoadHost(const Overrides& overrides = {}) const {
    return LoadHostConfig(MakeSource({"id=host-0", "listen=10.0.0.3:7000"}, overrides));
  }

  os::TemporaryDirectory directory_;
  std::filesystem::path key_file_ = directory_.GetPath() / "cluster.key";
};

TEST_F(NodeConfigTest, BgpFabricReplacesTheRouters) {
  const std::string bgp = "bgp.tunnel_prefix=100.65.0.0/16";
  const std::string no_routers = "routers=[]";
  EXPECT_EQ(ToString(LoadHost({bgp, no_routers})
                         .value()
                         .core.slice_addresses.value()
                         .GetEndpoint(SliceId{258})),
            "100.65.1.2:7400");
  EXPECT_THAT(
      LoadShard({bgp, no_routers, "bgp.tunnel_port=7000", "block_private_destinations=false"})
          .value()
          .core.blocked_destinations,
      ::testing::Contains(ParseIpv4Prefix("100.65.0.0/16").value()));
  EXPECT_THAT(LoadHost({bgp}).status(), FailsWith("must be absent"));
  EXPECT_THAT(LoadHost({"bgp.tunnel_prefix=100.65.0.0/24", no_routers}).status(),
              FailsWith("expected a /16"));
  EXPECT_THAT(LoadShard({bgp, no_routers}).status(), FailsWith("must equal bgp.tunnel_port"));
}

TEST_F(NodeConfigTest, RemovedXdpSwitchIsRefusedWithItsReplacement) {
  EXPECT_THAT(LoadShard({"fast_path.xdp=false"}).status(), FailsWith("generic mode"));
  EXPECT_THAT(LoadHost({"fast_path.xdp=true"}).status(), FailsWith("remove this key"));
}

TEST_F(NodeConfigTest, RefusesSettingsThatWouldHaveNoEffect) {
  EXPECT_THAT(LoadHost({"failover.host_heartbeat_interval=50ms"}).status(),
              FailsWith("failover.host_heartbeat_interval"));
  for (const std::string setting :
       {"bgp.tunnel_port=7000", "bgp.kernel_table=75", "bgp.route_propagation=1s"}) {
    EXPECT_THAT(LoadShard({setting}).status(), FailsWith("needs bgp.tunnel_prefix")) << setting;
  }
}

TEST_F(NodeConfigTest, ShortLeaseAndQuarantineChangeNoOtherTimer) {
  const Overrides overrides = {"failover.lease=1s", "timeouts.port_quarantine=2s",
                               "timeouts.udp=3s"};
  EXPECT_EQ(LoadShard(overrides).value().core.slice.nat.timeouts.udp, 3s);
  EXPECT_EQ(LoadRouter(overrides).value().fabric.link, wire::LinkSettings());
  EXPECT_EQ(LoadHost(overrides).value().core.link, wire::LinkSettings());
}

TEST_F(NodeConfigTest, AcceptsALeaseThatOutlastsTheQuarantine) {
  EXPECT_EQ(LoadShard({"failover.lease=70m"}).value().core.replication.lease, 70min);
}

TEST_F(NodeConfigTest, EachTimingRuleNamesItsKeysAndValues) {
  EXPECT_THAT(LoadShard({"failover.max_packet_age=2s", "timeouts.port_quarantine=4s"}).status(),
              FailsWith("timeouts.port_quarantine (4s) must exceed 4.2s, which is 2.1 x "
                        "failover.max_packet_age (2s)"));
  EXPECT_THAT(LoadShard({"failover.max_packet_age=4s"}).status(),
              FailsWith("failover.max_packet_age (4s) must be at most 3s"));
  EXPECT_THAT(LoadShard({"failover.max_packet_age=60ms"}).status(),
              FailsWith("(60ms) must exceed failover.shard_heartbeat_interval (15ms) x"));
  EXPECT_THAT(LoadHost({"failover.shard_heartbeat_interval=150ms"}).status(),
              FailsWith("failover.link_health_period (1s) / 8"));
}

TEST_F(NodeConfigTest, PacketAgeChangesNoOtherTimer) {
  EXPECT_EQ(LoadRouter({"failover.max_packet_age=2s"}).value().fabric.link,
            wire::LinkSettings{.max_packet_age = 2s});
}

TEST_F(NodeConfigTest, FlowLogDefaultsToTheStateDirectoryOfTheService) {
  setenv("STATE_DIRECTORY", "/state", /*replace=*/1);
  EXPECT_EQ(LoadShard().value().flow_log.directory, "/state/flow-log");
  EXPECT_TRUE(LoadShard({"flow_log.directory=''"}).value().flow_log.directory.empty());
  unsetenv("STATE_DIRECTORY");
  EXPECT_TRUE(LoadShard().value().flow_log.directory.empty());
}

TEST_F(NodeConfigTest, FailureDomainIsRequired) {
  const Source source = MakeSource({"id=shard-1", "listen=10.0.0.2:7000", "prefix=198.18.0.0/28",
                                    "etcd.endpoints=http://127.0.0.1:2379"},
                                   {});
  EXPECT_THAT(LoadShardConfig(source).status().ToString(), ::testing::HasSubstr("failure_domain"));
  EXPECT_EQ(LoadShard({"failure_domain=rack-1"}).value().failure_domain, "rack-1");
  EXPECT_EQ(LoadShard({"failure_domain=''"}).value().failure_domain, "");
}

TEST_F(NodeConfigTest, PrivatePrefixesAreBlockedUnlessExplicitlyAllowed) {
  const auto list_prefixes = [&](const Overrides& overrides) {
    const ShardConfig config = LoadShard(overrides).value();
    std::string text;
    for (const Ipv4Prefix prefix : config.core.blocked_destinations) text += ToString(prefix) + " ";
    return text;
  };
  const std::string nodes = "10.0.0.2/32 10.0.0.1/32 ";
  const std::string defaults = "10.0.0.0/8 100.64.0.0/10 172.16.0.0/12 192.168.0.0/16 " + nodes;
  EXPECT_EQ(list_prefixes({}), defaults);
  EXPECT_EQ(list_prefixes({"blocked_destinations=[]"}), defaults);
  EXPECT_EQ(list_prefixes({"blocked_destinations=192.0.2.0/24"}), "192.0.2.0/24 " + defaults);
  EXPECT_EQ(list_prefixes({"blocked_destinations=10.1.0.0/24", "block_private_destinations=false"}),
            "10.1.0.0/24 " + nodes);
}

TEST_F(NodeConfigTest, RefusesAKeyFileThatOthersCanRead) {
  WriteKeyFile(os::kPublicFileMode);
  EXPECT_THAT(LoadShard().status(), FailsWith("key_file"));
}

TEST_F(NodeConfigTest, RefusesUnusableShardAddresses) {
  EXPECT_THAT(LoadShard({"listen=0.0.0.0:7000"}).status(), FailsWith("specific address"));
  EXPECT_THAT(LoadShard({"listen=10.0.0.2:65530", "workers=4"}).status(), FailsWith("65537"));
  EXPECT_THAT(LoadShard({"prefix=198.18.0.0/16"}).status(), FailsWith("too large"));
}

TEST_F(NodeConfigTest, DefaultSessionCapacityFollowsThePrefix) {
  EXPECT_EQ(LoadShard({"prefix=198.18.0.0/30"})->fast_path.session_capacity, 1'048'576);
  EXPECT_EQ(LoadShard({"prefix=198.18.0.0/28"})->fast_path.session_capacity, 4'194'304);
  EXPECT_EQ(LoadShard({"prefix=198.18.0.0/24"})->fast_path.session_capacity, 16'777'214);
}

TEST_F(NodeConfigTest, DefaultSessionCapacityCoversTheSlicesOfEachWorker) {
  constexpr uint32_t kCapacityPerSlice = 4 * 4 * 65'536;
  for (const auto& [worker_count, slice_count] : {std::pair(3, 2), {4, 1}, {15, 1}}) {
    const auto config =
        LoadShard({"prefix=198.18.0.0/28", "workers=" + std::to_string(worker_count)});
    EXPECT_EQ(config->fast_path.session_capacity / worker_count, slice_count * kCapacityPerSlice);
  }
}

TEST_F(NodeConfigTest, ReadsAndValidatesFastPathKeys) {
  const absl::StatusOr<ShardConfig> config =
      LoadShard({"fast_path.session_capacity=5000", "fast_path.vm_capacity=70",
                 "fast_path.worker_packet_rate=900", "fast_path.worker_packet_burst=2s"});
  ASSERT_EQ(config.status(), absl::OkStatus());
  EXPECT_EQ(config->fast_path.session_capacity, 5000);
  EXPECT_EQ(config->fast_path.vm_capacity, 70);
  EXPECT_EQ(config->fast_path.worker_packet_rate, 900);
  EXPECT_EQ(config->fast_path.worker_packet_burst, 2s);
  EXPECT_THAT(LoadShard({"fast_path.worker_packet_rate=0"}).status(),
              FailsWith("admits no packet"));
}

// Shards enforce the list, so a router that accepted it would leave the destinations reachable.
TEST_F(NodeConfigTest, RouterRefusesBlockedDestinations) {
  EXPECT_THAT(LoadRouter({"blocked_destinations=192.0.2.0/24"}).status(),
              FailsWith("blocked_destinations"));
}

TEST_F(NodeConfigTest, ReloadRefusesKeysThatNeedARestart) {
  const NodeSettings shard = LoadShard().value().node;
  EXPECT_TRUE(
      ValidateReload(
          shard, LoadShard({"timeouts.udp=5s", "routers[0].endpoint=10.0.0.9:7000"}).value().node)
          .ok());
  EXPECT_THAT(ValidateReload(shard, LoadShard({"failover.lease=5s"}).value().node),
              FailsWith("failover.lease"));
  EXPECT_THAT(ValidateReload(LoadShard({"workers=2"}).value().node, shard), FailsWith("workers"));
  EXPECT_THAT(ValidateReload(LoadRouter().value().node,
                             LoadRouter({"routers[0].endpoint=10.0.0.9:7000"}).value().node),
              FailsWith("router-0"));
}

TEST(ValidateVmsTest, RefusesForeignAndConflictingVms) {
  const VmConfig first = {{{.vm = VmId{1}}}, {"tun0"}};
  const VmConfig second = {{{.vm = VmId{2}}}, {"tun0"}};
  EXPECT_THAT(ValidateVms(HostId{1}, {first}), FailsWith("is for host-0"));
  EXPECT_THAT(ValidateVms(HostId{0}, {first, first}), FailsWith("listed twice"));
  EXPECT_THAT(ValidateVms(HostId{0}, {first, second}), FailsWith("both use device tun0"));
}

}  // namespace
}  // namespace shardnat::config
