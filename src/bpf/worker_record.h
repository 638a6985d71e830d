#pragma once

// The records in the queue from an XDP program to a worker. BPF programs include this.

#include <cstdint>

#include "base/address_types.h"
#include "bpf/queue_shares.h"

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
  QueueAccount account;
};

// What a record of `byte_count`, with its RecordHeader, takes of the ring buffer.
constexpr uint32_t GetChargedSize(uint32_t byte_count) {
  constexpr uint32_t kRingHeaderSize = 8;  // Also the alignment of a record.
  return (byte_count + 2 * kRingHeaderSize - 1) / kRingHeaderSize * kRingHeaderSize;
}

}  // namespace shardnat::bpf
