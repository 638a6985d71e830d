#include "load/workload/population.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "base/status.h"

namespace shardnat::load {
namespace {

constexpr Ipv4Address kFirstInsideAddress = Ipv4Address::FromOctets(10, 0, 0, 2);
constexpr Ipv4Prefix kServerPrefix{Ipv4Address::FromOctets(198, 19, 0, 0), 16};
constexpr int kProbeServerCount = 1024;
constexpr int kProbeServerPort = 7;
// The load of a host's heartbeats and probes, in the unit of Host::arrival_rate_per_s.
constexpr double kIdleHostLoad = 15;

void AddTenantGroup(const TenantGroup& group, size_t group_index, Population& population) {
  const std::vector<double> tenant_shares =
      ComputeZipfWeights(group.tenant_count, group.tenant_zipf_exponent);
  const std::vector<int64_t> extra_vm_counts =
      ApportionCount(group.vm_count - group.tenant_count, tenant_shares);
  for (size_t rank = 0; rank < tenant_shares.size(); ++rank) {
    const auto tenant = static_cast<uint32_t>(population.tenants.size());
    const auto vm_count = static_cast<uint32_t>(1 + extra_vm_counts[rank]);
    population.tenants.push_back(
        {group_index, static_cast<uint32_t>(population.vms.size()), vm_count});
    Ipv4Address address = kFirstInsideAddress;
    for (const double share : ComputeZipfWeights(vm_count, group.vm_zipf_exponent)) {
      population.vms.push_back({.tenant = tenant,
                                .address = {address.value++},
                                .tenant_share = share,
                                .group_share = share * tenant_shares[rank]});
    }
  }
}

void PlaceVms(const Workload& workload, uint64_t seed, Population& population) {
  std::vector<double> group_rates(workload.tenant_groups.size());
  for (const FlowClass& flow_class : workload.flow_classes) {
    group_rates[flow_class.tenant_group] += flow_class.arrival_rate_per_s;
  }
  const auto get_arrival_rate = [&](uint32_t index) {
    const Vm& vm = population.vms[index];
    return vm.group_share * group_rates[*population.tenants[vm.tenant].group];
  };
  std::vector<uint32_t> order(population.vms.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](uint32_t left, uint32_t right) {
    return get_arrival_rate(left) > get_arrival_rate(right);
  });
  const size_t colocated_count =
      std::llround(workload.topology.colocated_vm_fraction * static_cast<double>(order.size()));
  RandomStream(seed)
      .DeriveStream("topology")
      .ShuffleValues(std::span(order).subspan(colocated_count));

  population.hosts.resize(workload.topology.host_count);
  for (size_t position = 0; position < order.size(); ++position) {
    const uint32_t vm = order[position];
    population.vms[vm].host = position * population.hosts.size() / order.size();
    Host& host = population.hosts[population.vms[vm].host];
    host.vms.push_back(vm);
    host.arrival_rate_per_s += get_arrival_rate(vm);
  }
}

void AddProbeTenant(Population& population) {
  const auto tenant = static_cast<uint32_t>(population.tenants.size());
  population.tenants.push_back({.first_vm = static_cast<uint32_t>(population.vms.size()),
                                .vm_count = static_cast<uint32_t>(population.hosts.size())});
  for (uint32_t host = 0; host < population.hosts.size(); ++host) {
    population.hosts[host].vms.push_back(population.vms.size());
    population.vms.push_back({tenant, host, {kFirstInsideAddress.value + host}});
  }
}

// `hosts` are ordered by decreasing load. A group of weight 0 stays empty.
std::vector<std::vector<uint32_t>> DivideByWeight(const Population& population,
                                                  std::span<const uint32_t> hosts,
                                                  std::span<const int> weights) {
  std::vector<std::vector<uint32_t>> groups(weights.size());
  std::vector<double> loads;
  for (const int weight : weights) {
    loads.push_back(weight > 0 ? 0 : std::numeric_limits<double>::infinity());
  }
  for (const uint32_t host : hosts) {
    const size_t group = std::min_element(loads.begin(), loads.end()) - loads.begin();
    groups[group].push_back(host);
    loads[group] += (population.hosts[host].arrival_rate_per_s + kIdleHostLoad) / weights[group];
  }
  return groups;
}

}  // namespace

