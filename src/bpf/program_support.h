#pragma once

// Only for BPF programs. It replaces libbpf's bpf_helpers.h, which is not valid C++. The programs
// declare no license, so they cannot call the helpers that the kernel reserves for the GPL.

#include <linux/bpf.h>

#include <cstdint>

#include "tunnel/shared_memory.h"

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names and types.

// Starts the definition of a program, followed by its name and its xdp_md* parameter.
#define SHARDNAT_XDP_PROGRAM extern "C" __attribute__((section("xdp"), used)) int

// Likewise for a function that the verifier checks once, and not for every path that leads to a
// call. Its parameters must have C types.
#define SHARDNAT_BPF_FUNCTION extern "C" __attribute__((noinline)) int

// Defines a map. It states sizes instead of types, because the kernel rejects the BTF of C++
// classes.
#define SHARDNAT_BPF_SIZED_MAP(name, map_type, key_bytes, value_bytes, flags, entry_count) \
  struct name##_definition {                                                               \
    int (*type)[map_type];                                                                 \
    int (*key_size)[key_bytes];                                                            \
    int (*value_size)[value_bytes];                                                        \
    int (*max_entries)[entry_count];                                                       \
    int (*map_flags)[flags];                                                               \
  } name __attribute__((section(".maps"), used))

// A map with one entry, a number that the loader can change.
#define SHARDNAT_BPF_MAP(name, map_type, key_bytes, value_bytes, flags) \
  SHARDNAT_BPF_SIZED_MAP(name, map_type, key_bytes, value_bytes, flags, 1)

// An array that the process maps into its memory.
#define SHARDNAT_BPF_ARRAY(name, Entry) \
  SHARDNAT_BPF_MAP(name, BPF_MAP_TYPE_ARRAY, sizeof(uint32_t), sizeof(Entry), BPF_F_MMAPABLE)

// The chunks of a bpf::ChunkedArray.
#define SHARDNAT_BPF_CHUNKED_ARRAY(name) \
  SHARDNAT_BPF_MAP(name, BPF_MAP_TYPE_ARRAY_OF_MAPS, sizeof(uint32_t), sizeof(int), 0)

// NOLINTEND(bugprone-macro-parentheses)

namespace shardnat::bpf {

template <bpf_func_id kHelper, typename Result = int64_t, typename... Arguments>
Result CallHelper(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(kHelper)(arguments...);
}

// Returns null if `key` has no value.
template <typename Value, typename Key>
Value* FindValue(void* map, Key key) {
  return CallHelper<BPF_FUNC_map_lookup_elem, Value*>(map, &key);
}

// The clock of os::ReadClock().
inline uint64_t ReadClockNs() { return CallHelper<BPF_FUNC_ktime_get_boot_ns>(); }
inline uint32_t GetCpuIndex() { return CallHelper<BPF_FUNC_get_smp_processor_id>(); }

// The Ethernet frame of an XDP program.
class Frame {
 public:
  explicit Frame(xdp_md* context) : context_(context) {}

  // Volatile loads, so that the compiler keeps no pointer that MoveBegin() has invalidated.
  uint8_t* GetBegin() const { return ToPointer(tunnel::LoadShared(context_->data)); }
  uint8_t* GetEnd() const { return ToPointer(tunnel::LoadShared(context_->data_end)); }
  uint32_t GetInterfaceIndex() const { return tunnel::LoadShared(context_->ingress_ifindex); }
  uint64_t GetSize() const { return CallHelper<BPF_FUNC_xdp_get_buff_len>(context_); }

  // Removes `offset` bytes from the front, or adds them if it is negative.
  bool MoveBegin(int64_t offset) {
    return CallHelper<BPF_FUNC_xdp_adjust_head>(context_, offset) == 0;
  }

  bool Resize(int64_t size) {
    const int64_t change = size - static_cast<int64_t>(GetSize());
    return CallHelper<BPF_FUNC_xdp_adjust_tail>(context_, change) == 0;
  }

  // Copies `size` bytes from `offset`. Returns false unless `size` is from 1 to kCapacity.
  template <uint64_t kCapacity>
  bool CopyBytes(uint64_t offset, uint64_t size, uint8_t* destination) const {
    const uint64_t last_index = tunnel::HideValue(size - 1);
    return last_index < kCapacity &&
           CallHelper<BPF_FUNC_xdp_load_bytes>(context_, offset, destination,
                                               tunnel::HideValue(last_index) + 1) == 0;
  }

 private:
  static uint8_t* ToPointer(uint64_t address) { return reinterpret_cast<uint8_t*>(address); }

  xdp_md* context_;
};

}  // namespace shardnat::bpf
