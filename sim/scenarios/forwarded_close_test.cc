// After a map change, a VM's segments reach the worker of their session's slice through their new
// home. That worker must know the segments that its fast path has translated.

#include <cstdint>
#include <string>
#include <vector>

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

namespace tcp = packet::tcp;

constexpr size_t kPayloadSize = 100;
constexpr uint8_t kNoOperationOption = 1;

class ForwardedCloseTest : public testing::Test {
 protected:
  FlowSpec MakeFlowSpec() const {
    FlowSpec spec = sim_.MakeFlowSpec();
    spec.inside_port = 40'000;
    return spec;
  }

  void SendSegment(Side sender, uint8_t flags, size_t payload_size = 0) {
    const bool is_vm = sender == Side::kVm;
    uint32_t& sequence = is_vm ? vm_sequence_ : server_sequence_;
    ASSERT_TRUE(flow_.IsTranslated(
        sender, {.tcp_flags = flags,
                 .sequence = sequence,
                 .ack = is_vm ? server_sequence_ : vm_sequence_,
                 .payload = std::string(payload_size, 'x'),
                 .ip_options = is_vm ? vm_ip_options_ : std::vector<uint8_t>()}));
    sequence += payload_size + ((flags & tcp::kFin) != 0 ? 1 : 0);
  }

  void ExchangeData() {
    SendSegment(Side::kVm, tcp::kAck, kPayloadSize);
    SendSegment(Side::kServer, tcp::kAck, kPayloadSize);
    SendSegment(Side::kVm, tcp::kAck);
  }

  void DrainOwner() {
    ASSERT_TRUE(sim_.administrator().DrainShard(kShardA).ok());
    sim_.RunFor(2s);
  }

  void ExpectReusedTupleLeavesTheShard() {
    EXPECT_NE(RawFlow(sim_, spec_).GetPublicEndpoint().address, flow_.GetPublicEndpoint().address);
  }

  OwnershipScenario sim_;
  const FlowSpec spec_ = MakeFlowSpec();
  RawFlow flow_{sim_, spec_};
  uint32_t vm_sequence_ = 1;
  uint32_t server_sequence_ = 1;
  std::vector<uint8_t> vm_ip_options_;  // The fast path passes packets with options to the worker.
};

TEST_F(ForwardedCloseTest, ResetAfterDataOnTheFastPathClosesTheSession) {
  ExchangeData();
  DrainOwner();
  SendSegment(Side::kVm, tcp::kRst | tcp::kAck);
  ExpectReusedTupleLeavesTheShard();
}

TEST_F(ForwardedCloseTest, ResetAfterDataOnBothPathsClosesTheSession) {
  ExchangeData();
  vm_ip_options_ = {kNoOperationOption};
  ExchangeData();
  DrainOwner();
  SendSegment(Side::kVm, tcp::kRst | tcp::kAck);
  ExpectReusedTupleLeavesTheShard();
}

TEST_F(ForwardedCloseTest, OldNumbersOfTheFastPathDoNotReplaceThoseOfTheWorker) {
  ExchangeData();
  vm_ip_options_ = {kNoOperationOption};
  server_sequence_ += 100'000'000;
  ExchangeData();
  DrainOwner();
  SendSegment(Side::kServer, tcp::kRst | tcp::kAck);
  ExpectReusedTupleLeavesTheShard();
}

// The parameters are the side that closes first, and the number of segments before the drain.
class DrainDuringCloseTest : public ForwardedCloseTest,
                             public testing::WithParamInterface<std::tuple<Side, int>> {};

INSTANTIATE_TEST_SUITE_P(, DrainDuringCloseTest,
                         testing::Combine(testing::Values(Side::kVm, Side::kServer),
                                          testing::Range(0, 5)));

TEST_P(DrainDuringCloseTest, ReusedTupleLeavesTheShard) {
  const auto [first, drain_index] = GetParam();
  const Side second = first == Side::kVm ? Side::kServer : Side::kVm;
  ExchangeData();
  if (drain_index == 0) DrainOwner();
  for (int index = 0; const Side sender : {first, second, second, first}) {
    SendSegment(sender, index % 2 == 0 ? tcp::kFin | tcp::kAck : tcp::kAck);
    if (++index == drain_index) DrainOwner();
  }
  ExpectReusedTupleLeavesTheShard();
}

}  // namespace
}  // namespace shardnat::sim
