#pragma once

// Connectors that run shardnat's own host and upstream cores, so that they authenticate and bundle
// exactly as the product does.

#include <memory>

#include "bench/generator/connector.h"
#include "bench/generator/population.h"
#include "bench/generator/wire.h"
#include "wire/keys.h"

namespace shardnat::bench {

struct Fabric {
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing cluster_keys;
  bool is_routed = false;
};

// The hosts of `lane`, each with its own address on the wire. Every packet leaves in its own
// datagram, as it does from a host agent that keeps up with its VMs.
std::unique_ptr<Connector> MakeWireHostsConnector(const Fabric& fabric,
                                                  const Population& population, uint32_t lane,
                                                  WireQueue queue);

// One busy host, and one upstream peer, on kernel sockets. They send whole batches, which is the
// only way to offer the rate that a shard can take.
absl::StatusOr<std::unique_ptr<Connector>> OpenHostConnector(const Fabric& fabric,
                                                             uint32_t host_index);
absl::StatusOr<std::unique_ptr<Connector>> OpenUpstreamConnector(const Fabric& fabric,
                                                                 uint32_t lane);

}  // namespace shardnat::bench
