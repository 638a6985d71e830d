#pragma once

#include <string>
#include <vector>

#include "base/counters.h"
#include "base/time.h"

namespace shardnat::sim {

struct ScaleOptions {
  int shard_count = 256;
  int router_count = 16;
  int host_count = 20'000;
  int vms_per_host = 2;
  int shards_per_failure_domain = 8;
};

// Each CounterMap holds the control traffic of one phase: "heartbeats.shard_router",
// "bytes.map.router_host", "store.reads" and so on. A pair of roles covers both directions.
struct ScaleResult {
  CounterMap idle_second;
  // With 100 new VMs: the mean number of messages that a "shard", "router", "host" or "store" sends
  // and receives, and as "ROLE.max" those of the busiest.
  CounterMap attachment_second;
  CounterMap host_restart;  // Until the host is ready again.
  CounterMap drain;         // Two seconds, in which every host gets the new map.
  CounterMap domain_loss;   // Until the cluster is healthy without one failure domain.

  size_t affected_flow_count = 0;
  size_t lost_packet_count = 0;
  Duration max_packet_delay{};
  Duration recovery_time{};  // Until every slice is protected again.
  std::vector<std::string> violations;
};

// Simulates a cluster with the product's default timers, slices and buckets, and little traffic.
ScaleResult RunAtScale(const ScaleOptions& options);

}  // namespace shardnat::sim
