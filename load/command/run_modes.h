#pragma once

#include "cli/command.h"
#include "load/command/load_options.h"
#include "load/report/summary.h"

namespace shardnat::load {

// Runs and checks one seed: on the local cluster that `context` points to, on a new one, or as one
// part of `options.layout_path`. `workload` is the file, before ApplyVariant().
absl::StatusOr<RunResult> RunSeed(const Workload& workload, const Variant& variant,
                                  const LoadOptions& options, const cli::Context& context);

}  // namespace shardnat::load
