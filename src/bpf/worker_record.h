#pragma once

// The records in the queue from an XDP program to a worker. BPF programs include this.

#include <cstdint>

#include "base/address_types.h"

namespace shardnat::bpf {

enum class RecordType : uint8_t {
  kDatagram,     // The payload of a tunnel datagram.
  kPlainPacket,  // An IPv4 packet that arrived outside the tunnel.
  kEvent,        // A struct that the program defines.
  // An IPv4 packet that the program has finished, but has no next hop for. The process sends it.
  kUnroutedPacket,
};

// Followed by `size` bytes, and by unused ones.
struct RecordHeader {
  uint64_t arrival_time_ns = 0;  // At this machine, on CLOCK_BOOTTIME.
  Ipv4Address source_address;    // Of a datagram.
  uint16_t source_port = 0;
  uint16_t size = 0;
  RecordType type{};
};

}  // namespace shardnat::bpf
