#pragma once

// Frames outside a link's bundle. Each replaces the contents of `body`, and is a view of it.

#include <algorithm>
#include <vector>

#include "wire/frame.h"

namespace shardnat::wire {

// The caller writes the payload.
template <typename Header>
Frame AllocateFrame(const Header& header, size_t payload_size, std::vector<uint8_t>& body) {
  body.resize(Header::kWireSize + payload_size);
  const Frame frame{.type = Header::kType, .body = body, .history = GetHistory(header)};
  frame.SetHeader(header);
  return frame;
}

// `payload` must be outside `body`.
template <typename Header>
Frame BuildFrame(const Header& header, Bytes payload, std::vector<uint8_t>& body) {
  const Frame frame = AllocateFrame(header, payload.size(), body);
  std::copy(payload.begin(), payload.end(), frame.GetPayload<Header>().begin());
  return frame;
}

}  // namespace shardnat::wire