Population CreatePopulation(const Workload& workload, uint64_t seed) {
  Population population;
  for (size_t index = 0; index < workload.tenant_groups.size(); ++index) {
    AddTenantGroup(workload.tenant_groups[index], index, population);
  }
  PlaceVms(workload, seed, population);
  AddProbeTenant(population);
  return population;
}

std::vector<std::vector<uint32_t>> DivideHosts(const Population& population,
                                               std::span<const int> thread_counts) {
  std::vector<uint32_t> hosts(population.hosts.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  std::stable_sort(hosts.begin(), hosts.end(), [&](uint32_t left, uint32_t right) {
    return population.hosts[left].arrival_rate_per_s > population.hosts[right].arrival_rate_per_s;
  });
  std::vector<std::vector<uint32_t>> groups;
  const auto part_hosts = DivideByWeight(population, hosts, thread_counts);
  for (size_t part = 0; part < thread_counts.size(); ++part) {
    const auto thread_hosts =
        DivideByWeight(population, part_hosts[part], std::vector<int>(thread_counts[part], 1));
    groups.insert(groups.end(), thread_hosts.begin(), thread_hosts.end());
  }
  return groups;
}

std::vector<int64_t> ApportionCount(int64_t total, std::span<const double> shares) {
  std::vector<int64_t> counts;
  double cumulative_share = 0;
  int64_t assigned_count = 0;
  for (const double share : shares) {
    cumulative_share += share;
    counts.push_back(std::llround(cumulative_share * static_cast<double>(total)) - assigned_count);
    assigned_count += counts.back();
  }
  return counts;
}

Ipv4Prefix GetServerPrefix(size_t part_index, size_t part_count) {
  Ipv4Prefix prefix = kServerPrefix;
  prefix.length += std::bit_width(part_count - 1);
  prefix.base.value += part_index * prefix.GetAddressCount();
  return prefix;
}

absl::StatusOr<Internet> CreateInternet(const Workload& workload, uint64_t seed, size_t part_index,
                                        size_t part_count) {
  Internet internet;
  internet.prefix = GetServerPrefix(part_index, part_count);
  uint32_t next_address = internet.prefix.base.value + 1;
  internet.scanner_address = {next_address++};
  internet.sink_address = {next_address++};

  std::vector<DestinationSet> sets = workload.destination_sets;
  sets.push_back({.address_count = kProbeServerCount, .port = kProbeServerPort});
  for (const DestinationSet& set : sets) {
    RandomStream random = RandomStream(seed)
                              .DeriveStream("destination_sets")
                              .DeriveStream(set.name)
                              .DeriveStream(part_index);
    const size_t address_count = (set.address_count + part_count - 1) / part_count;
    std::vector<Server> servers;
    std::vector<double> weights;
    for (const double weight : ComputeZipfWeights(address_count, set.zipf_exponent)) {
      const Ipv4Address address{next_address++};
      const Micros round_trip = FromMilliseconds(set.round_trip_ms.DrawValue(random));
      for (int port = set.port; port < set.port + set.port_count; ++port) {
        servers.push_back({{address, static_cast<uint16_t>(port)}, round_trip});
        weights.push_back(weight / set.port_count);
      }
    }
    internet.sets.push_back({std::move(servers), WeightedChoice(weights)});
  }
  if (!internet.prefix.Contains({next_address - 1})) {
    return MakeInvalidArgument(
        "the destination sets and probes need {} addresses, more than {} has",
        next_address - internet.prefix.base.value, ToString(internet.prefix));
  }
  return internet;
}

}  // namespace shardnat::load
