#pragma once

#include "load/workload/workload.h"

namespace shardnat::load {

// Two shards and 300 new flows/s. The measure phase runs from 5 s to 45 s, and the audit to 65 s.
// The flow classes are short TCP fetches, UDP lookups and idle TCP connections, in this order.
inline Workload CreateSmallWorkload() {
  const Distribution mean_of_2_s{Distribution::Kind::kExponential, 2};
  return {.name = "small",
          .phases = {3s, 2s, 40s, 20s},
          .topology = {.shard_count = 2,
                       .host_count = 4,
                       .vm_count = 16,
                       .public_addresses_per_shard = 1},
          .timeouts = {.tcp_closed_linger = 1s, .udp_idle = 5s, .port_reuse_delay = 2s},
          .probes = {.flow_count = 24},
          .tenant_groups = {{"tenants", 4, 16, 1, 0.7}},
          .destination_sets = {{"servers", 50, 443, 1, {.location = 20}}},
          .flow_classes = {
              {.name = "fetch",
               .arrival_rate_per_s = 150,
               .lifetime_s = mean_of_2_s,
               .request = {1, 100, 600},
               .response = {4, 1200, 1400},
               .close_weights = {1, 1, 1, 1, 1}},
              {.name = "lookup",
               .is_udp = true,
               .arrival_rate_per_s = 50,
               .request = {1, 60, 100},
               .response = {1, 80, 400}},
              {.name = "idle", .arrival_rate_per_s = 100, .lifetime_s = {.location = 1000}}}};
}

}  // namespace shardnat::load
