#pragma once

// The three ways in which `shardnat load` runs. `workload` is the file, before ApplyVariant().

#include "cli/command.h"
#include "load/command/load_options.h"
#include "load/report/summary.h"

namespace shardnat::load {

// Runs one seed on the local cluster that `context` points to, or on a new one.
absl::StatusOr<RunResult> RunLocally(const Workload& workload, const Variant& variant,
                                     const LoadOptions& options, const cli::Context& context);

// Runs one part of a layout and saves its record.
absl::Status RunPart(const Workload& workload, const Variant& variant, const LoadOptions& options,
                     const cli::Context& context);

// Checks the records of all parts together.
absl::StatusOr<RunResult> MergeParts(const Workload& workload, const LoadOptions& options);

}  // namespace shardnat::load
