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

// The same for memory that the caller will write and other CPUs access. It also invalidates their
// copies, for which the write would otherwise wait.
[[gnu::always_inline]] inline void PrefetchForWrite(const void* address, size_t size = 1) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    // __builtin_prefetch() emits this instruction only with -mprfchw. Older CPUs ignore it.
    asm volatile("prefetchw (%0)" : : "r"(static_cast<const char*>(address) + offset));
  }
}

// Starts loading the element of `key` in the hash map `map`, if it has one. The search itself can
// miss, so the CPU overlaps several calls only in a loop that does little else.
[[gnu::always_inline]] inline void PrefetchElement(const auto& map, const auto& key) {
  const auto element = map.find(key);
  if (element == map.end()) return;
  PrefetchRange(&*element, sizeof(*element));
  __builtin_prefetch(reinterpret_cast<const char*>(&*element + 1) - 1);
}

// Call it before an insertion. In a hash table that a burst has left large, every new key is a
// cache miss.
void ShrinkIfSparse(auto& table) {
  constexpr size_t kMaxSlotsPerEntry = 16;
  constexpr size_t kSpareEntryCount = 64;
  if (table.capacity() > kMaxSlotsPerEntry * (table.size() + kSpareEntryCount)) table.rehash(0);
}

}  // namespace shardnat
