#pragma once

#include <vector>

#include "slice/transit_packet.h"

namespace shardnat::shard {

// An authentic packet or message on its way to the owner of the slice `header.slice`.
struct SliceInput {
  enum class Kind : uint8_t { kOutboundPacket, kInboundPacket, kMessage };

  Kind kind = Kind::kOutboundPacket;
  slice::PacketHeader header;  // A message has only `slice` and `history`.
  Bytes bytes;
  tunnel::TopicHeader topic_header{};  // Only of a message.
  uint8_t relay_count = 0;             // How many of the slice's replicas have relayed it.
};

// A SliceInput that owns its bytes.
class StoredInput {
 public:
  explicit StoredInput(const SliceInput& input)
      : input_(input), bytes_(input.bytes.begin(), input.bytes.end()) {}

  // What a StoredInput of `input` occupies.
  static size_t GetByteCount(const SliceInput& input) {
    return sizeof(StoredInput) + input.bytes.size();
  }

  SliceInput GetView() const {
    SliceInput view = input_;
    view.bytes = bytes_;
    return view;
  }

 private:
  SliceInput input_;
  std::vector<uint8_t> bytes_;
};

}  // namespace shardnat::shard
