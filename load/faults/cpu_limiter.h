#pragma once

#include "absl/status/status.h"
#include "base/time.h"
#include "os/process.h"

namespace shardnat::load {

// Stops and continues the worker threads of `process` until `end_time` or its exit, so that they
// together use `quota` of CPU time in each `period` on average. They get a real-time priority
// meanwhile, so that a busy machine does not give them less. The calling thread keeps a higher one.
absl::Status LimitWorkerCpuTime(os::ProcessIdentity process, Duration quota, Duration period,
                                Time end_time);

}  // namespace shardnat::load
