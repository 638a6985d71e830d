// Each predicate on constructed records, just inside and just outside its limit.

#include "load/checker/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "load/checker/check_in_parts_test.h"
#include "load/testing/small_workload.h"
#include "load/workload/dedicated_addresses.h"

namespace shardnat::load {
namespace {

using enum Metric;
using testing::Contains;
using testing::HasSubstr;

const NodeSet kShard0{Role::kShard, {0}, true};
const NodeSet kAllShards{Role::kShard, {0, 1}};

Ipv4Address GetShardAddress(uint8_t shard) { return Ipv4Address::FromOctets(198, 18, 0, shard); }

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    record_.topology = {.shards = {0, 1}, .router_count = 1, .public_address_count = 2};
    for (const int shard : {0, 1, 2}) {
      record_.routes.push_back({0s, {GetShardAddress(shard)}, shard});
      record_.slice_samples.push_back(
          {0s, GetShardAddress(shard), shard, kNoShard, ShortName("protected")});
    }
    // Bucket N has its home on shard N.
    record_.placements = {{{}, {GetShardAddress(0), GetShardAddress(1), GetShardAddress(2)}}};
  }

  // Adds an established TCP flow with its own inside and public port.
  FlowRecord& AddFlow(Micros admit, Micros end, uint8_t shard = 0) {
    const auto port = static_cast<uint16_t>(kFirstPublicPort + record_.flows.size());
    return record_.flows.emplace_back(FlowRecord{.start = admit,
                                                 .admit = admit,
                                                 .end = end,
                                                 .public_address = GetShardAddress(shard),
                                                 .public_port = port,
                                                 .inside_port = port,
                                                 .is_established = true});
  }

  FlowRecord& AddRefusedFlow(Micros start) {
    record_.lost_packets.push_back({start, static_cast<FlowIndex>(record_.flows.size()), 1});
    return record_.flows.emplace_back(FlowRecord{.start = start,
                                                 .end = start + 1ms,
                                                 .has_connect_failed = true,
                                                 .has_lost_first_packet = true});
  }

  WorkloadEvent& AddEvent(Action action, Interval interval, const NodeSet& target = {},
                          const NodeSet& destination = {}) {
    record_.events.push_back({false, interval, interval, target, destination});
    return workload_.events.emplace_back(WorkloadEvent{.action = action});
  }

  void AddRefusals(Micros time, uint64_t count) {
    record_.shard_samples = {{.time = time}, {.time = time + 100ms, .refusal_count = count}};
  }

  double GetMetric(Metric metric, Tier tier = Tier::kTarget, Micros clock_error = 0s) const {
    return CheckWholeAndInParts(workload_, record_, tier, clock_error).metrics.at(metric);
  }
  std::vector<std::string> GetInvalidReasons() const {
    return CheckWholeAndInParts(workload_, record_, Tier::kTarget).invalid_reasons;
  }

  Workload workload_ = CreateSmallWorkload();
  RunRecord record_;
};

TEST_F(CheckerTest, AddressMustMatchTheAllocationExceptWhileThatChanges) {
  AddEvent(Action::kAllocateAddresses, {10s, 31s}).duration = 20s;
  record_.events.back().full_effect = {11s, 30s};
  const Ipv4Prefix pool = GetDedicatedPool(workload_).value();
  const auto add_dedicated_flow = [&](Micros time, uint32_t holder = 0) {
    AddFlow(time, 40s).public_address = GetDedicatedAddress(pool, holder);
  };
  for (const Micros time : {9s, 10s, 30s, 31s}) AddFlow(time, 40s);
  for (const Micros time : {10s, 20s, 30s}) add_dedicated_flow(time);
  EXPECT_EQ(GetMetric(kWrongAddressFlowCount), 0);
  EXPECT_EQ(GetMetric(kDedicatedFlowCount), 3);
  AddFlow(11s, 40s);
  add_dedicated_flow(9s);
  add_dedicated_flow(31s);
  add_dedicated_flow(20s, /*holder=*/1);
  EXPECT_EQ(GetMetric(kWrongAddressFlowCount), 4);
}

TEST_F(CheckerTest, ErrorBreaksOnlyALiveFlow) {
  const FlowRecord& flow = AddFlow(10s, 20s);
  record_.server_errors.push_back({20s, flow.GetPublicEndpoint()});
  EXPECT_EQ(GetMetric(kBrokenFlowCount), 0);
  record_.server_errors.push_back({19s, flow.GetPublicEndpoint()});
  AddFlow(10s, 20s).has_received_error = true;
  EXPECT_EQ(GetMetric(kBrokenFlowCount), 2);
}

TEST_F(CheckerTest, BareAckIsMisdeliveredUnlessATcpFlowHasItsEndpoints) {
  FlowRecord& flow = AddFlow(10s, 20s);
  const auto count_misdeliveries = [&](Endpoint source, Endpoint destination) {
    record_.bare_acks = {{11s, source, destination}};
    return CheckRun(workload_, record_, Tier::kTarget).metrics.at(kMisdeliveredPacketCount);
  };
  const Endpoint other_endpoint{GetShardAddress(1), 7};
  EXPECT_EQ(count_misdeliveries(flow.GetPublicEndpoint(), flow.GetServerEndpoint()), 0);
  EXPECT_EQ(count_misdeliveries(other_endpoint, flow.GetServerEndpoint()), 1);
  EXPECT_EQ(count_misdeliveries(flow.GetPublicEndpoint(), other_endpoint), 1);
  flow.is_udp = true;
  EXPECT_EQ(count_misdeliveries(flow.GetPublicEndpoint(), flow.GetServerEndpoint()), 1);
}

