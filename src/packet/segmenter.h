#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "packet/large_packet.h"

namespace shardnat::packet {

// Turns packets with offloads into a batch of ordinary IP packets, which it stores.
class Segmenter {
 public:
  Segmenter();

  // Whether AddPacket() may be called with any packet.
  bool HasRoom() const;
  // Adds the segments of the untrusted `packet`. Adds nothing and returns false if `offload` does
  // not fit the packet or would give over LargePacket::kMaxSegmentCount segments.
  bool AddPacket(Bytes packet, const Offload& offload);

  // Valid until the next call of a non-const method.
  std::span<const Bytes> GetPackets() const { return packets_; }
  void Clear();

 private:
  MutableBytes AllocatePacket(size_t size);
  bool AddSinglePacket(Bytes packet, const Offload& offload);

  std::unique_ptr<uint8_t[]> buffer_;
  size_t used_size_ = 0;
  std::vector<Bytes> packets_;
};

}  // namespace shardnat::packet
