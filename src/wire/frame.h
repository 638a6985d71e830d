#pragma once

// The messages that a link's datagrams carry.

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace shardnat::wire {

enum class FrameType : uint16_t {
  kReplication,
  kMapRequest,
  kMapChunk,
  kTenantRecords,
  kStoreRelay,
  kActivity,
  kState,  // Consumed by the link's StateExchange.
  kCount,
};

struct Frame {
  FrameType type = FrameType::kCount;
  Bytes body;
};

struct FramePrefix {
  FrameType type = FrameType::kCount;
  uint16_t body_size = 0;
};

// Removes the first frame from `frames`. Returns nullopt and leaves `frames` unchanged if it is
// empty or malformed.
inline std::optional<Frame> TakeFrame(Bytes& frames) {
  if (frames.size() < sizeof(FramePrefix)) return std::nullopt;
  const auto prefix = LoadUnaligned<FramePrefix>(frames.data());
  const Bytes rest = frames.subspan(sizeof(prefix));
  if (prefix.type >= FrameType::kCount || prefix.body_size > rest.size()) return std::nullopt;
  frames = rest.subspan(prefix.body_size);
  return Frame{prefix.type, rest.first(prefix.body_size)};
}

}  // namespace shardnat::wire
