#include "nat/id_set.h"

#include <bit>

namespace shardnat::nat {

std::span<uint32_t> IdSet::TakeIds(std::span<uint32_t> buffer) {
  size_t count = 0;
  while (count < buffer.size() && !IsEmpty()) {
    if (next_id_ / kBitsPerWord >= words_.size()) next_id_ = 0;
    const uint64_t remaining_bits = words_[next_id_ / kBitsPerWord] >> next_id_ % kBitsPerWord;
    if (remaining_bits == 0) {
      next_id_ += kBitsPerWord - next_id_ % kBitsPerWord;
      continue;
    }
    next_id_ += std::countr_zero(remaining_bits);
    EraseId(next_id_);
    buffer[count++] = next_id_++;
  }
  return buffer.first(count);
}

}  // namespace shardnat::nat
