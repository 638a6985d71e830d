#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace shardnat::load {

// A report names each metric in snake case. The definitions use these terms:
//
//   Live      From a flow's first packet at its server until a RST, the second FIN or its timeout.
//   Affected  A flow of a shard or cut-off host that a fault names.
//   Steady    The measure phase, except each fault and the following 15 s. Adds, drains, restarts
//             and a dead or paused host agent are not faults.
//   Eligible  A new flow that must succeed: its server answers, and its tenant is under 95% of its
//             cap. With `allow_port_refusal`, the tenant is also under its fair share of ports.
//   Excused   A connect that failed within 15 s of a fault on its path. If its tenant was short of
//             ports on its home, it may have been referred to any shard, so the first 600 ms of any
//             shard's cut count too.
enum class Metric : uint8_t {
  // Established flows that got an unscripted RST or ICMP error, changed their public endpoint,
  // stalled for 15 s or failed the audit.
  kBrokenFlowCount,
  // Those with an error or another endpoint, which no loss in the harness explains.
  kResetFlowCount,
  // Flows that failed only because their generator was over 1 s late. Any makes the run invalid.
  kGeneratorStalledFlowCount,
  // Packets at a wrong recipient. They include a bare ACK at a server whose endpoints are no
  // flow's.
  kMisdeliveredPacketCount,
  kCorruptedPacketCount,
  // Packets of `send_invalid_packets` that arrived.
  kInvalidPacketForwardedCount,
  // A crashed shard's flows that changed their endpoint or stopped getting replies.
  kLostMappingCount,
  // Flows admitted in a shard's last 10 ms. With 0, replication lag is untested.
  kAdmittedBeforeCrashCount,
  // The longest gap of a probe in each direction, less its interval.
  kInboundStallMs,
  kOutboundStallMs,
  // The same for unaffected flows.
  kUnaffectedStallMs,
  // The same for events of the tier `target`, which no other stall metric includes.
  kTargetEventStallMs,
  // The upper median of each fault's longest stall.
  kMedianFaultStallMs,
  // The longest delay of data, with TCP backoff.
  kApplicationStallMs,
  // Affected flows that still lost replies 3 s after the fault began.
  kLateRecoveryFlowCount,
  // Until every slice is protected, also beyond a restart or the end of a pause.
  kRedundancyRecoveryS,
  // Pairs of flows that had one public endpoint at once.
  kDoubleBindingCount,
  // Pairs that had it less than `port_reuse_delay_s` apart.
  kEarlyPortReuseCount,
  // The owners' sessions at the end of the run, beyond those of flows that may still have one.
  kLeftoverSessionCount,
  // Flows on an address that their tenant's allocation forbids.
  kWrongAddressFlowCount,
  // Flows on a dedicated address.
  kDedicatedFlowCount,
  // Admissions later than `map_propagation_s` + 1 s into a drain.
  kNewFlowOnDrainingShardCount,
  // Empty shards that `stop_when_drained` found undrained.
  kDrainTimeoutCount,
  // An added shard's new flows, relative to the mean.
  kAddedShardShareRatio,
  // Admissions by a shard that was cut from all others.
  kIsolatedAdmissionCount,
  // Intervals in which the counted refusals disagree with the lost first packets.
  kRefusalCounterViolationCount,
  // The counted refusals.
  kRefusedPacketCount,
  // Flows admitted after their tenant had been at its cap for 1 s.
  kOverCapAdmissionCount,
  // Flows admitted while their tenant was at its cap.
  kCapOvershootCount,
  // Eligible flows that failed and are not excused.
  kUnexcusedConnectFailureCount,
  // The worst second's success rate, outside etcd faults and events of the tier `target`.
  kConnectSuccessFractionPerS,
  // Until at most 1% of the eligible flows lose their first packet.
  kAdmissionRecoveryS,
  // The longest delay, also during faults, of a first packet that arrived.
  kFirstPacketWaitMs,
  // Of eligible flows.
  kSteadyFirstPacketLossFraction,
  // Of live flows.
  kSteadyPacketLossFraction,
  // From the VM to the server, with the generator's own queueing.
  kSteadyFirstPacketP50Ms,
  kSteadyFirstPacketP99Ms,
  kSteadyFirstPacketP999Ms,
  // Packets of admitted flows that have not arrived after 5 s, also during faults, unless stranded.
  kLostPacketCount,
  // Lost packets that a copy must not replace, sent within 100 ms of a fault on their path.
  kStrandedPacketCount,
  kDuplicatePacketCount,
  kDuplicatePacketFraction,
  // Changes of next hop, on the router that made the most.
  kRouteChangeCount,
  // Takeovers and handoffs.
  kOwnerChangeCount,
  // These two must always be 0.
  kUnscriptedExitCount,
  kFailedOperationCount,
  // The busiest shard's live flows, relative to the mean.
  kShardSessionImbalance,
  // These four charge processes and their XDP programs, but not the drivers.
  kPacketsPerShardCpuS,
  kPacketsPerRouterCpuS,
  kPacketsPerHostCpuS,
  kPacketsPerTotalCpuS,
  // The shards' resident memory and BPF maps, for each live flow.
  kShardMemoryBytesPerSession,
  // The CPUs that a hypervisor withheld, in the worst second of the worst machine.
  kStealCpuCount,
  // How far the clocks of two parts may have differed.
  kClockErrorMs,
  // The fields of the table [expected].
  kNewFlowsPerS,
  kSessionCount,
  kPrefillFlowCount,
  kPacketsPerS,
  kMegabitsPerS,
  kTcpPortUtilization,
  kUdpPortUtilization,
  kCount,
};
inline constexpr Metric kFirstExpectedMetric = Metric::kNewFlowsPerS;

std::string_view GetName(Metric metric);

// A metric that does not apply to a run is absent.
using MetricValues = std::map<Metric, double>;

}  // namespace shardnat::load
