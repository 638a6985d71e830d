// The generator and the checker together must notice each kind of defect in a gateway.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "load/checker/check_in_parts_test.h"
#include "load/testing/model_gateway.h"
#include "load/testing/small_workload.h"

namespace shardnat::load {
namespace {

using enum Metric;
using testing::ElementsAre;
using testing::MatchesRegex;

class DefectiveGatewayTest : public testing::Test {
 protected:
  void AddCrash() { workload_.events.push_back({.action = Action::kCrash, .at = 10s}); }

  MetricValues RunAndCheck() {
    verdict_ =
        CheckWholeAndInParts(workload_, RunAgainstModelGateway(workload_, defects_), Tier::kTarget);
    EXPECT_THAT(verdict_.invalid_reasons, testing::IsEmpty());
    return verdict_.metrics;
  }

  // Applies `change` to the first packet that a server sends after 10 s.
  void ChangeOneReply(const std::function<void(uint32_t& vm, MutableBytes packet)>& change) {
    defects_.filter_packet = [change, is_done = false](Micros now, Side sender, uint32_t& vm,
                                                       MutableBytes packet) mutable {
      if (now > 10s && sender == Side::kServer && packet.size() > 1000 &&
          !std::exchange(is_done, true))
        change(vm, packet);
      return true;
    };
  }

