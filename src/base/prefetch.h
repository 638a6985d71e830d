#pragma once

#include <cstddef>

namespace shardnat {

// Starts loading `size` bytes at `address` into the CPU cache.
[[gnu::always_inline]] inline void PrefetchRange(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
#pragma GCC unroll 32
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
  // Without a side effect, GCC deletes calls to functions that only prefetch.
  asm volatile("");
}

}  // namespace shardnat