TEST_F(CheckerTest, StallOfALateGeneratorInvalidatesTheRunAndBreaksNoFlow) {
  FlowRecord& flow = AddFlow(10s, 40s);
  flow.application_stall_ms = 15'000;
  EXPECT_EQ(GetMetric(kBrokenFlowCount), 1);
  flow.has_late_timer = true;
  record_.lost_packets.push_back({11s, 0, 3, Side::kVm, true});
  EXPECT_EQ(GetMetric(kBrokenFlowCount), 0);
  EXPECT_EQ(GetMetric(kGeneratorStalledFlowCount), 1);
  EXPECT_THAT(GetInvalidReasons(), Contains(HasSubstr("behind its schedule")));
}

TEST_F(CheckerTest, LateGeneratorExcusesNoErrorAndNoLostRetransmission) {
  for (int count = 0; count < 2; ++count) {
    FlowRecord& flow = AddFlow(10s, 40s);
    flow.has_late_timer = flow.is_audit_unanswered = true;
  }
  record_.flows[0].has_received_error = true;
  record_.lost_packets = {{11s, 1, 3, Side::kVm, true}, {11200ms, 1, 4, Side::kVm, true}};
  EXPECT_EQ(GetMetric(kBrokenFlowCount), 2);
  EXPECT_EQ(GetMetric(kResetFlowCount), 1);
}

TEST_F(CheckerTest, CpuLimitExcusesOnlyTenantsThatExceedTheirShare) {
  AddEvent(Action::kLimitCpu, {10s, 30s}, kAllShards);
  AddRefusedFlow(20s);
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 1);
  workload_.tenant_groups.front().exceeds_share = true;
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 0);
}

TEST_F(CheckerTest, MappingOfAHalfOpenFlowMustSurviveACrash) {
  FlowRecord& flow = AddFlow(9999ms, 70s);
  flow.is_established = false;
  AddEvent(Action::kCrash, {10s, 65s}, kShard0);
  EXPECT_EQ(GetMetric(kAdmittedBeforeCrashCount), 1);
  record_.lost_packets.push_back({12999ms, 0, 3, Side::kServer, true});
  EXPECT_EQ(GetMetric(kLostMappingCount), 0);
  record_.lost_packets.push_back({16999ms, 0, 4, Side::kServer, true});
  EXPECT_EQ(GetMetric(kLostMappingCount), 1);
  flow.last_inbound_ordinal = 5;
  EXPECT_EQ(GetMetric(kLostMappingCount), 0);
}

TEST_F(CheckerTest, SessionIsLeftOverOnceItsClosedFlowHasLingered) {
  const Micros end = workload_.phases.GetEnd();
  const Micros last_close_time = end - workload_.timeouts.tcp_closed_linger - 2500ms;
  AddFlow(10s, kNoTime);
  FlowRecord& flow = AddFlow(10s, last_close_time + 1ms);
  flow.is_closed = true;
  record_.shard_samples = {{.time = -100ms, .session_count = 5},
                           {.time = end - 100ms, .session_count = 6},
                           {.time = end - 100ms, .shard = 1, .session_count = 1}};
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 0);
  flow.end = last_close_time;
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 1);
  flow.has_lost_closing_packet = true;
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 0);
}

TEST_F(CheckerTest, RetainedSessionIsLeftOverUnlessAShardNeverReturns) {
  record_.shard_samples = {
      {.time = workload_.phases.GetEnd() - 100ms, .session_count = 5, .retained_count = 3}};
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 5);
  WorkloadEvent& crash = AddEvent(Action::kCrash, {10s, 15s}, kShard0);
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 2);
  crash.duration = 5s;
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 5);
}

TEST_F(CheckerTest, IdleTimeoutRestartsTenSecondsAfterTheLossOfAShard) {
  const Micros end = workload_.phases.GetEnd();
  const Micros crash_time = end - workload_.timeouts.udp_idle - 12500ms;
  AddFlow(crash_time - 1s, crash_time + 1s).is_udp = true;
  record_.shard_samples = {{.time = end - 100ms, .session_count = 1}};
  AddEvent(Action::kCrash, {crash_time, end}, kShard0);
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 1);
  record_.events.back().interval.begin += 1ms;
  EXPECT_EQ(GetMetric(kLeftoverSessionCount), 0);
}

TEST_F(CheckerTest, DoubleBindingNeedsAnOverlapBeyondTheClockError) {
  const FlowRecord& first = AddFlow(10s, 20s);
  AddFlow(19990ms, 30s).public_port = first.public_port;
  EXPECT_EQ(GetMetric(kDoubleBindingCount), 1);
  EXPECT_EQ(GetMetric(kDoubleBindingCount, Tier::kTarget, 20ms), 0);
  EXPECT_EQ(GetMetric(kEarlyPortReuseCount, Tier::kTarget, 20ms), 1);
}

