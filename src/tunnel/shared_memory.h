#pragma once

// Access to memory that a BPF program and a process share, on any number of CPUs.
//
// BPF in Linux 6.1 has no acquire or release instructions. These functions stop only the compiler
// from reordering, and rely on x86-64 to keep loads in order with loads, and stores with stores.

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "base/bytes.h"

#ifndef __x86_64__
#error "tunnel/shared_memory.h relies on the memory ordering of x86-64"
#endif

namespace shardnat::tunnel {

inline void PreventReordering() { asm volatile("" ::: "memory"); }

// Returns `value` in a way that the optimizer cannot follow, so that it keeps the arithmetic or the
// bounds check that the BPF verifier needs to see.
inline uint64_t HideValue(uint64_t value) {
  asm("" : "+r"(value));
  return value;
}

// Returns the element of the power-of-two `array` at `index`, which must be in range. The verifier
// of Linux 6.1 forgets a comparison once the compiler has spilled its operand, but not a mask.
template <typename Array>
auto& GetElement(Array& array, uint64_t index) {
  constexpr uint64_t kSize = std::tuple_size_v<std::remove_const_t<Array>>;
  static_assert((kSize & (kSize - 1)) == 0);
  return array[HideValue(index) % kSize];
}

// An atomic load of an aligned integer or enum, before any later load.
template <typename Value>
Value LoadShared(const Value& source) {
  const Value value = *static_cast<const volatile Value*>(&source);
  PreventReordering();
  return value;
}

// An atomic store of an aligned integer or enum, after any earlier store.
template <typename Value>
void StoreShared(Value& destination, std::type_identity_t<Value> value) {
  PreventReordering();
  *static_cast<volatile Value*>(&destination) = value;
}

// A value with one writer, whose readers never wait and never see parts of two writes (a seqlock).
// Memory that is filled with zero bytes holds a Value of zero bytes.
template <typename Value>
class Versioned {
 public:
  using Version = uint32_t;

  void Write(const Value& value) {
    StoreShared(version_, version_ + 1);
    PreventReordering();
    value_ = value;
    StoreShared(version_, version_ + 1);
  }
  // Only for the writer.
  const Value& GetWritten() const { return value_; }

  // Copies the value, which is valid only if IsUnchangedSince() then accepts the result.
  Version StartRead(Value& copy) const {
    const Version version = LoadShared(version_);
    copy = value_;
    return version & ~Version{1};  // An odd version marks a write in progress, and never matches.
  }
  bool IsUnchangedSince(Version version) const {
    PreventReordering();
    return LoadShared(version_) == version;
  }
  // Returns false if a write interfered.
  bool TryRead(Value& copy) const { return IsUnchangedSince(StartRead(copy)); }

 private:
  static_assert(std::is_trivially_copyable_v<Value>);

  Value value_;
  Version version_;
};

}  // namespace shardnat::tunnel
