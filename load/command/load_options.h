#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/source.h"
#include "load/workload/variant.h"

namespace shardnat::load {

// The command line of `shardnat load`. An absent thread count is chosen from the workload.
struct LoadOptions {
  config::Source workload;
  std::optional<uint64_t> seed;
  Variant variant;  // Without the seed.
  bool is_full_size = false;
  bool is_check_only = false;
  bool has_host_processes = false;
  bool writes_trace = false;
  std::filesystem::path report_directory = "load-reports";

  std::optional<int> shard_worker_count;
  std::vector<std::string> node_settings;

  // For a run on one machine.
  std::optional<int> generator_thread_count;
  int etcd_member_count = 1;

  // For one part of a run on several machines.
  std::filesystem::path layout_path;
  size_t part_index = 0;

  // The name of the workload file without its extension, plus `suffix`, in the report directory.
  std::filesystem::path GetReportPath(const std::string& suffix) const {
    return report_directory / (workload.path.stem().native() + suffix);
  }
};

}  // namespace shardnat::load
