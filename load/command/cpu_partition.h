#pragma once

#include <sched.h>

#include <string>
#include <vector>

#include "cluster/cluster_options.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// Divides the CPUs of the calling thread among the generators, the gateway's workers and everything
// else, until its destruction. See journal/load-generator.md.
class CpuPartition {
 public:
  CpuPartition();
  CpuPartition(const CpuPartition&) = delete;
  CpuPartition& operator=(const CpuPartition&) = delete;
  ~CpuPartition();

  int GetCpuCount() const { return CPU_COUNT(&all_cpus_); }

  // Returns one CPU for each generator thread, and excludes the calling thread from them, with the
  // threads and processes that it starts later. Reserves nothing unless that is a quarter to
  // half of the CPUs: the gateway needs the rest, and a lighter run may share the machine with
  // others.
  std::vector<int> ReserveGeneratorCpus(int thread_count);

  // Returns the node settings that pin each shard worker and router to one of the remaining CPUs,
  // or none if there are too few. If enough are left after that, confines the calling thread to
  // those.
  std::vector<std::string> ReserveWorkerCpus(const Topology& topology,
                                             const cluster::ClusterOptions& options);

 private:
  std::vector<int> TakeFreeCpus(int count);

  cpu_set_t all_cpus_{};
  cpu_set_t free_cpus_{};
};

}  // namespace shardnat::load