TEST_F(CheckerTest, OnlyFlowsWithTheSameInsideTupleMayShareAnEndpoint) {
  const FlowRecord& first = AddFlow(10s, 20s);
  FlowRecord& second = AddFlow(10s, 20s);
  const std::array<void (*)(FlowRecord&), 5> changes = {
      [](FlowRecord& flow) { flow.is_udp = true; },
      [](FlowRecord& flow) { ++flow.server_address.value; },
      [](FlowRecord& flow) { ++flow.server_port; }, [](FlowRecord& flow) { ++flow.inside_port; },
      [](FlowRecord& flow) { ++flow.vm; }};
  for (const auto& [admit, metric] :
       {std::pair{15s, kDoubleBindingCount}, {21s, kEarlyPortReuseCount}}) {
    for (size_t index = 0; index < changes.size(); ++index) {
      second = first;
      second.start = second.admit = admit;
      second.end = 30s;
      EXPECT_EQ(GetMetric(metric), 0);
      changes[index](second);
      EXPECT_EQ(GetMetric(metric), 1) << GetName(metric) << ", change " << index;
    }
  }
}

TEST_F(CheckerTest, ReuseMustWaitForTheDelayAndForStalePackets) {
  const FlowRecord& first = AddFlow(10s, 20s);
  FlowRecord& second = AddFlow(21899ms, 30s);
  second.public_port = first.public_port;
  EXPECT_EQ(GetMetric(kEarlyPortReuseCount), 1);
  second.admit = 21900ms;
  record_.stray_packets.push_back({21500ms, 0, first.GetPublicEndpoint()});
  EXPECT_EQ(GetMetric(kEarlyPortReuseCount), 0);
  record_.stray_packets.push_back({25s, 0, first.GetPublicEndpoint()});
  EXPECT_EQ(GetMetric(kEarlyPortReuseCount), 1);
  EXPECT_EQ(GetMetric(kDoubleBindingCount), 0);
}

TEST_F(CheckerTest, OnlyCloseStallsWithLossMerge) {
  AddFlow(5s, 70s).is_inbound_probe = true;
  record_.probe_gaps = {{{10000ms, 10060ms}, 0, true}, {{10150ms, 10210ms}, 0, false}};
  EXPECT_EQ(GetMetric(kInboundStallMs), 50);
  record_.probe_gaps[1].has_loss = true;
  EXPECT_EQ(GetMetric(kInboundStallMs), 200);
  record_.probe_gaps[1].interval.begin = 10160ms;
  EXPECT_EQ(GetMetric(kInboundStallMs), 50);
}

TEST_F(CheckerTest, StallsAreClassifiedByTheFaultsThatAffectThem) {
  AddFlow(5s, 70s, 0).is_outbound_probe = true;
  AddFlow(5s, 70s, 1).is_outbound_probe = true;
  record_.probe_gaps = {{{10s, 10510ms}, 0}, {{10s, 10040ms}, 1}};
  WorkloadEvent& event = AddEvent(Action::kDrain, {10s, 12s}, kShard0);
  EXPECT_EQ(GetMetric(kUnaffectedStallMs), 500);
  event.action = Action::kPause;
  EXPECT_EQ(GetMetric(kUnaffectedStallMs), 30);
  EXPECT_EQ(GetMetric(kOutboundStallMs), 500);
  event.tier = Tier::kTarget;
  EXPECT_EQ(GetMetric(kOutboundStallMs), 30);
  EXPECT_EQ(GetMetric(kTargetEventStallMs), 500);
}

TEST_F(CheckerTest, MedianStallTakesTheLongestStallOfEachFault) {
  AddFlow(5s, 70s).is_inbound_probe = true;
  for (const Micros time : {10s, 30s, 50s}) AddEvent(Action::kPause, {time, time + 1s}, kShard0);
  record_.probe_gaps = {{{10s, 10090ms}, 0}};
  EXPECT_EQ(GetMetric(kMedianFaultStallMs), 0);
  record_.probe_gaps.push_back({{30s, 30015ms}, 0});
  record_.probe_gaps.push_back({{31s, 31030ms}, 0});
  EXPECT_EQ(GetMetric(kMedianFaultStallMs), 20);
}

TEST_F(CheckerTest, DeadHostAgentExcusesNoStallOrLoss) {
  AddFlow(5s, 70s).is_inbound_probe = true;
  record_.probe_gaps = {{{9995ms, 12040ms}, 0, true}};
  AddEvent(Action::kRestartHosts, {10s, 12s}, {Role::kHost, {0}, true});
  EXPECT_EQ(GetMetric(kUnaffectedStallMs), 2035);
  record_.lost_packets.push_back({11s, 0, 2, Side::kVm, true});
  EXPECT_GT(GetMetric(kSteadyPacketLossFraction), 0);
}

