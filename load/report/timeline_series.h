#pragma once

#include <array>
#include <string_view>

#include "load/checker/verdict.h"

namespace shardnat::load {

struct TimelineSeries {
  const char* key;  // In the JSON report.
  std::string_view title;
  double TimelinePoint::*field;
};

inline constexpr auto kTimelineSeries = std::to_array<TimelineSeries>({
    {"packets", "Delivered packets/s", &TimelinePoint::delivered_packet_count},
    {"new_flows", "Admitted flows/s", &TimelinePoint::new_flow_count},
    {"live_flows", "Live flows", &TimelinePoint::live_flow_count},
    {"stall_ms", "Longest probe stall (ms)", &TimelinePoint::stall_ms},
    {"unadmitted_packets", "Packets lost before admission/s",
     &TimelinePoint::unadmitted_packet_count},
    {"first_packet_p99_ms", "First-packet delay, p99 (ms)", &TimelinePoint::first_packet_p99_ms},
    {"lost_packets", "Lost packets of live flows/s", &TimelinePoint::lost_packet_count},
    {"lost_first_packets", "Lost first packets/s", &TimelinePoint::lost_first_packet_count},
    {"route_changes", "Route changes/s", &TimelinePoint::route_change_count},
    {"shard_resident_mib", "Memory of all shards (MiB)", &TimelinePoint::shard_resident_mib},
    {"steal_cpus", "Steal time (CPUs)", &TimelinePoint::steal_cpu_count},
});

}  // namespace shardnat::load
