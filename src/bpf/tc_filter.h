#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace shardnat::bpf {

// The position of a TC program on a device of the current network namespace.
struct TcFilter {
  enum class Hook : uint8_t { kIngress, kEgress };

  uint32_t interface_index = 0;
  Hook hook = Hook::kIngress;
  uint32_t priority = 1;
  uint32_t handle = 1;

  bool operator==(const TcFilter&) const = default;
};

// A BPF filter, or all filters of another kind that have one priority.
struct InstalledFilter {
  TcFilter position;
  std::string kind;       // Such as "bpf" or "u32".
  uint16_t protocol = 0;  // Of the frames that it gets, or ETH_P_ALL.
  uint32_t program_id = 0;
  std::string program_name;
};

// Atomically replaces any program at that position. It stays when the process ends.
absl::Status AttachTcProgram(const TcFilter& filter, int program_descriptor);
bool HasTcProgram(const TcFilter& filter);
absl::Status DetachTcProgram(const TcFilter& filter);

// In the order in which they get a frame. A missing interface has none.
absl::StatusOr<std::vector<InstalledFilter>> ListIngressFilters(uint32_t interface_index);
absl::Status DeleteIngressFilters(uint32_t interface_index, uint32_t priority);
// Returns "clsact", "ingress", or an empty string if the interface has neither.
absl::StatusOr<std::string> FindIngressQdiscKind(uint32_t interface_index);

}  // namespace shardnat::bpf