TEST_F(CheckerTest, PacketInFlightIsExcusedByALinkFaultButNotByACrash) {
  AddFlow(5s, 70s);
  record_.lost_packets.push_back({9999ms, 0, 2, Side::kVm, true});
  WorkloadEvent& event = AddEvent(Action::kPartition, {10s, 12s}, kShard0, {Role::kRouter, {0}});
  EXPECT_EQ(GetMetric(kSteadyPacketLossFraction), 0);
  event.action = Action::kCrash;
  EXPECT_GT(GetMetric(kSteadyPacketLossFraction), 0);
}

TEST_F(CheckerTest, DrainingShardGetsNoNewFlowAfterThePropagationDelay) {
  workload_.topology.map_propagation = 2s;
  AddEvent(Action::kDrain, {10s, 10s}, kShard0);
  AddFlow(13s, 20s, 0);
  AddFlow(14s, 20s, 1);
  EXPECT_EQ(GetMetric(kNewFlowOnDrainingShardCount), 0);
  AddFlow(13001ms, 20s, 0);
  EXPECT_EQ(GetMetric(kNewFlowOnDrainingShardCount, Tier::kBrief), 1);
  AddEvent(Action::kDelayMap, {9s, 15s}, {Role::kHost, {0}, true});
  EXPECT_EQ(GetMetric(kNewFlowOnDrainingShardCount, Tier::kBrief), 0);
  EXPECT_EQ(GetMetric(kNewFlowOnDrainingShardCount, Tier::kStrict), 1);
}

TEST_F(CheckerTest, DrainTimesOutOnlyWithoutFlows) {
  AddEvent(Action::kStopWhenDrained, {30s, 30s}, kShard0);
  record_.events.back().has_timed_out = true;
  FlowRecord& flow = AddFlow(10s, 31s);
  EXPECT_EQ(GetMetric(kDrainTimeoutCount), 0);
  flow.end = 20s;
  EXPECT_EQ(GetMetric(kDrainTimeoutCount), 1);
}

TEST_F(CheckerTest, AddedShardShareComparesWithTheMean) {
  AddEvent(Action::kAddShard, {10s, 10s}, {Role::kShard, {2}, true});
  for (const int shard : {0, 0, 0, 1, 1, 2}) AddFlow(44s, 50s, shard);
  EXPECT_EQ(GetMetric(kAddedShardShareRatio), 0.5);
}

TEST_F(CheckerTest, IsolatedShardMustNotAdmit) {
  AddEvent(Action::kPartition, {10s, 20s}, kShard0, kAllShards);
  AddFlow(10001ms, 30s).start = 9999ms;
  AddFlow(15s, 30s, 1);
  EXPECT_EQ(GetMetric(kIsolatedAdmissionCount), 0);
  AddFlow(15s, 30s, 0);
  EXPECT_EQ(GetMetric(kIsolatedAdmissionCount), 1);
  record_.routes.push_back({15050ms, {GetShardAddress(0)}, 1});
  EXPECT_EQ(GetMetric(kIsolatedAdmissionCount), 0);
  EXPECT_EQ(GetMetric(kRouteChangeCount), 1);
}

TEST_F(CheckerTest, OnlyAnEarlyPacketOnItsWayToAFailedShardIsStranded) {
  AddEvent(Action::kCrash, {20s, 20s}, kShard0);
  AddFlow(10s, 30s);
  AddFlow(10s, 30s, /*shard=*/1);
  AddFlow(20s - 50ms, 30s).is_udp = true;
  AddFlow(10s, 30s).is_udp = true;
  const auto expect_loss = [&](FlowIndex flow, Micros time, bool is_first_data, bool is_stranded) {
    record_.lost_packets = {{time, flow, 3, Side::kVm, /*was_live=*/true, is_first_data}};
    EXPECT_EQ(GetMetric(kStrandedPacketCount), is_stranded) << flow;
    EXPECT_EQ(GetMetric(kLostPacketCount), !is_stranded) << flow;
  };
  expect_loss(0, 20s, /*is_first_data=*/true, /*is_stranded=*/true);
  expect_loss(0, 20s, /*is_first_data=*/false, /*is_stranded=*/false);
  expect_loss(0, 20s + 101ms, /*is_first_data=*/true, /*is_stranded=*/false);
  expect_loss(0, 20s - 101ms, /*is_first_data=*/true, /*is_stranded=*/false);
  expect_loss(1, 20s, /*is_first_data=*/true, /*is_stranded=*/false);
  expect_loss(2, 20s, /*is_first_data=*/false, /*is_stranded=*/true);
  expect_loss(3, 20s, /*is_first_data=*/false, /*is_stranded=*/false);
}

TEST_F(CheckerTest, RefusalCountersMustMatchTheRefusalsSeen) {
  AddEvent(Action::kPartition, {10s, 20s}, kShard0, kAllShards);
  for (int index = 0; index < 100; ++index) AddRefusedFlow(15s);
  // The whole run and the fault's window are two intervals.
  for (const auto& [count, violation_count] : {std::pair{98, 2}, {99, 0}, {100, 0}, {101, 2}}) {
    AddRefusals(15s, count);
    EXPECT_EQ(GetMetric(kRefusalCounterViolationCount), violation_count) << count;
    EXPECT_EQ(GetMetric(kRefusedPacketCount), count);
  }
}

