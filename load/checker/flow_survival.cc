#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "load/checker/loss_causes.h"
#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

constexpr Micros kSilentDropTimeout = 15s;
// Consecutive losses closer together than this are one burst, not a lasting outage.
constexpr Micros kMinOutageSpan = 200ms;

// What happened to one flow besides its FlowRecord. Most flows have none of this.
struct FlowIncidents {
  Micros endpoint_change_time = kNoTime;  // The last packet with another public endpoint.
  StrayPacket first_change{kNoTime};
  std::vector<LostPacket> inbound_losses;  // Ordered by ordinal.
};
using IncidentMap = std::map<FlowIndex, FlowIncidents>;

IncidentMap CollectIncidents(const RunRecord& record) {
  IncidentMap incidents;
  for (const StrayPacket& packet : record.stray_packets) {
    const FlowRecord& flow = record.flows[packet.flow];
    if (flow.IsLive(packet.time) && packet.public_endpoint != flow.GetPublicEndpoint()) {
      FlowIncidents& entry = incidents[packet.flow];
      entry.endpoint_change_time = packet.time;
      if (packet.time < entry.first_change.time) entry.first_change = packet;
    }
  }
  for (const LostPacket& packet : record.lost_packets) {
    if (packet.sender == Side::kServer && packet.was_live) {
      incidents[packet.flow].inbound_losses.push_back(packet);
    }
  }
  return incidents;
}

// Returns the start of a series of consecutive lost transmissions that spans kMinOutageSpan.
template <typename Filter>
std::optional<Micros> FindOutage(std::span<const LostPacket> losses, const Filter& is_counted) {
  const LostPacket* first = nullptr;
  uint32_t previous_ordinal = 0;
  for (const LostPacket& loss : losses) {
    if (!is_counted(loss)) continue;
    if (first == nullptr || loss.ordinal != previous_ordinal + 1) first = &loss;
    if (loss.time - first->time >= kMinOutageSpan) return first->time;
    previous_ordinal = loss.ordinal;
  }
  return std::nullopt;
}

// Returns the flows with a late timer that lost packets at least kMinOutageSpan apart. Only those
// have stalled by more than their generator's lag and one retransmission.
absl::flat_hash_set<FlowIndex> FindLateFlowsWithLastingLoss(const RunRecord& record) {
  absl::flat_hash_map<FlowIndex, Micros> loss_times;
  absl::flat_hash_set<FlowIndex> flows;
  for (const LostPacket& packet : record.lost_packets) {
    if (!packet.was_live || !record.flows[packet.flow].has_late_timer) continue;
    const Micros first_time = loss_times.try_emplace(packet.flow, packet.time).first->second;
    if (std::chrono::abs(packet.time - first_time) >= kMinOutageSpan) flows.insert(packet.flow);
  }
  return flows;
}

