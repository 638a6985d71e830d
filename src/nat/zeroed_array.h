#pragma once

#include <cstddef>
#include <type_traits>

namespace shardnat::nat {

inline constexpr size_t kCacheLineSize = 64;

// Zero-filled memory that is aligned to a cache line. A large block costs neither time nor resident
// memory until its pages are touched.
class ZeroedMemory {
 public:
  explicit ZeroedMemory(size_t byte_count);
  ~ZeroedMemory();
  ZeroedMemory(const ZeroedMemory&) = delete;
  ZeroedMemory& operator=(const ZeroedMemory&) = delete;

  void* GetData() const { return data_; }

 private:
  void* data_;
  size_t byte_count_;
};

// A fixed-size array whose elements start with all bytes zero. No constructor runs.
template <typename Element>
class ZeroedArray {
  static_assert(std::is_trivially_copyable_v<Element> && alignof(Element) <= kCacheLineSize);

 public:
  explicit ZeroedArray(size_t element_count) : memory_(element_count * sizeof(Element)) {}

  Element& operator[](size_t index) const {
    return static_cast<Element*>(memory_.GetData())[index];
  }

 private:
  ZeroedMemory memory_;
};

}  // namespace shardnat::nat
