#pragma once

// The file in which one part of a run saves its record for the merge.

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "load/record/run_record.h"
#include "load/workload/variant.h"

namespace shardnat::load {

// Equal in the records of all parts of one run.
struct RunIdentity {
  uint64_t workload_hash = 0;
  Variant variant;
  int64_t start_unix_s = 0;
  size_t part_count = 0;

  bool operator==(const RunIdentity&) const = default;
};

absl::Status SaveRecord(const std::filesystem::path& path, const RunIdentity& run,
                        size_t part_index, const RunRecord& record);

struct MergedRecord {
  RunIdentity run;
  RunRecord record;
};

// Fails unless `paths` hold every part of one run exactly once.
absl::StatusOr<MergedRecord> LoadAndMergeRecords(std::span<const std::filesystem::path> paths);

// Checks that a loaded record refers only to times, flows and events that `workload` has.
absl::Status ValidateRecord(const RunRecord& record, const Workload& workload);

}  // namespace shardnat::load
