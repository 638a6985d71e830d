#pragma once

// BPF programs include this.

#include <array>
#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::bpf {

// Who is charged for a record in a WorkerQueue.
struct QueueAccount {
  static constexpr uint32_t kGroupCount = 16;
  static constexpr uint32_t kSenderBitCount = 12;

  QueueAccount() = default;
  // `group` is below kGroupCount. Different ids may share an account, but never across groups, and
  // not if they are within 2,000 of each other.
  constexpr QueueAccount(uint8_t group, uint32_t sender_id, bool is_sender_verified)
      : index(group << kSenderBitCount | sender_id * 0x9e37'79b1 >> (32 - kSenderBitCount)),
        is_verified(is_sender_verified) {}

  uint16_t index = 0;
  bool is_verified = false;
};

// Divides a WorkerQueue: an account may hold no more bytes than remain free, so a sender with few
// records finds room during any flood. Unverified senders can pose as many, so each of their groups
// is bounded too. It starts as zero bytes, and CPUs that race can each exceed a bound by one
// record.
class alignas(64) QueueShares {
 public:
  void SetCapacity(uint32_t byte_count) { capacity_ = byte_count; }

  bool TryCharge(QueueAccount account, uint32_t byte_count) {
    const int64_t free_count = int64_t{capacity_} - tunnel::LoadShared(total_) - byte_count;
    if (tunnel::LoadShared(GetSenderUsage(account)) > free_count ||
        (!account.is_verified &&
         tunnel::LoadShared(GetGroupUsage(account)) > kMaxGroupToFreeRatio * free_count)) {
      return false;
    }
    AddUsage(account, byte_count);
    return true;
  }
  void Discharge(QueueAccount account, uint32_t byte_count) { AddUsage(account, -byte_count); }
  // For a prefetch.
  const void* GetUsageAddress(QueueAccount account) { return &GetSenderUsage(account); }

 private:
  static constexpr int64_t kMaxGroupToFreeRatio = 3;

  uint32_t& GetSenderUsage(QueueAccount account) {
    return tunnel::GetElement(senders_, account.index);
  }
  uint32_t& GetGroupUsage(QueueAccount account) {
    return tunnel::GetElement(groups_, account.index >> QueueAccount::kSenderBitCount);
  }
  void AddUsage(QueueAccount account, uint32_t byte_count) {
    __sync_fetch_and_add(&total_, byte_count);
    __sync_fetch_and_add(&GetSenderUsage(account), byte_count);
    if (!account.is_verified) __sync_fetch_and_add(&GetGroupUsage(account), byte_count);
  }

  uint32_t capacity_;
  uint32_t total_;
  std::array<uint32_t, QueueAccount::kGroupCount> groups_;
  std::array<uint32_t, QueueAccount::kGroupCount << QueueAccount::kSenderBitCount> senders_;
};

}  // namespace shardnat::bpf
