#pragma once

#include "absl/status/statusor.h"
#include "config/source.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// Reads and validates a workload file. An unknown key is an error.
absl::StatusOr<Workload> LoadWorkload(const config::Source& source);

}  // namespace shardnat::load