TEST_F(CheckerTest, FlowAboveTheCapIsAnOvershoot) {
  workload_.tenant_groups[0].session_cap = 2;
  AddFlow(10s, 40s);
  AddFlow(10s, 20050ms);
  AddFlow(15s, 40s).tenant = 1;
  FlowRecord& third = AddFlow(20060ms, 40s);
  EXPECT_EQ(GetMetric(kCapOvershootCount) + GetMetric(kOverCapAdmissionCount), 0);
  third.start = third.admit = 10500ms;
  EXPECT_EQ(GetMetric(kCapOvershootCount), 1);
  EXPECT_EQ(GetMetric(kOverCapAdmissionCount), 0);
  third.start = third.admit = 11s;
  EXPECT_EQ(GetMetric(kOverCapAdmissionCount), 1);
}

TEST_F(CheckerTest, LoweredCapAppliesAfterThePropagationDelay) {
  workload_.topology.map_propagation = 2s;
  AddEvent(Action::kSetSessionCap, {20s, 20s}).session_cap = 1;
  AddFlow(10s, 40s);
  AddFlow(21999ms, 40s);
  EXPECT_EQ(GetMetric(kCapOvershootCount), 0);
  AddFlow(22s, 40s);
  EXPECT_EQ(GetMetric(kCapOvershootCount), 1);
}

TEST_F(CheckerTest, CapExcusesARefusalOnlyNearTheCap) {
  workload_.tenant_groups[0].session_cap = 100;
  for (int index = 0; index < 94; ++index) AddFlow(10s, 40s);
  AddRefusedFlow(20s);
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 1);
  EXPECT_EQ(GetMetric(kConnectSuccessFractionPerS), 0);
  EXPECT_EQ(GetMetric(kSteadyFirstPacketP999Ms), std::numeric_limits<double>::infinity());
  AddFlow(10s, 17s);  // Still charged: it lingers for 1 s and is quarantined for 2 s.
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 0);
  EXPECT_EQ(GetMetric(kConnectSuccessFractionPerS), 1);
}

TEST_F(CheckerTest, BenignFaultExcusesNoConnectFailure) {
  WorkloadEvent& pause = AddEvent(Action::kPause, {10s, 11s}, kShard0);
  AddRefusedFlow(10500ms);
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 0);
  pause.is_benign = true;
  EXPECT_EQ(GetMetric(kUnexcusedConnectFailureCount), 1);
}

// Three shards, and a failed connect at 12 s whose address pair has used shard 1.
class FailedConnectTest : public CheckerTest {
 protected:
  FailedConnectTest() {
    record_.topology.shards = {0, 1, 2};
    AddFlow(6s, 7s, 1).bucket = 1;
    AddRefusedFlow(12s).bucket = 1;
  }

  bool IsExcused() const { return GetMetric(kUnexcusedConnectFailureCount) == 0; }
};

TEST_F(FailedConnectTest, CrashExcusesOnlyTheSlicesOfItsShard) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  EXPECT_FALSE(IsExcused());
  record_.events.back().target.indexes = {1};
  record_.routes.push_back({10050ms, {GetShardAddress(1)}, 2});
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, AnySliceOfTheAddressPairExcuses) {
  AddEvent(Action::kPartition, {10s, 20s}, kShard0, kAllShards);
  EXPECT_FALSE(IsExcused());
  AddFlow(30s, 31s, 0);
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, CutExcusesAFlowThatItsHomeMayHaveReferredBeforeItKnewOfTheCut) {
  WorkloadEvent& event = AddEvent(Action::kPartition, {11500ms, 20s}, kShard0, kAllShards);
  const auto add_flows_on_home = [&](int count, uint32_t tenant) {
    for (int index = 0; index < count; ++index) AddFlow(8s, 40s, 1).tenant = tenant;
  };
  // The tenant's share is 8/9 of the slice's 64,512 ports.
  add_flows_on_home(57'343, 0);
  EXPECT_FALSE(IsExcused());
  add_flows_on_home(1, 0);
  EXPECT_TRUE(IsExcused());

  record_.flows[1].tenant = 1;  // The failed flow's.
  EXPECT_FALSE(IsExcused());
  record_.flows[1].tenant = 0;
  event.action = Action::kPause;
  record_.events.back().destination = {};
  EXPECT_FALSE(IsExcused());
  event.action = Action::kPartition;
  record_.events.back().destination = kAllShards;
  record_.events.back().interval.begin = 11300ms;
  EXPECT_FALSE(IsExcused());
}

TEST_F(FailedConnectTest, ShortageOfPortsOnAnotherSliceThanTheHomeExcusesNothing) {
  AddEvent(Action::kPartition, {11500ms, 20s}, kShard0, kAllShards);
  for (int index = 0; index < 57'344; ++index) AddFlow(8s, 40s, 0).vm = 1;
  EXPECT_FALSE(IsExcused());
  record_.flows[1].bucket = 0;  // The failed flow's.
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, HomeIsKnownWithoutAnotherFlowOfTheAddressPair) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  record_.flows.front().vm = 1;
  EXPECT_FALSE(IsExcused());
  record_.flows.back().bucket = 0;
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, FormerHomeExcusesOnlyWhileAHostMayHaveItsMap) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  workload_.topology.map_propagation = 2s;
  record_.placements.push_back(record_.placements.front());
  record_.placements.front().homes[1] = GetShardAddress(0);
  record_.placements.back().creation = {8s, 9s + 1us};
  EXPECT_TRUE(IsExcused());
  record_.placements.back().creation = {8s, 9s};
  EXPECT_FALSE(IsExcused());
  AddEvent(Action::kDelayMap, {7s, 13s}, {Role::kHost, {0}, true});
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, DedicatedGroupOfTheTenantExcuses) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  AddEvent(Action::kAllocateAddresses, {1s, 31s}).duration = 30s;
  const Ipv4Prefix pool = GetDedicatedPool(workload_).value();
  record_.routes.push_back({0s, pool, 0});
  FlowRecord& dedicated_flow = AddFlow(6s, 7s);
  dedicated_flow.vm = 1;
  dedicated_flow.public_address = GetDedicatedAddress(pool, 0);
  EXPECT_TRUE(IsExcused());
  dedicated_flow.tenant = 1;
  EXPECT_FALSE(IsExcused());
}

