#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/time/clock.h"

namespace shardnat::operations {

// The generation of the record that replaces `current`, which may be null. It is at least the Unix
// time in microseconds, so it also exceeds that of a record which etcd has lost.
template <typename Record>
uint64_t GetNextGeneration(const Record* current) {
  return std::max<uint64_t>(current == nullptr ? 0 : current->generation + 1,
                            absl::ToUnixMicros(absl::Now()));
}

}  // namespace shardnat::operations
