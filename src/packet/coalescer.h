#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "absl/functional/function_ref.h"
#include "packet/offload.h"
#include "packet/packet_view.h"

namespace shardnat::packet {

// Merges consecutive segments of a few interleaved TCP flows into packets with a segmentation
// offload, as GRO does. The receiver will not verify a merged packet's checksum, so only segments
// with a correct one are merged. Other packets pass unchanged, and each flow keeps its order.
class Coalescer {
 public:
  // The bytes are valid only during the call.
  using Writer = absl::FunctionRef<void(Bytes, const Offload&)>;

  // Writes `packet` or keeps a copy of it.
  void AddPacket(Bytes packet, Writer write);
  // Writes all that is kept.
  void Flush(Writer write);

 private:
  static constexpr size_t kMaxFlowCount = 8;

  struct MergedPacket {
    // The first segment and the later payloads. Allocated on first use.
    std::unique_ptr<uint8_t[]> bytes;
    size_t size = 0;  // 0 if unused.
    Endpoint source;
    Endpoint destination;
    size_t header_size = 0;
    size_t segment_size = 0;
  };

  static bool CanAppend(const MergedPacket& merged, const PacketView& segment);
  static bool TryAppend(MergedPacket& merged, const PacketView& segment);
  static void WriteMergedPacket(MergedPacket& merged, Writer write);
  MergedPacket* FindMergedPacket(const PacketView& segment);
  bool TryStartMergedPacket(const PacketView& segment, Writer write);

  bool needs_flush_ = false;  // A host agent flushes the devices of all VMs in every iteration.
  std::array<MergedPacket, kMaxFlowCount> merged_packets_;
  size_t next_evicted_index_ = 0;
};

}  // namespace shardnat::packet