TEST_F(FailedConnectTest, CauseIsTheFirstConditionThatHeldOnTheHome) {
  const auto get_cause = [&] {
    const CauseTable causes = CheckWholeAndInParts(workload_, record_, Tier::kTarget).causes;
    return causes.at("lost_first_packet_count").begin()->first;
  };
  EXPECT_EQ(get_cause(), "unknown");
  AddFlow(12'700ms, 13s, 1).start = 12'500ms;
  EXPECT_EQ(get_cause(), "slow_path");
  AddEvent(Action::kPause, {11s, 13s}, {Role::kRouter, {0}, true});
  EXPECT_EQ(get_cause(), "other_fault");
  record_.slice_samples[1].has_referrals = true;
  EXPECT_EQ(get_cause(), "possible_referral");
  record_.shard_samples = {{11'900ms, 1}, {12'100ms, 1, 0, 1, 0, ShortName("overload")}};
  EXPECT_EQ(get_cause(), "refused_overload");
  record_.slice_samples[1].buddy = 2;
  record_.shard_samples.insert(record_.shard_samples.end(), {{11'900ms, 2}, {12'300ms, 2}});
  EXPECT_EQ(get_cause(), "buddy_silent");
  record_.shard_samples[1].time = 12'300ms;
  EXPECT_EQ(get_cause(), "owner_silent");
  record_.routes.push_back({11'050ms, {GetShardAddress(1)}, 0});
  EXPECT_EQ(get_cause(), "routed_to_buddy");
  record_.routes.back().time = 12'050ms;
  EXPECT_EQ(get_cause(), "route_change");
  record_.slice_samples.push_back(
      {12'100ms, GetShardAddress(1), 0, kNoShard, ShortName("no_buddy")});
  EXPECT_EQ(get_cause(), "slice_no_buddy");
  AddEvent(Action::kCrash, {11s, 20s}, {Role::kShard, {2}, true});
  EXPECT_EQ(get_cause(), "buddy_fault");
  record_.events.back().target.indexes = {1};
  EXPECT_EQ(get_cause(), "owner_fault");
  record_.routes.back().time = 11'050ms;
  EXPECT_EQ(get_cause(), "owner_fault");
  record_.slice_samples.back().time = 11'100ms;
  EXPECT_EQ(get_cause(), "slice_no_buddy");
  record_.slice_samples.back().buddy = 1;
  EXPECT_EQ(get_cause(), "owner_fault");
  AddEvent(Action::kPartition, {10s, 20s}, {Role::kHost, {0}, true}, {Role::kRouter, {0}});
  EXPECT_EQ(get_cause(), "host_fault");
}

TEST_F(FailedConnectTest, AllFailuresAreCountedBySliceAndByTheSecondOfTheirLastLoss) {
  for (uint32_t vm = 0; vm < 20; ++vm) {
    FlowRecord& flow = AddRefusedFlow(12s);
    flow.vm = vm;
    flow.bucket = 2;
    record_.lost_packets.push_back({19s, record_.lost_packets.back().flow, 2});
  }
  const CauseCounts counts = CheckWholeAndInParts(workload_, record_, Tier::kTarget)
                                 .causes.at("unexcused_connect_failure_count")
                                 .at("unknown");
  EXPECT_EQ(counts.total, (TimedCount{21, {12s, 19s}}));
  EXPECT_EQ(counts.by_slice.at(GetShardAddress(2)), (TimedCount{20, {19s, 19s}}));
  EXPECT_EQ(counts.by_second, (std::map<int64_t, uint64_t>{{12, 1}, {19, 20}}));
  EXPECT_THAT(counts.example, HasSubstr("home 198.18.0."));
}

TEST_F(CheckerTest, LossOnMostSlicesAtOnceIsWidespread) {
  for (const uint8_t shard : {0, 1}) AddFlow(10s, 30s, shard);
  record_.lost_packets = {{20s, 0, 3, Side::kServer, true},
                          {20s, 1, 3, Side::kServer, true},
                          {21s, 1, 4, Side::kServer, true}};
  const auto causes =
      CheckWholeAndInParts(workload_, record_, Tier::kTarget).causes.at("lost_packet_count");
  EXPECT_EQ(causes.at("widespread_loss").total.count, 2);
  EXPECT_EQ(causes.at("unknown").total.count, 1);
}

TEST_F(CheckerTest, RepeatedSynIsStrandedLikeTheFirstButASynAckIsNot) {
  AddEvent(Action::kCrash, {20s, 20s}, kShard0);
  AddFlow(17s, 30s).is_established = false;
  record_.lost_packets = {{.time = 20s, .ordinal = 3, .was_live = true, .is_syn = true}};
  EXPECT_EQ(GetMetric(kStrandedPacketCount), 1);
  EXPECT_EQ(GetMetric(kLostPacketCount), 0);
  record_.lost_packets.front().sender = Side::kServer;
  EXPECT_EQ(GetMetric(kLostPacketCount), 1);
}

TEST_F(CheckerTest, FirstPacketOfAnUnadmittedFlowIsStrandedOnlyOnItsHome) {
  AddEvent(Action::kCrash, {20s, 20s}, kShard0);
  AddRefusedFlow(20s);
  AddRefusedFlow(20s).bucket = 1;
  EXPECT_EQ(GetMetric(kStrandedPacketCount), 1);
}

TEST_F(CheckerTest, AdmissionAfterAFaultIsMeasuredForEachSlice) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  record_.slice_samples[1].buddy = 0;
  const std::array<Micros, 3> resume_times = {10'300ms, 10'200ms, 10s};
  for (Micros start = 10s; start < 18s; start += 10ms) {
    for (const uint8_t shard : {0, 1, 2}) {
      FlowRecord& flow = AddFlow(std::max(start, resume_times[shard]), 30s, shard);
      flow.start = start;
      flow.bucket = shard;
      flow.has_lost_first_packet = shard == 0 && start < 10'050ms;
    }
  }
  EXPECT_THAT(
      CheckWholeAndInParts(workload_, record_, Tier::kTarget).events.front().slices,
      testing::ElementsAre(
          SliceAdmission{GetShardAddress(0), SliceImpact::kOwner, 800, 5, 250ms, 300ms, 300ms},
          SliceAdmission{GetShardAddress(1), SliceImpact::kBuddy, 800, 0, 200ms, 200ms, 200ms},
          SliceAdmission{GetShardAddress(2), SliceImpact::kNone, 800, 0, 0ms, 0ms, 0ms}));
}

TEST_F(FailedConnectTest, CutOfAHostExcusesOnlyThatHostAndRouterFaultAll) {
  WorkloadEvent& event =
      AddEvent(Action::kPartition, {10s, 20s}, {Role::kHost, {1}, true}, {Role::kRouter, {0}});
  EXPECT_FALSE(IsExcused());
  record_.events.back().target.indexes = {0};
  EXPECT_TRUE(IsExcused());
  event.action = Action::kRestartHosts;
  EXPECT_FALSE(IsExcused());
  event.action = Action::kCrash;
  record_.events.back().target = {Role::kRouter, {1}, true};
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, ControlPlaneFaultExcusesOnlyTogetherWithAShardFault) {
  AddEvent(Action::kPause, {10s, 20s}, {Role::kControlPlane, {0}});
  EXPECT_FALSE(IsExcused());
  AddEvent(Action::kCrash, {11s, 20s}, kShard0);
  EXPECT_TRUE(IsExcused());
}

TEST_F(FailedConnectTest, FaultThatLeavesNoBuddyExcusesEverySlice) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  EXPECT_FALSE(IsExcused());
  AddEvent(Action::kCrash, {11s, 20s}, {Role::kShard, {2}, true});
  EXPECT_TRUE(IsExcused());
}

class PortRefusalTest : public CheckerTest {
 protected:
  PortRefusalTest() { AddRefusedFlow(20s).allows_port_refusal = true; }

  void AddFlows(int count, uint8_t shard, uint32_t tenant = 0) {
    for (int index = 0; index < count; ++index) {
      FlowRecord& flow = AddFlow(10s, 40s, shard);
      flow.tenant = tenant;
      flow.public_port = kFirstPublicPort + used_port_counts_[shard]++;
    }
  }
  bool IsExcused() const { return GetMetric(kUnexcusedConnectFailureCount) == 0; }

  std::array<int, 3> used_port_counts_{};
};

TEST_F(PortRefusalTest, FairShareIsThatOfTheWholeCluster) {
  AddFlows(kPortsPerPublicAddress, 0);
  EXPECT_FALSE(IsExcused());
  // The threshold is 8/9 of the 129,024 ports of the two active shards.
  AddFlows(114'687 - kPortsPerPublicAddress, 1);
  EXPECT_FALSE(IsExcused());
  AddFlows(1, 1);
  EXPECT_TRUE(IsExcused());
  record_.flows.front().allows_port_refusal = false;
  EXPECT_FALSE(IsExcused());
}

TEST_F(PortRefusalTest, SmallTenantIsExcusedOnlyByAFullCluster) {
  AddFlows(kPortsPerPublicAddress, 0, 1);
  AddFlows(kPortsPerPublicAddress - 1, 1, 1);
  EXPECT_FALSE(IsExcused());
  AddFlows(1, 1, 1);
  EXPECT_TRUE(IsExcused());
}

TEST_F(PortRefusalTest, PortsOfAddedShardsAreFreeAndThoseOfDrainingShardsAreNot) {
  AddFlows(kPortsPerPublicAddress, 0);
  AddEvent(Action::kDrain, {15s, 15s}, {Role::kShard, {1}, true});
  EXPECT_TRUE(IsExcused());
  AddEvent(Action::kAddShard, {16s, 17s}, {Role::kShard, {2}, true});
  EXPECT_FALSE(IsExcused());
}

TEST_F(CheckerTest, RedundancyRecoveryEndsWithTheFirstProtectedSample) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  record_.shard_samples = {{10100ms, 1, 4}, {10200ms, 1, 1}, {10300ms, 1, 0}, {10400ms, 1, 0}};
  EXPECT_EQ(GetMetric(kRedundancyRecoveryS), 0.3);
}

TEST_F(CheckerTest, RedundancyRecoveryCanEndAfterTheRestart) {
  AddEvent(Action::kCrash, {10s, 11s}, kShard0);
  record_.shard_samples = {{10100ms, 1, 4}, {11500ms, 1, 1}, {11600ms, 1, 0}, {16s, 1, 1}};
  EXPECT_EQ(GetMetric(kRedundancyRecoveryS), 1.6);
}

TEST_F(CheckerTest, NoSliceIsProtectedWhileAllShardsAreDown) {
  AddEvent(Action::kCrash, {10s, 15s}, kAllShards);
  record_.shard_samples = {{10010ms, 1, 0}, {16s, 0, 0}, {16100ms, 1, 2}, {16500ms, 1, 0}};
  EXPECT_EQ(GetMetric(kRedundancyRecoveryS), 6.5);
}

TEST_F(CheckerTest, CostIsMeasuredInTheCostWindow) {
  workload_.cost_window = {1s, 3s};
  record_.buckets.resize(80, {.delivered_packet_count = 100});
  record_.resources.resize(8, {{0.25, 0.5, 0.25, 0}, 4000});
  for (const int shard : {0, 0, 0, 1}) AddFlow(1s, 9s, shard);
  EXPECT_EQ(GetMetric(kPacketsPerShardCpuS), 4000);
  EXPECT_EQ(GetMetric(kPacketsPerTotalCpuS), 1000);
  EXPECT_EQ(GetMetric(kShardMemoryBytesPerSession), 1000);
  EXPECT_EQ(GetMetric(kShardSessionImbalance), 1.5);
}

TEST_F(CheckerTest, LoadIsRelativeToTheObservedTopology) {
  workload_.cost_window = {1s, 3s};
  record_.topology = {.shards = {0, 1, 2, 5}, .public_address_count = 16};
  for (const int shard : {0, 1}) AddFlow(1s, 9s, shard);
  EXPECT_EQ(GetMetric(kShardSessionImbalance), 2);
  EXPECT_DOUBLE_EQ(GetMetric(kTcpPortUtilization), 2.0 / 16 / kPortsPerPublicAddress);
}

TEST_F(CheckerTest, MisdeliveryNamesTheFlowOfAnotherGenerator) {
  AddFlow(10s, 20s);
  AddFlow(10s, 20s, 1).tenant = 7;
  record_.generator_flows = {{0, 1, 4}, {1, 1, 5}};
  record_.defective_packets = {{.time = 11s, .vm = 3, .tenant = 2, .has_tag = true, .generator = 5},
                               {.time = 12s, .has_tag = true, .generator = 5, .generator_flow = 1}};
  EXPECT_THAT(CheckRun(workload_, record_, Tier::kBrief).examples.at(kMisdeliveredPacketCount),
              testing::ElementsAre(
                  testing::MatchesRegex("at 11.000 s VM 3 of tenant 2 .*shard-1.* of tenant 7,.*"),
                  testing::Not(HasSubstr("a packet of"))));
}

TEST_F(CheckerTest, RunIsInvalidIfTooLittleLoadIsOffered) {
  record_.buckets = {{.scheduled_flow_count = 100, .offered_flow_count = 98}};
  EXPECT_THAT(GetInvalidReasons(), testing::IsEmpty());
  record_.buckets[0].offered_flow_count = 97;
  EXPECT_THAT(GetInvalidReasons(), Contains(HasSubstr("offered 97 of the 100")));
}

TEST_F(CheckerTest, RunIsInvalidIfAFailingShardLacksAProbe) {
  AddEvent(Action::kCrash, {10s, 20s}, kShard0);
  AddFlow(5s, 70s).is_inbound_probe = true;
  EXPECT_THAT(GetInvalidReasons(), Contains(HasSubstr("shard-0 had no probe")));
  AddFlow(5s, 70s).is_outbound_probe = true;
  EXPECT_THAT(GetInvalidReasons(), testing::IsEmpty());
}

}  // namespace
}  // namespace shardnat::load
