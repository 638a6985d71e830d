#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

namespace shardnat::nat {

inline constexpr size_t kCacheLineSize = 64;

// Owns the fixed-size arrays of one table. A large array costs neither time nor resident memory
// until its pages are touched.
class Arena {
 public:
  Arena() = default;
  ~Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // The array is aligned to a cache line and filled with zero bytes. No constructor runs.
  template <typename Element>
  std::span<Element> AllocateArray(size_t element_count) {
    static_assert(std::is_trivially_copyable_v<Element> && alignof(Element) <= kCacheLineSize);
    return {static_cast<Element*>(AllocateBytes(element_count * sizeof(Element))), element_count};
  }

  // As AllocateArray(), for an array whose first uses are spread over all of its pages.
  template <typename Element>
  std::span<Element> AllocateRandomAccessArray(size_t element_count) {
    const std::span<Element> array = AllocateArray<Element>(element_count);
    SchedulePopulation(std::as_writable_bytes(array));
    return array;
  }
  // Leaves `bytes`, the start of an array, to PopulateMemoryStep(), unless they are very many.
  void SchedulePopulation(std::span<std::byte> bytes);
  // Makes a bounded part of the scheduled memory resident, for a fraction of the cost of its page
  // faults.
  void PopulateMemoryStep();
  bool IsPopulated() const { return unpopulated_arrays_.empty(); }

  // Returns a bounded amount of memory to the kernel, after which no array may be used. Returns
  // true if so little remains that the destructor is quick.
  bool ReleaseMemoryStep();

 private:
  void* AllocateBytes(size_t byte_count);

  std::vector<void*> heap_blocks_;
  std::vector<std::span<uint8_t>> mappings_;
  std::vector<std::span<std::byte>> unpopulated_arrays_;
};

}  // namespace shardnat::nat
