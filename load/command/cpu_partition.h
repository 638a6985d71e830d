#pragma once

#include <sched.h>

#include <vector>

namespace shardnat::load {

// Divides the CPUs of the calling thread between the generators and everything else, until its
// destruction. See journal/load-generator.md.
class CpuPartition {
 public:
  CpuPartition();
  CpuPartition(const CpuPartition&) = delete;
  CpuPartition& operator=(const CpuPartition&) = delete;
  ~CpuPartition();

  int GetCpuCount() const { return CPU_COUNT(&all_cpus_); }

  // Returns one CPU for each generator thread, and excludes the calling thread from them, with the
  // threads and processes that it starts later. Reserves nothing unless that is a quarter to a
  // third of the CPUs: the gateway needs the rest, and a lighter run may share the machine with
  // others.
  std::vector<int> ReserveGeneratorCpus(int thread_count) const;

 private:
  cpu_set_t all_cpus_{};
};

}  // namespace shardnat::load