  Workload workload_ = CreateSmallWorkload();
  GatewayDefects defects_;
  Verdict verdict_;
};

TEST_F(DefectiveGatewayTest, CorrectGatewayHasNoViolation) {
  AddCrash();
  const MetricValues metrics = RunAndCheck();
  for (const Metric metric :
       {kBrokenFlowCount, kMisdeliveredPacketCount, kCorruptedPacketCount, kLostMappingCount,
        kInboundStallMs, kOutboundStallMs, kLateRecoveryFlowCount, kDoubleBindingCount,
        kEarlyPortReuseCount, kRefusalCounterViolationCount, kUnexcusedConnectFailureCount,
        kLostPacketCount, kAdmissionRecoveryS}) {
    EXPECT_EQ(metrics.at(metric), 0) << GetName(metric);
  }
  EXPECT_EQ(metrics.at(kConnectSuccessFractionPerS), 1);
  EXPECT_NEAR(metrics.at(kNewFlowsPerS), 300, 20);
  // Fetches have 10 packets and a close of 2 on average, lookups 2, idle flows 3, probes 110/s.
  EXPECT_NEAR(metrics.at(kPacketsPerS), 150 * 12 + 50 * 2 + 100 * 3 + 24 * 110, 150);
}

TEST_F(DefectiveGatewayTest, AsynchronousReplicationLosesMappings) {
  AddCrash();
  defects_.replication_lag = 100ms;
  const MetricValues metrics = RunAndCheck();
  EXPECT_NEAR(metrics.at(kLostMappingCount), 13, 10);  // 150 flows/s on the shard, for 100 ms.
  EXPECT_GT(metrics.at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, OnlyTheAuditRevealsLostIdleMappings) {
  workload_.flow_classes.erase(workload_.flow_classes.begin(), workload_.flow_classes.end() - 1);
  AddCrash();
  defects_.replication_lag = 1s;
  const MetricValues metrics = RunAndCheck();
  EXPECT_NEAR(metrics.at(kBrokenFlowCount), 50, 25);
  EXPECT_EQ(metrics.at(kInboundStallMs), 0);
}

TEST_F(DefectiveGatewayTest, RecreatedSessionChangesTheEndpoint) {
  workload_.flow_classes = {{.is_udp = true,
                             .arrival_rate_per_s = 100,
                             .lifetime_s = {.location = 5},
                             .exchange_interval = 1s,
                             .request = {1, 100, 100}}};
  AddCrash();
  defects_.replication_lag = 1s;
  const MetricValues metrics = RunAndCheck();
  EXPECT_GT(metrics.at(kBrokenFlowCount), 0);
  EXPECT_EQ(metrics.at(kLostMappingCount), metrics.at(kBrokenFlowCount));
  EXPECT_EQ(metrics.at(kLostPacketCount), 0);
}

TEST_F(DefectiveGatewayTest, PortSharedBetweenDestinationsIsADoubleBinding) {
  defects_.shares_ports = true;
  const MetricValues metrics = RunAndCheck();
  EXPECT_GT(metrics.at(kDoubleBindingCount), 0);
  EXPECT_EQ(metrics.at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, PortSharedBetweenProtocolsIsADoubleBinding) {
  defects_.has_ports_per_protocol = true;
  EXPECT_GT(RunAndCheck().at(kDoubleBindingCount), 0);
}

TEST_F(DefectiveGatewayTest, PortSharedWithinAnInsideSocketIsADoubleBinding) {
  defects_.shares_ports_within_socket = true;
  EXPECT_GT(RunAndCheck().at(kDoubleBindingCount), 0);
}

TEST_F(DefectiveGatewayTest, CrashExcusesNoRefusalByAnotherShard) {
  workload_.topology.shard_count = 3;  // So that a buddy remains for shard 1.
  AddCrash();
  defects_.refusal_interval = {15s, 25s};
  // Shard 1 gets 125 connects/s, and those of the first 3 s have no SYN after the interval.
  EXPECT_GT(RunAndCheck().at(kUnexcusedConnectFailureCount), 300);
}

TEST_F(DefectiveGatewayTest, CrashExcusesFailedConnectsOnItsOwnShard) {
  workload_.topology.shard_count = 3;
  AddCrash();
  defects_.failover_time = 10s;
  const MetricValues metrics = RunAndCheck();
  EXPECT_LT(metrics.at(kConnectSuccessFractionPerS), 0.7);
  EXPECT_EQ(metrics.at(kUnexcusedConnectFailureCount), 0);
}

TEST_F(DefectiveGatewayTest, SlowGatewayThatLosesNothingGetsNoMorePackets) {
  const double packet_rate = RunAndCheck().at(kPacketsPerS);
  defects_.delay = 200ms;
  EXPECT_NEAR(RunAndCheck().at(kPacketsPerS), packet_rate, 0.01 * packet_rate);
}

TEST_F(DefectiveGatewayTest, ShortOutageStallsOnlyAffectedFlows) {
  AddCrash();
  defects_.failover_time = 300ms;
  const MetricValues metrics = RunAndCheck();
  EXPECT_NEAR(metrics.at(kInboundStallMs), 300, 11);
  EXPECT_NEAR(metrics.at(kOutboundStallMs), 300, 11);
  EXPECT_EQ(metrics.at(kUnaffectedStallMs), 0);
  EXPECT_GE(metrics.at(kApplicationStallMs), 660);  // The second retransmission.
  EXPECT_NEAR(metrics.at(kAdmissionRecoveryS), 0.3, 0.01);
  for (const Metric metric : {kBrokenFlowCount, kLostMappingCount, kLateRecoveryFlowCount,
                              kSteadyPacketLossFraction, kRefusalCounterViolationCount}) {
    EXPECT_EQ(metrics.at(metric), 0) << GetName(metric);
  }
}

TEST_F(DefectiveGatewayTest, InternetDelayAtTheEndOfTheRunIsNoApplicationStall) {
  workload_.destination_sets[0].round_trip_ms = {.location = 150};
  workload_.flow_classes[0].exchange_interval = 100ms;
  EXPECT_LE(RunAndCheck().at(kApplicationStallMs), 2);
}

TEST_F(DefectiveGatewayTest, ApplicationStallCountsFromEachSegmentsFirstTransmission) {
  workload_.flow_classes.resize(1);
  // Of each response, the first segment arrives after one timeout and the others after two.
  defects_.filter_packet = [counts = std::map<FlowIndex, int>()](Micros, Side, uint32_t&,
                                                                 MutableBytes packet) mutable {
    if (packet.size() < 1000) return true;
    const int count = ++counts[DecodePacket(packet).fields.tag.flow];
    return count == 5 || count > 8;
  };
  EXPECT_NEAR(RunAndCheck().at(kApplicationStallMs), 220 + 440, 5);
}

TEST_F(DefectiveGatewayTest, ProbeWhoseCloseIsDelayedIntoTheAuditPassesIt) {
  workload_.flow_classes.clear();
  workload_.probes.lifetime_s = {.location = 41};  // Ends 1 s before the audit.
  defects_.filter_packet = [](Micros now, Side, uint32_t&, MutableBytes) {
    return !Interval{43s, 50s}.Contains(now);
  };
  EXPECT_EQ(RunAndCheck().at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, ProbeWhoseCloseIsDelayedIntoTheAuditCanFailIt) {
  workload_.flow_classes.clear();
  workload_.probes.lifetime_s = {.location = 41};
  defects_.filter_packet = [](Micros now, Side, uint32_t&, MutableBytes) { return now < 43s; };
  EXPECT_EQ(RunAndCheck().at(kBrokenFlowCount), workload_.probes.flow_count);
}

TEST_F(DefectiveGatewayTest, DataThatIsUndeliveredAtTheEndOfTheRunIsAnApplicationStall) {
  workload_.destination_sets[0].round_trip_ms = {.location = 150};
  workload_.flow_classes[0].exchange_interval = 100ms;
  const Micros outage_start = workload_.phases.GetEnd() - 1s;
  defects_.filter_packet = [=](Micros now, Side sender, uint32_t&, MutableBytes) {
    return sender == Side::kServer || now < outage_start;
  };
  EXPECT_GE(RunAndCheck().at(kApplicationStallMs), 1000 - 150 - 100);
}

TEST_F(DefectiveGatewayTest, SlowFailoverIsALateRecovery) {
  AddCrash();
  defects_.failover_time = 3500ms;
  const MetricValues metrics = RunAndCheck();
  EXPECT_GT(metrics.at(kLateRecoveryFlowCount), 0);
  EXPECT_EQ(metrics.at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, ReorderingIsNotLossAndDoesNotMergeStalls) {
  defects_.jitter = 30ms;
  const MetricValues metrics = RunAndCheck();
  EXPECT_NEAR(metrics.at(kInboundStallMs), 28, 3);
  EXPECT_EQ(metrics.at(kSteadyPacketLossFraction), 0);
  EXPECT_EQ(metrics.at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, StallThatNeverEndsCounts) {
  AddCrash();
  defects_.failover_time = 1h;
  EXPECT_NEAR(RunAndCheck().at(kInboundStallMs), 50'000, 20);
}

TEST_F(DefectiveGatewayTest, DroppingOnlyLargePacketsBreaksFlows) {
  defects_.filter_packet = [](Micros now, Side, uint32_t&, MutableBytes packet) {
    return packet.size() < 1000 || !Interval{10s, 26s}.Contains(now);
  };
  const MetricValues metrics = RunAndCheck();
  EXPECT_GT(metrics.at(kBrokenFlowCount), 0);
  EXPECT_GT(metrics.at(kSteadyPacketLossFraction), 0);
}

TEST_F(DefectiveGatewayTest, RandomLossIsMeasuredAndBreaksNothing) {
  defects_.filter_packet = [random = RandomStream(7)](Micros, Side, uint32_t&,
                                                      MutableBytes) mutable {
    return !random.DrawBernoulli(0.02);
  };
  const MetricValues metrics = RunAndCheck();
  EXPECT_NEAR(metrics.at(kSteadyPacketLossFraction), 0.02, 0.002);
  EXPECT_NEAR(metrics.at(kSteadyFirstPacketLossFraction), 0.02, 0.005);
  EXPECT_NEAR(metrics.at(kSteadyFirstPacketP99Ms), 1000, 2);
  EXPECT_EQ(metrics.at(kRefusalCounterViolationCount), 1);  // The model counts no refusal.
  EXPECT_EQ(metrics.at(kBrokenFlowCount), 0);
}

TEST_F(DefectiveGatewayTest, ChangedPayloadIsCorruption) {
  // Swapping two words keeps the checksum valid.
  ChangeOneReply([](uint32_t&, MutableBytes packet) {
    std::swap_ranges(&packet[100], &packet[104], &packet[200]);
  });
  EXPECT_EQ(RunAndCheck().at(kCorruptedPacketCount), 1);
}

TEST_F(DefectiveGatewayTest, WrongTranslationIsCorruption) {
  ChangeOneReply([](uint32_t&, MutableBytes packet) {
    PacketFields fields = DecodePacket(packet).fields;
    ++fields.source.port;
    PacketBuffer buffer;
    std::copy_n(EncodePacket(fields, buffer).begin(), packet.size(), packet.begin());
  });
  EXPECT_EQ(RunAndCheck().at(kCorruptedPacketCount), 1);
  EXPECT_THAT(verdict_.examples[kCorruptedPacketCount],
              ElementsAre(MatchesRegex(".* received TCP [0-9.]+:444 > .* to [0-9.]+:443, .*")));
}

TEST_F(DefectiveGatewayTest, ReplyToAnotherVmIsMisdelivered) {
  std::string pattern;
  ChangeOneReply([&pattern](uint32_t& vm, MutableBytes) {
    pattern = fmt::format("at 10.* s VM {} of tenant .*, a packet of: TCP flow .*, VM {} port .*",
                          vm ^ 1, vm);
    vm ^= 1;
  });
  EXPECT_EQ(RunAndCheck().at(kMisdeliveredPacketCount), 1);
  EXPECT_THAT(verdict_.examples[kMisdeliveredPacketCount], ElementsAre(MatchesRegex(pattern)));
}

TEST_F(DefectiveGatewayTest, ForwardedInvalidPacketsAreCounted) {
  workload_.events.push_back({.action = Action::kSendInvalidPackets,
                              .duration = 2s,
                              .invalid_packets_per_s = {64, 64, 64}});
  EXPECT_EQ(RunAndCheck().at(kInvalidPacketForwardedCount), 0);
  defects_.adopts_unknown_flows = true;
  EXPECT_EQ(RunAndCheck().at(kInvalidPacketForwardedCount), 128);
  EXPECT_EQ(verdict_.examples[kInvalidPacketForwardedCount].size(), kMaxExampleCount);
}

}  // namespace
}  // namespace shardnat::load
