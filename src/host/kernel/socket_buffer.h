#pragma once

// Only for BPF programs.

#include <linux/if_ether.h>
#include <linux/pkt_cls.h>

#include "bpf/program_support.h"

// Starts the definition of a program, followed by its name and its __sk_buff* parameter.
#define SHARDNAT_TC_PROGRAM extern "C" __attribute__((section("tc"), used)) int

namespace shardnat::host {

// The frame of a TC program. It has no direct access, which would copy a frame that TCP shares.
class SocketBuffer {
 public:
  explicit SocketBuffer(__sk_buff* context) : context_(context) {}

  __sk_buff& context() const { return *context_; }
  uint64_t GetSize() const { return tunnel::LoadShared(context_->len); }

  // These two return false unless `size` is from 1 to kCapacity, and the frame has those bytes.
  template <uint64_t kCapacity>
  bool CopyBytes(uint64_t offset, uint64_t size, void* destination) const {
    const uint64_t last_index = tunnel::HideValue(size - 1);
    return last_index < kCapacity &&
           bpf::CallHelper<BPF_FUNC_skb_load_bytes>(context_, offset, destination,
                                                    Bound<kCapacity>(last_index) + 1) == 0;
  }
  template <uint64_t kCapacity>
  bool WriteBytes(uint64_t offset, uint64_t size, const void* source) const {
    const uint64_t last_index = tunnel::HideValue(size - 1);
    return last_index < kCapacity &&
           bpf::CallHelper<BPF_FUNC_skb_store_bytes>(
               context_, offset, source, Bound<kCapacity>(last_index) + 1, uint64_t{0}) == 0;
  }

  // Adds `size` bytes after the Ethernet header, or removes them if it is negative.
  bool AdjustRoom(int64_t size, uint64_t flags) const {
    return bpf::CallHelper<BPF_FUNC_skb_adjust_room>(context_, size, uint64_t{BPF_ADJ_ROOM_MAC},
                                                     flags) == 0;
  }
  bool Resize(uint64_t size) const {
    return bpf::CallHelper<BPF_FUNC_skb_change_tail>(context_, size, uint64_t{0}) == 0;
  }

  // Whether the frame's sender has left a checksum to the device, in which case the kernel ignores
  // a change of any checksum's data. Overwrites the source MAC address.
  bool HasPartialChecksum() const {
    uint16_t field = 0;
    return !WriteBytes<sizeof(field)>(ETH_ALEN, sizeof(field), &field) ||
           bpf::CallHelper<BPF_FUNC_l4_csum_replace>(context_, uint64_t{ETH_ALEN}, uint64_t{0},
                                                     uint64_t{1}, sizeof(field)) != 0 ||
           !CopyBytes<sizeof(field)>(ETH_ALEN, sizeof(field), &field) || field == 0;
  }

  // Returns the TC action that sends the frame on an interface, or that has that receive it.
  static int Redirect(uint64_t interface_index, uint64_t flags = 0) {
    return bpf::CallHelper<BPF_FUNC_redirect, int>(interface_index, flags);
  }

 private:
  // A mask that changes no `index` below kCapacity. See tunnel::GetElement().
  template <uint64_t kCapacity>
  static uint64_t Bound(uint64_t index) {
    if constexpr ((kCapacity & (kCapacity - 1)) == 0) return tunnel::HideValue(index) % kCapacity;
    return tunnel::HideValue(index);
  }

  __sk_buff* context_;
};

}  // namespace shardnat::host
