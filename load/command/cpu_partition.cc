#include "load/command/cpu_partition.h"

#include <fmt/format.h>

namespace shardnat::load {

CpuPartition::CpuPartition() {
  sched_getaffinity(0, sizeof(all_cpus_), &all_cpus_);
  free_cpus_ = all_cpus_;
}

CpuPartition::~CpuPartition() { sched_setaffinity(0, sizeof(all_cpus_), &all_cpus_); }

std::vector<int> CpuPartition::ReserveGeneratorCpus(int thread_count) {
  if (4 * thread_count < GetCpuCount() || 2 * thread_count > GetCpuCount()) return {};
  std::vector<int> generator_cpus = TakeFreeCpus(thread_count);
  sched_setaffinity(0, sizeof(free_cpus_), &free_cpus_);
  return generator_cpus;
}

std::vector<std::string> CpuPartition::ReserveWorkerCpus(const Topology& topology,
                                                         const cluster::ClusterOptions& options) {
  // For etcd, the flow logs, the admin API and fault injection.
  constexpr int kMinOtherCpuCount = 3;
  const int shard_count = topology.shard_count + topology.spare_shard_count;
  const int worker_count = shard_count * options.shard_worker_count + topology.router_count;
  if (worker_count > CPU_COUNT(&free_cpus_)) return {};

  std::vector<std::string> settings;
  const auto pin_nodes = [&](std::string_view kind, int node_count, int workers_per_node) {
    for (int index = 0; index < node_count; ++index) {
      settings.push_back(fmt::format("{}-{}:process.cpus=[{}]", kind, index,
                                     fmt::join(TakeFreeCpus(workers_per_node), ",")));
    }
  };
  pin_nodes("router", topology.router_count, 1);
  pin_nodes("shard", shard_count, options.shard_worker_count);
  if (CPU_COUNT(&free_cpus_) >= kMinOtherCpuCount) {
    sched_setaffinity(0, sizeof(free_cpus_), &free_cpus_);
  }
  return settings;
}

std::vector<int> CpuPartition::TakeFreeCpus(int count) {
  std::vector<int> cpus;
  for (int cpu = CPU_SETSIZE - 1; std::ssize(cpus) < count; --cpu) {
    if (CPU_ISSET(cpu, &free_cpus_)) cpus.push_back(cpu);
    CPU_CLR(cpu, &free_cpus_);
  }
  return cpus;
}

}  // namespace shardnat::load
