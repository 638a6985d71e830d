#pragma once

// A TC program sees neither the kind of a packet's segmentation nor which checksum is unfinished.
// So it sends a packet for which they matter through a veth pair without offloads. The kernel then
// finishes it as the VM has asked, and a program at the other end forwards the results.

#include <cstdint>

#include "absl/status/statusor.h"
#include "base/ids.h"

namespace shardnat::host {

// Creates or repairs the pair of `host` in the current network namespace. It outlasts the process.
// Returns the index of the end to which the programs send. An existing program stays, unless
// `replaces_program` is true.
absl::StatusOr<uint32_t> OpenOffloadDevice(HostId host, int program_descriptor,
                                           bool replaces_program);

// Returns the packets that have found no room in their CPU's backlog.
uint64_t ReadOffloadDropCount(HostId host);

void DeleteOffloadDevice(HostId host);

}  // namespace shardnat::host
