#pragma once

#include <cstdint>

#include "absl/status/status.h"

namespace shardnat::bpf {

// The position of a TC program on a device of the current network namespace.
struct TcFilter {
  enum class Hook : uint8_t { kIngress, kEgress };

  uint32_t interface_index = 0;
  Hook hook = Hook::kIngress;
  uint32_t priority = 1;
  uint32_t handle = 1;
};

// Atomically replaces any program at that position. It stays when the process ends.
absl::Status AttachTcProgram(const TcFilter& filter, int program_descriptor);
bool HasTcProgram(const TcFilter& filter);
absl::Status DetachTcProgram(const TcFilter& filter);

}  // namespace shardnat::bpf
