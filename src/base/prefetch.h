#pragma once

#include <array>
#include <cstddef>

namespace shardnat {

namespace prefetch_internal {

inline constexpr size_t kCacheLineSize = 64;

template <bool kIsForWrite>
[[gnu::always_inline]] inline void PrefetchLine(const char* address) {
  // GCC deletes calls to a function with only __builtin_prefetch(), and needs a flag for prefetchw,
  // which older CPUs ignore.
  if constexpr (kIsForWrite) {  // NOLINT(bugprone-branch-clone)
    asm volatile("prefetchw (%0)" : : "r"(address));
  } else {
    asm volatile("prefetcht0 (%0)" : : "r"(address));
  }
}

// The addresses that the current PrefetchEach() of a thread has collected.
template <bool kIsForWrite>
struct DeferredLines {
  void PrefetchAll() {
    for (size_t index = 0; index < count; ++index) PrefetchLine<kIsForWrite>(addresses[index]);
    count = 0;
  }

  size_t count = 0;
  std::array<const char*, 128> addresses{};
};

template <bool kIsForWrite>
inline constinit thread_local DeferredLines<kIsForWrite> deferred_lines;
inline constinit thread_local bool is_deferring = false;

template <bool kIsForWrite>
[[gnu::always_inline]] inline void PrefetchLines(const void* address, size_t size) {
  DeferredLines<kIsForWrite>& lines = deferred_lines<kIsForWrite>;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    const char* line = static_cast<const char*>(address) + offset;
    if (!is_deferring) {
      PrefetchLine<kIsForWrite>(line);
      continue;
    }
    lines.addresses[lines.count] = line;
    if (++lines.count == lines.addresses.size()) lines.PrefetchAll();
  }
}

}  // namespace prefetch_internal

// Starts loading `size` bytes at `address` into the CPU cache.
[[gnu::always_inline]] inline void PrefetchRange(const void* address, size_t size) {
  prefetch_internal::PrefetchLines</*kIsForWrite=*/false>(address, size);
}

// The same for memory that the caller will write and other CPUs access. It also invalidates their
// copies, for which the write would otherwise wait.
[[gnu::always_inline]] inline void PrefetchForWrite(const void* address, size_t size = 1) {
  prefetch_internal::PrefetchLines</*kIsForWrite=*/true>(address, size);
}

// Calls `prefetch(element)` for each of `elements`, and defers its calls of the two functions above
// to a loop that does nothing else. A prefetch that misses the TLB does not retire until its page
// walk ends, so the CPU overlaps only those that are a few instructions apart.
void PrefetchEach(const auto& elements, auto prefetch) {
  prefetch_internal::is_deferring = true;
  for (const auto& element : elements) prefetch(element);
  prefetch_internal::is_deferring = false;
  prefetch_internal::deferred_lines<true>.PrefetchAll();
  prefetch_internal::deferred_lines<false>.PrefetchAll();
}

// Starts loading the element of `key` in the hash map `map`, if it has one. The search itself can
// miss, so the CPU overlaps several calls only in a loop that does little else. For a large map,
// an earlier loop should call `map.prefetch(key)`.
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
