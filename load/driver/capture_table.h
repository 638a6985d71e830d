#pragma once

// The state that PacketCapture shares with its BPF program.

#include <array>
#include <cstdint>

#include "base/address_types.h"

namespace shardnat::load {

struct alignas(uint64_t) CaptureTable {
  Ipv4Address first_server_address;
  uint32_t server_address_count = 0;
  Ipv4Address host_address;
  uint32_t first_generator = 0;  // That of queue 0.
  // By UDP port of `host_address`: 1 + the index of its queue, or 0 if it is not captured.
  std::array<uint16_t, 65'536> queue_numbers{};
};

}  // namespace shardnat::load
