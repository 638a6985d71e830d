#include "load/workload/metric.h"

#include <array>

#include "base/ids.h"

namespace shardnat::load {

std::string_view GetName(Metric metric) {
  constexpr auto kNames = std::to_array<std::string_view>({
      "broken_flow_count",
      "reset_flow_count",
      "generator_stalled_flow_count",
      "misdelivered_packet_count",
      "corrupted_packet_count",
      "invalid_packet_forwarded_count",
      "lost_mapping_count",
      "admitted_before_crash_count",
      "inbound_stall_ms",
      "outbound_stall_ms",
      "unaffected_stall_ms",
      "target_event_stall_ms",
      "median_fault_stall_ms",
      "application_stall_ms",
      "late_recovery_flow_count",
      "redundancy_recovery_s",
      "double_binding_count",
      "early_port_reuse_count",
      "leftover_session_count",
      "wrong_address_flow_count",
      "dedicated_flow_count",
      "new_flow_on_draining_shard_count",
      "drain_timeout_count",
      "added_shard_share_ratio",
      "isolated_admission_count",
      "refusal_counter_violation_count",
      "refused_packet_count",
      "over_cap_admission_count",
      "cap_overshoot_count",
      "unexcused_connect_failure_count",
      "connect_success_fraction_per_s",
      "admission_recovery_s",
      "first_packet_wait_ms",
      "steady_first_packet_loss_fraction",
      "steady_packet_loss_fraction",
      "steady_first_packet_p50_ms",
      "steady_first_packet_p99_ms",
      "steady_first_packet_p999_ms",
      "lost_packet_count",
      "stranded_packet_count",
      "duplicate_packet_count",
      "duplicate_packet_fraction",
      "route_change_count",
      "owner_change_count",
      "unscripted_exit_count",
      "failed_operation_count",
      "shard_session_imbalance",
      "packets_per_shard_cpu_s",
      "packets_per_router_cpu_s",
      "packets_per_host_cpu_s",
      "packets_per_total_cpu_s",
      "shard_memory_bytes_per_session",
      "steal_cpu_count",
      "clock_error_ms",
      "new_flows_per_s",
      "session_count",
      "prefill_flow_count",
      "packets_per_s",
      "megabits_per_s",
      "tcp_port_utilization",
      "udp_port_utilization",
  });
  static_assert(kNames.size() == ToNumber(Metric::kCount));
  return kNames[ToNumber(metric)];
}

}  // namespace shardnat::load
