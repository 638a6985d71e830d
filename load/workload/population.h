#pragma once

// The tenants, VMs, hosts and servers of a run. Every part of a run derives the same population.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "load/workload/workload.h"

namespace shardnat::load {

struct Vm {
  uint32_t tenant = 0;  // An index into Population::tenants.
  uint32_t host = 0;
  Ipv4Address address;
  double tenant_share = 0;  // The fraction of its tenant's flows that it opens.
  double group_share = 0;   // The fraction of its tenant group's flows that it opens.
};

struct Tenant {
  std::optional<size_t> group;  // Empty for the tenant of the probes.
  uint32_t first_vm = 0;        // Its VMs are consecutive in Population::vms.
  uint32_t vm_count = 0;
};

struct Host {
  std::vector<uint32_t> vms;
  double arrival_rate_per_s = 0;
};

struct Population {
  std::vector<Tenant> tenants;  // The last is the tenant of the probes, with one VM on each host.
  std::vector<Vm> vms;
  std::vector<Host> hosts;

  uint32_t GetProbeVm(uint32_t host) const { return tenants.back().first_vm + host; }
};

Population CreatePopulation(const Workload& workload, uint64_t seed);

// Divides the hosts into one group for each thread of each part, in that order. It balances the
// load of the parts first, because one busy host can exceed a thread's share.
std::vector<std::vector<uint32_t>> DivideHosts(const Population& population,
                                               std::span<const int> thread_counts);

// Divides `total` in proportion to `shares`, which sum to 1. The counts sum to `total`.
std::vector<int64_t> ApportionCount(int64_t total, std::span<const double> shares);

struct Server {
  Endpoint endpoint;
  Micros round_trip{};
};

struct ServerSet {
  std::vector<Server> servers;
  WeightedChoice choice;
};

// The simulated servers of one part of a run.
struct Internet {
  Ipv4Prefix prefix;            // Contains all of the addresses below.
  Ipv4Address scanner_address;  // The source of unsolicited packets. No VM contacts it.
  Ipv4Address sink_address;     // The destination of the VMs' invalid packets.
  // One for each of Workload::destination_sets, then that of the probes.
  std::vector<ServerSet> sets;
};

// Each of the `part_count` parts that generate traffic has its own block of 198.19.0.0/16 and an
// equal share of every destination set, so that both ends of a flow share a clock.
absl::StatusOr<Internet> CreateInternet(const Workload& workload, uint64_t seed, size_t part_index,
                                        size_t part_count);
// The parts have consecutive prefixes of one length.
Ipv4Prefix GetServerPrefix(size_t part_index, size_t part_count);

}  // namespace shardnat::load
