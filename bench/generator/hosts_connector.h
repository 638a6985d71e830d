#pragma once

#include <memory>

#include "bench/generator/connector.h"
#include "bench/generator/population.h"
#include "bench/switch/port.h"
#include "tunnel/slice_addresses.h"
#include "wire/keys.h"

namespace shardnat::bench {

struct Fabric {
  std::vector<wire::RouterAddress> routers;
  std::optional<tunnel::SliceAddresses> slice_addresses;  // Instead of `routers`.
  wire::KeyRing cluster_keys;
};

// Runs the product's host agents for `lane`, each with its own address on the wire. Every packet
// leaves in its own datagram, as it does from a host agent that keeps up with its VMs.
std::unique_ptr<Connector> MakeHostsConnector(const Fabric& fabric, const Population& population,
                                              uint32_t lane, Port& port);

}  // namespace shardnat::bench
