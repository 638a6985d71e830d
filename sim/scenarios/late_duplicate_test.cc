// Duplicates of a closed connection's datagrams arrive around the SYN of its tuple's next one,
// and the VM's ACK of the next handshake is lost.

#include <algorithm>
#include <array>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

enum class Step : uint8_t { kOldSyn, kOldOutbound, kOldInbound, kNextSyn };

struct Duplicate {
  Step step;
  Node router;
  Network::Buffer datagram;
};

std::vector<Duplicate> RecordClosedConnection(OwnershipScenario& sim, const FlowSpec& spec) {
  std::vector<Duplicate> duplicates;
  const auto record = [&](const Message& message) {
    const Bytes packet = GetTunneledPacket(message.datagram);
    if (packet.empty()) return false;
    Step step = packet::ParsePacket(packet).IsInitialSyn() ? Step::kOldSyn : Step::kOldOutbound;
    if (ContainsFrame(message.datagram, FrameType::kInbound)) step = Step::kOldInbound;
    duplicates.push_back({step, message.from, {message.datagram.begin(), message.datagram.end()}});
    return false;
  };
  const Network::RuleId rule =
      sim.network().DropMessages({.from = {kAllRouters}, .to = {kAllShards}, .filter = record});
  sim.traffic().CloseFlow(sim.ConnectFlow(spec), Side::kVm);
  sim.RunFor(50ms);
  sim.network().RemoveRule(rule);
  return duplicates;
}

void SendDuplicate(OwnershipScenario& sim, Duplicate duplicate, bool is_copy) {
  auto hop = LoadUnaligned<tunnel::HopHeader>(duplicate.datagram.data());
  hop.path = tunnel::kNoPath;
  if (is_copy) hop.flags |= tunnel::HopHeader::kCopyFlag;
  StoreUnaligned(duplicate.datagram.data(), hop);
  sim.network().SendDatagram(duplicate.router, GetBaseEndpoint(duplicate.router),
                             GetBaseEndpoint(sim.GetOwner(kSlice)), duplicate.datagram);
}

// The parameters are whether the duplicates are replayed copies, and whether the owner has crashed
// between the two connections.
class LateDuplicateTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(, LateDuplicateTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(LateDuplicateTest, NextConnectionKeepsItsSessionInEveryOrder) {
  const auto [is_copy, has_crash] = GetParam();
  std::array steps = {Step::kOldSyn, Step::kOldOutbound, Step::kOldInbound, Step::kNextSyn};
  do {
    SCOPED_TRACE(testing::PrintToString(steps));
    Options options;
    UseShortTimers(options);
    OwnershipScenario sim(options);
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    const std::vector<Duplicate> duplicates = RecordClosedConnection(sim, spec);
    if (has_crash) sim.cluster().CrashNode(kShardA);
    sim.RunFor(250ms);

    // The SYNs wait for a commit, so all steps precede the next SYN-ACK.
    const Network::RuleId log_rule =
        sim.HoldFrames(sim.GetOwner(kSlice), sim.GetBuddy(kSlice), FrameType::kReplication);
    const Flow* flow = nullptr;
    for (const Step step : steps) {
      if (step == Step::kNextSyn) {
        flow = &sim.traffic().OpenFlow(spec);
        sim.traffic().SendPacket(*flow, Side::kVm);
      }
      for (const Duplicate& duplicate : duplicates) {
        if (duplicate.step == step) SendDuplicate(sim, duplicate, is_copy);
      }
      sim.RunFor(1ms);
    }
    const Network::RuleId ack_rule =
        sim.network().DropMessages({.from = {kAllHosts}, .filter = [](const Message& message) {
                                      return ContainsFrame(message.datagram, FrameType::kOutbound);
                                    }});
    sim.network().RemoveRule(log_rule);
    sim.RunFor(500ms);  // No replay repeats the handshake's ACK after this.
    sim.network().RemoveRule(ack_rule);
    sim.RunFor(1300ms);  // Longer than every timeout but that of established connections.
    EXPECT_TRUE(flow->is_established);
    EXPECT_TRUE(sim.AuditFlow(*flow));
  } while (std::ranges::next_permutation(steps).found);
}

}  // namespace
}  // namespace shardnat::sim
