#pragma once

// These act on the current network namespace.

#include <cstdint>
#include <string>

#include "absl/status/status.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

struct VethPair {
  std::string name;
  uint32_t index = 0;  // With 0 the kernel chooses it.
  std::string peer_name;
  const os::FileDescriptor* peer_namespace = nullptr;  // Null for the current one.
};

// Both ends are down, and have the greatest MTU.
absl::Status CreateVethPair(const VethPair& pair);

// Does nothing if the link is gone. A veth device takes its peer along.
void DeleteLink(uint32_t index);

// Otherwise the device would send router solicitations. Does nothing on a kernel without IPv6.
void DisableIpv6Addresses(uint32_t index);

}  // namespace shardnat::io
