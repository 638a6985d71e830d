#pragma once

#include <cstdint>
#include <string_view>

namespace shardnat::fabric {

// What the forwarder does with a packet.
enum class Outcome : uint8_t {
  kForwarded,
  kPassedToWorker,  // It is too large, or has no next hop yet.
  kPassedToKernel,  // It is an echo, or not for a slice.
  kProbeAnswered,
  // The rest are drops.
  kMalformedDatagram,
  kMalformedPacket,
  kStalePacket,
  kDatagramFromUplink,
  kUnknownRouter,
  kWorkerQueueFull,
  kUnauthenticProbe,
  kProbeIgnored,
  kCount,
};

constexpr bool IsDrop(Outcome outcome) { return outcome >= Outcome::kMalformedDatagram; }

std::string_view GetName(Outcome outcome);

}  // namespace shardnat::fabric