void CountBrokenFlows(const ObservedRun& run, const LossCauses& causes,
                      const IncidentMap& incidents, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  absl::flat_hash_map<std::tuple<Endpoint, Ipv4Address, bool>, std::vector<Micros>> error_times;
  for (const ServerError& error : record.server_errors) {
    error_times[{error.public_endpoint, error.server_address, error.is_udp}].push_back(error.time);
  }
  const auto has_server_error = [&](const FlowRecord& flow) {
    const auto entry =
        error_times.find({flow.GetPublicEndpoint(), flow.server_address, flow.is_udp});
    return entry != error_times.end() &&
           std::any_of(entry->second.begin(), entry->second.end(),
                       [&](Micros time) { return flow.IsLive(time); });
  };
  const auto find_error = [&](FlowIndex index, const FlowRecord& flow) -> std::string {
    if (flow.has_received_error) return "the VM received a RST or an ICMP error";
    if (has_server_error(flow)) return "the server received a RST or an ICMP error";
    const auto entry = incidents.find(index);
    if (entry != incidents.end() && entry->second.endpoint_change_time != kNoTime) {
      const StrayPacket& change = entry->second.first_change;
      return fmt::format("the public endpoint changed to {} at {:.3f} s",
                         ToString(change.public_endpoint), ToSeconds(change.time));
    }
    return "";
  };
  const auto find_stall = [](const FlowRecord& flow) -> std::string_view {
    if (flow.application_stall_ms * 1ms >= kSilentDropTimeout) return "data stayed undelivered";
    return flow.is_audit_unanswered ? "the audit failed" : "";
  };
  const absl::flat_hash_set<FlowIndex> lossy_flows = FindLateFlowsWithLastingLoss(record);
  // Each broken flow's description and metric, and the time of its last loss.
  struct Breakage {
    std::string symptom;
    Metric metric;
    Micros time;
  };
  std::map<FlowIndex, Breakage> breakages;
  for (FlowIndex index = 0; index < record.flows.size(); ++index) {
    const FlowRecord& flow = record.flows[index];
    const std::string error = find_error(index, flow);
    const std::string_view cause = error.empty() ? find_stall(flow) : std::string_view(error);
    if (!flow.is_established || cause.empty()) continue;
    const bool is_generators = error.empty() && flow.has_late_timer && !lossy_flows.contains(index);
    const auto describe = [&] { return fmt::format("{}: {}", cause, run.DescribeFlow(flow)); };
    breakages[index] = {
        std::string(cause),
        is_generators ? Metric::kGeneratorStalledFlowCount : Metric::kBrokenFlowCount, flow.admit};
    if (!error.empty()) verdict.CountViolation(Metric::kResetFlowCount, describe);
  }
  for (const LostPacket& packet : record.lost_packets) {
    if (const auto entry = breakages.find(packet.flow); entry != breakages.end())
      entry->second.time = std::max(entry->second.time, packet.time);
  }
  for (const auto& entry : breakages) {
    const FlowRecord& flow = record.flows[entry.first];
    const Breakage& breakage = entry.second;
    causes.CountViolation(breakage.metric, flow, breakage.time, verdict, [&] {
      return fmt::format("{}: {}", breakage.symptom, run.DescribeFlow(flow));
    });
  }
}

bool WasTranslatedByCrashedShard(const ObservedRun& run, const Fault& crash,
                                 const FlowRecord& flow) {
  const EventRecord& event = run.GetRecord().events[crash.event_index];
  const Micros kill_time = event.full_effect.begin;
  if (flow.admit > kill_time + kTransitMargin || flow.end <= crash.interval.begin) return false;
  const std::vector<int> owners =
      run.GetRoutes().GetOwners(flow.public_address, {std::min(flow.start, kill_time), kill_time});
  return std::any_of(owners.begin(), owners.end(),
                     [&](int owner) { return event.target.Contains(Role::kShard, owner); });
}

struct MappingLoss {
  std::string evidence;
  Micros time;
};

// One lost packet that is followed by a delivered one shows that the mapping still exists.
std::optional<MappingLoss> FindLostMapping(const ObservedRun& run, const Fault& crash,
                                           const FlowRecord& flow, const FlowIncidents& incidents) {
  const Micros change_time = incidents.endpoint_change_time;
  if (change_time != kNoTime && change_time >= crash.interval.begin)
    return MappingLoss{"the public endpoint changed", incidents.first_change.time};
  const auto is_unexplained = [&](const LostPacket& loss) {
    return loss.time > crash.interval.begin + kRecoveryDeadline && !run.IsLossy(loss.time);
  };
  const auto is_final = [&](const LostPacket& loss) {
    return loss.ordinal > flow.last_inbound_ordinal && is_unexplained(loss);
  };
  const std::vector<LostPacket>& losses = incidents.inbound_losses;
  if (const auto loss = std::ranges::find_if(losses, is_final); loss != losses.end())
    return MappingLoss{fmt::format("no reply arrived from {:.3f} s on", ToSeconds(loss->time)),
                       loss->time};
  const std::optional<Micros> time = FindOutage(losses, is_unexplained);
  if (!time) return std::nullopt;
  return MappingLoss{fmt::format("replies resumed after an outage at {:.3f} s", ToSeconds(*time)),
                     *time};
}

