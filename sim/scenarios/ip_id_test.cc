// A server reassembles fragments by IP ID, so the IDs of one public address must not repeat.

#include <set>

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr size_t kIdsPerReplica = 1 << 15;

class IpIdTest : public testing::Test {
 protected:
  RawFlow OpenFlow(packet::Protocol protocol) {
    FlowSpec spec = sim_.MakeFlowSpec(protocol);
    spec.inside_port = 40'000;
    return {sim_, spec};
  }

  void SendPackets(RawFlow& flow, size_t count) {
    // The fast path leaves a ping with this code to the worker.
    const packet::PacketSpec spec{.icmp_code = 1, .ip_id = 7, .dont_fragment = false};
    for (size_t index = 0; index < count; ++index) {
      flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, spec));
      sim_.RunFor(50us);
    }
    for (const RawPacket& packet : CollectRawPackets(sim_)) {
      ids_.insert(packet::ParsePacket(packet.bytes).GetIpId());
    }
  }

  OwnershipScenario sim_;
  std::set<uint16_t> ids_;
};

TEST_F(IpIdTest, FastPathWorkerAndBuddyTogetherUseEveryIdBeforeOneRepeats) {
  RawFlow udp_flow = OpenFlow(packet::Protocol::kUdp);
  RawFlow ping = OpenFlow(packet::Protocol::kIcmp);
  SendPackets(udp_flow, kIdsPerReplica / 2);
  SendPackets(ping, kIdsPerReplica / 2 - 1);  // This replica has the even IDs, without 0.
  EXPECT_EQ(ids_.size(), kIdsPerReplica - 1);
  EXPECT_EQ(sim_.cluster().GetCounter(kShardA, "shard.fast_outbound_translated"),
            kIdsPerReplica / 2);

  sim_.HoldStoreWrites(kShardB);
  sim_.cluster().CrashNode(kShardA);
  SendPackets(udp_flow, kIdsPerReplica);
  EXPECT_EQ(ids_.size(), 2 * kIdsPerReplica - 1);
  EXPECT_FALSE(ids_.contains(0));
}

}  // namespace
}  // namespace shardnat::sim
