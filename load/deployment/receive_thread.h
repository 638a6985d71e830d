#pragma once

#include <sys/types.h>

#include "absl/status/statusor.h"
#include "cluster/manifest.h"

namespace shardnat::load {

// On veth, a machine's XDP program runs on the CPU of each packet's sender and is charged to it.
// This moves the reception of `machine` to a kernel thread, on the calling thread's CPUs, and
// returns the thread's id. The thread lasts as long as the machine's namespace. Idempotent.
absl::StatusOr<pid_t> StartReceiveThread(const cluster::Manifest& manifest,
                                         const cluster::Machine& machine);

}  // namespace shardnat::load
