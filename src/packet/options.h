#pragma once

#include "base/bytes.h"

namespace shardnat::packet {

inline constexpr uint8_t kEndOfOptions = 0;
inline constexpr uint8_t kNoOperationOption = 1;

// Calls `visit(type, offset, size)` for each multi-byte option in `options`, which are IPv4 or TCP
// options. Stops and returns false at an option whose length is invalid.
template <typename Visitor>
bool VisitOptions(Bytes options, Visitor visit) {
  size_t offset = 0;
  while (offset < options.size() && options[offset] != kEndOfOptions) {
    if (options[offset] == kNoOperationOption) {
      ++offset;
      continue;
    }
    if (offset + 1 == options.size()) return false;
    const size_t size = options[offset + 1];
    if (size < 2 || offset + size > options.size()) return false;
    visit(options[offset], offset, size);
    offset += size;
  }
  return true;
}

}  // namespace shardnat::packet
