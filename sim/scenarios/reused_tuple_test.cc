// Late segments of a tuple's previous connection, which the fast path translates like any other.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;
using packet::tcp::kSyn;

using Segments = std::vector<std::pair<Side, packet::PacketSpec>>;

// Both sides of the first connection have the initial sequence number 0.
void ExpectSecondConnectionSurvives(uint32_t vm_start, const Segments& late_segments) {
  constexpr uint32_t kServerStart = 0x7000'0000;
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const packet::PacketSpec ack{.sequence = vm_start + 1, .ack = kServerStart + 1};
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, {.tcp_flags = kSyn, .sequence = vm_start}));
  ASSERT_TRUE(flow.IsTranslated(
      Side::kServer, {.tcp_flags = kSyn | kAck, .sequence = kServerStart, .ack = vm_start + 1}));
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, ack));

  for (const auto& [sender, segment] : late_segments) flow.ExchangePacket(sender, segment);
  const auto sessions = sim.cluster().ListSessions(sim.GetOwner(OwnershipScenario::kSlice),
                                                   OwnershipScenario::kSlice);
  ASSERT_EQ(sessions.size(), 1);
  EXPECT_EQ(sessions.front().state, "established");
}

TEST(ReusedTupleTest, LateCloseOfThePreviousConnectionClosesNoSession) {
  const std::pair<Side, packet::PacketSpec> ack{Side::kVm, {.sequence = 1, .ack = 1}};
  for (const uint32_t vm_start : {1'000'000U, 50'000'000U, 0xf000'0000U}) {
    SCOPED_TRACE(vm_start);
    for (const Side sender : {Side::kVm, Side::kServer}) {
      ExpectSecondConnectionSurvives(vm_start, {ack, {sender, {.tcp_flags = kRst, .sequence = 1}}});
    }
    ExpectSecondConnectionSurvives(
        vm_start, {ack,
                   {Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1}},
                   {Side::kServer, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 2}},
                   {Side::kVm, {.sequence = 2, .ack = 2}}});
  }
}

}  // namespace
}  // namespace shardnat::sim
