#pragma once

#include <array>
#include <cstdint>

#include "base/id_types.h"
#include "tunnel/shared_memory.h"

namespace shardnat::host {

enum class HostCounter : uint8_t {
  kPacketsToRouters,
  kPacketsToVms,
  kRedirects,
  kAcksWithheld,
  kCopiesWithheld,
  kCloseNotices,
  kSocketProbes,
  kPacketsToAgent,
  kCount
};

enum class HostDrop : uint8_t {
  kNotAttached,  // Or the attachment is rejected or needs a refresh.
  kSpoofedSource,
  kWrongRecipient,  // A datagram for another attachment of the VM, or for another address.
  kVmRateLimited,
  kVmFlowLimit,
  kStaleDevicePacket,
  kMalformedPacket,
  kUnsupportedPacket,
  kPacketTooBig,
  kMalformedDatagram,
  kAuthenticationFailed,
  kStalePacket,
  kAgentQueueFull,
  kDataPathFailed,  // The kernel has refused a change of the packet, or a lock has timed out.
  kCount,
};

// The counters of one CPU. They count segments.
struct alignas(64) PacketCounters {
  void Add(HostCounter counter, uint64_t amount = 1) {
    tunnel::GetElement(counters, ToNumber(counter)) += amount;
  }
  void Add(HostDrop drop, uint64_t amount = 1) {
    tunnel::GetElement(drops, ToNumber(drop)) += amount;
  }

  std::array<uint64_t, 16> counters;
  std::array<uint64_t, 32> drops;
};
static_assert(ToNumber(HostCounter::kCount) <= 16 && ToNumber(HostDrop::kCount) <= 32);

}  // namespace shardnat::host
