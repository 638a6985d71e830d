#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace shardnat::load {

// docs/load-testing.md defines each metric.
enum class Metric : uint8_t {
  kBrokenFlowCount,
  kResetFlowCount,
  kGeneratorStalledFlowCount,
  kMisdeliveredPacketCount,
  kCorruptedPacketCount,
  kInvalidPacketForwardedCount,
  kLostMappingCount,
  kAdmittedBeforeCrashCount,
  kInboundStallMs,
  kOutboundStallMs,
  kUnaffectedStallMs,
  kTargetEventStallMs,
  kMedianFaultStallMs,
  kApplicationStallMs,
  kLateRecoveryFlowCount,
  kRedundancyRecoveryS,
  kDoubleBindingCount,
  kEarlyPortReuseCount,
  kLeftoverSessionCount,
  kWrongAddressFlowCount,
  kDedicatedFlowCount,
  kNewFlowOnDrainingShardCount,
  kDrainTimeoutCount,
  kAddedShardShareRatio,
  kIsolatedAdmissionCount,
  kRefusalCounterViolationCount,
  kRefusedPacketCount,
  kOverCapAdmissionCount,
  kCapOvershootCount,
  kUnexcusedConnectFailureCount,
  kConnectSuccessFractionPerS,
  kAdmissionRecoveryS,
  kFirstPacketWaitMs,
  kSteadyFirstPacketLossFraction,
  kSteadyPacketLossFraction,
  kSteadyFirstPacketP50Ms,
  kSteadyFirstPacketP99Ms,
  kSteadyFirstPacketP999Ms,
  kLostPacketCount,
  kStrandedPacketCount,
  kDuplicatePacketCount,
  kDuplicatePacketFraction,
  kRouteChangeCount,
  kOwnerChangeCount,
  kUnscriptedExitCount,
  kFailedOperationCount,
  kShardSessionImbalance,
  kPacketsPerShardCpuS,
  kPacketsPerRouterCpuS,
  kPacketsPerHostCpuS,
  kPacketsPerTotalCpuS,
  kShardMemoryBytesPerSession,
  kStealCpuCount,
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
