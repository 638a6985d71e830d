#include "load/command/cpu_partition.h"

namespace shardnat::load {

CpuPartition::CpuPartition() { sched_getaffinity(0, sizeof(all_cpus_), &all_cpus_); }

CpuPartition::~CpuPartition() { sched_setaffinity(0, sizeof(all_cpus_), &all_cpus_); }

std::vector<int> CpuPartition::ReserveGeneratorCpus(int thread_count) const {
  if (4 * thread_count < GetCpuCount() || 3 * thread_count > GetCpuCount()) return {};
  std::vector<int> generator_cpus;
  cpu_set_t other_cpus = all_cpus_;
  for (int cpu = CPU_SETSIZE - 1; std::ssize(generator_cpus) < thread_count; --cpu) {
    if (CPU_ISSET(cpu, &other_cpus)) generator_cpus.push_back(cpu);
    CPU_CLR(cpu, &other_cpus);
  }
  sched_setaffinity(0, sizeof(other_cpus), &other_cpus);
  return generator_cpus;
}

}  // namespace shardnat::load
