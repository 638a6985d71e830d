#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"

namespace shardnat {

inline std::vector<uint8_t> ConcatenateBytes(Bytes first, Bytes second) {
  std::vector<uint8_t> result(first.size() + second.size());
  std::ranges::copy(second, std::ranges::copy(first, result.begin()).out);
  return result;
}

}  // namespace shardnat