void CheckCrash(const ObservedRun& run, const LossCauses& causes, const Fault& crash,
                const IncidentMap& incidents, Verdict& verdict) {
  constexpr Micros kReplicationLagWindow = 10ms;
  const RunRecord& record = run.GetRecord();
  for (const auto& [index, flow_incidents] : incidents) {
    const FlowRecord& flow = record.flows[index];
    if (!WasTranslatedByCrashedShard(run, crash, flow)) continue;
    const std::optional<MappingLoss> loss = FindLostMapping(run, crash, flow, flow_incidents);
    if (!loss) continue;
    causes.CountViolation(Metric::kLostMappingCount, flow, loss->time, verdict, [&] {
      return fmt::format("{}: {}", loss->evidence, run.DescribeFlow(flow));
    });
  }
  // The injection takes some time, so the shard's last admission marks the moment of the crash.
  const EventRecord& event = record.events[crash.event_index];
  const Interval injection{crash.interval.begin - kReplicationLagWindow,
                           event.full_effect.begin + run.GetClockError()};
  std::vector<Micros> admit_times;
  Micros crash_time = crash.interval.begin;
  for (const FlowRecord& flow : record.flows) {
    if (injection.Contains(flow.admit) &&
        event.target.Contains(Role::kShard, run.GetOwner(flow, flow.admit))) {
      admit_times.push_back(flow.admit);
      crash_time = std::max(crash_time, flow.admit);
    }
  }
  crash_time = run.GetParts().FindMaximum(crash_time);
  verdict.metrics[Metric::kAdmittedBeforeCrashCount] +=
      std::count_if(admit_times.begin(), admit_times.end(),
                    [&](Micros time) { return time >= crash_time - kReplicationLagWindow; });
}

std::optional<Micros> FindLateOutage(const ObservedRun& run, const FlowRecord& flow,
                                     const FlowIncidents& incidents) {
  std::vector<const Fault*> faults;
  for (const Fault& fault : run.GetFaults()) {
    if (run.IsAffected(fault, flow)) faults.push_back(&fault);
  }
  for (const Fault* fault : faults) {
    Interval interval{fault->interval.begin + kRecoveryDeadline, kNoTime};
    for (const Fault* other : faults) {
      if (other->interval.begin > fault->interval.begin) {
        interval.end = std::min(interval.end, other->interval.begin);
      }
    }
    const auto is_late = [interval](const LostPacket& loss) {
      return interval.Contains(loss.time);
    };
    if (const auto time = FindOutage(incidents.inbound_losses, is_late)) return time;
  }
  return std::nullopt;
}

}  // namespace

void CheckFlowSurvival(const ObservedRun& run, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  verdict.InitializeMetrics({Metric::kBrokenFlowCount, Metric::kResetFlowCount,
                             Metric::kGeneratorStalledFlowCount, Metric::kLostMappingCount,
                             Metric::kLateRecoveryFlowCount, Metric::kApplicationStallMs});
  const IncidentMap incidents = CollectIncidents(record);
  const LossCauses causes(run);
  CountBrokenFlows(run, causes, incidents, verdict);
  for (const Fault& fault : run.GetFaults()) {
    if (fault.is_crash && record.events[fault.event_index].target.role == Role::kShard) {
      CheckCrash(run, causes, fault, incidents, verdict);
    }
  }
  for (const auto& [index, flow_incidents] : incidents) {
    const FlowRecord& flow = record.flows[index];
    const std::optional<Micros> time = FindLateOutage(run, flow, flow_incidents);
    if (!flow.is_established || !time) continue;
    causes.CountViolation(Metric::kLateRecoveryFlowCount, flow, *time, verdict, [&] {
      return fmt::format("replies lost from {:.3f} s: {}", ToSeconds(*time),
                         run.DescribeFlow(flow));
    });
  }
  const auto worst = std::max_element(
      record.flows.begin(), record.flows.end(), [](const auto& left, const auto& right) {
        return left.application_stall_ms < right.application_stall_ms;
      });
  if (worst == record.flows.end()) return;
  verdict.RaiseMaximum(Metric::kApplicationStallMs, worst->application_stall_ms,
                       [&] { return run.DescribeFlow(*worst); });
}

}  // namespace shardnat::load
