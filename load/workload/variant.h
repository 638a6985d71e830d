#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// The choices that turn a workload file into one run.
struct Variant {
  uint64_t seed = 0;
  Tier tier = Tier::kTarget;
  // From 1, the file's own size, to `full_size.shard_factor`. The other factors are interpolated.
  double scale = 1;
  // Multiplies the arrival rates, for machines that cannot carry the whole load.
  double load_fraction = 1;

  bool operator==(const Variant&) const = default;
};

// Raises the number of initial shards, and renumbers the spare shards to follow them.
void SetShardCount(int shard_count, Workload& workload);

// Returns `workload` at the variant's size, with only the events of its tier, in the order of their
// start and with their jitter drawn, and with only the tightest of its tier's bounds on each
// metric.
absl::StatusOr<Workload> ApplyVariant(Workload workload, const Variant& variant);

}  // namespace shardnat::load
