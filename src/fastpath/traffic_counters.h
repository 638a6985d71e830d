#pragma once

// What a VM is billed for. BPF programs include this.

#include <cstdint>

#include "packet/flow_types.h"

namespace shardnat::fastpath {

// Of whole inner IP packets, as they leave the shard. Any CPU adds to them, and a worker takes
// them.
struct TrafficCounters {
  uint64_t outbound_bytes = 0;
  uint64_t outbound_packets = 0;
  uint64_t inbound_bytes = 0;
  uint64_t inbound_packets = 0;
  // Outbound copies, which are not billed. The untrusted host says what is a copy.
  uint64_t copied_bytes = 0;

  void CountPacket(packet::Direction direction, uint64_t size, bool is_copy) {
    const bool is_outbound = direction == packet::Direction::kOutbound;
    if (!is_copy) {
      __sync_fetch_and_add(is_outbound ? &outbound_bytes : &inbound_bytes, size);
      __sync_fetch_and_add(is_outbound ? &outbound_packets : &inbound_packets, 1);
    } else if (is_outbound) {
      __sync_fetch_and_add(&copied_bytes, size);
    }
  }
};

}  // namespace shardnat::fastpath
