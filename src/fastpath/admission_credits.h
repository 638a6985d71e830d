#pragma once

// What decides whether a flow's first packet may enter a worker. BPF programs include this.

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/id_types.h"
#include "tunnel/shared_memory.h"

namespace shardnat::fastpath {

// Maps a tenant to one of 4,096 slots. Ids that differ by less than 2,000 get different slots.
constexpr uint32_t HashTenant(TenantId tenant) { return ToNumber(tenant) * 0x9e37'79b1 >> 20; }

// One worker's credits. A first packet holds one from its arrival until the worker has processed
// it, so a tenant's rate of admission is proportional to the credits that it holds. A tenant may
// hold no more than remain free, which gives all tenants with excess demand equal rates, and leaves
// credits for every other. It starts as zero bytes. CPUs that race can each take one too many.
class alignas(64) AdmissionCredits {
 public:
  static constexpr uint32_t kMaxLimit = 32'768;
  // A tenant can always hold these, so that its own random bursts lose no packet.
  static constexpr uint32_t kMinTenantShare = 16;

  bool TryTakeCredit(TenantId tenant) {
    const uint32_t held_count = GetHeldCount(tenant);
    if (held_count >= kMinTenantShare && held_count + GetTakenCount() >= GetLimit()) return false;
    AddCredits(tenant, 1);
    return true;
  }
  void ReturnCredit(TenantId tenant) { AddCredits(tenant, -1); }

  // An upper bound, which is exact unless other tenants with credits share both of its slots.
  uint32_t GetHeldCount(TenantId tenant) {
    return std::min(tunnel::LoadShared(GetDirectSlot(tenant)),
                    tunnel::LoadShared(GetHashedSlot(tenant)));
  }
  uint32_t GetTakenCount() const { return tunnel::LoadShared(taken_count_); }
  uint32_t GetLimit() const { return kMaxLimit - tunnel::LoadShared(withheld_count_); }
  // Only for the worker. `limit` is at most kMaxLimit.
  void SetLimit(uint32_t limit) { tunnel::StoreShared(withheld_count_, kMaxLimit - limit); }

 private:
  uint32_t& GetDirectSlot(TenantId tenant) {
    return tunnel::GetElement(direct_slots_, ToNumber(tenant));
  }
  uint32_t& GetHashedSlot(TenantId tenant) {
    return tunnel::GetElement(hashed_slots_, HashTenant(tenant));
  }
  void AddCredits(TenantId tenant, int32_t count) {
    __sync_fetch_and_add(&taken_count_, count);
    __sync_fetch_and_add(&GetDirectSlot(tenant), count);
    __sync_fetch_and_add(&GetHashedSlot(tenant), count);
  }

  uint32_t withheld_count_;
  uint32_t taken_count_;
  // A count-min sketch of the credits by tenant. Each array sums to `taken_count_`.
  std::array<uint32_t, 4096> direct_slots_;
  std::array<uint32_t, 4096> hashed_slots_;
};

// The exact refusals of each tenant that its worker has not collected yet. It starts as zero bytes.
// The next process reads it, so a change of its layout needs a new nat::kSavedFormatVersion.
class alignas(64) RefusalTally {
 public:
  // Returns false, and counts nothing, if all slots that `tenant` can use belong to other tenants.
  bool TryCountRefusal(TenantId tenant, uint32_t count = 1) {
    constexpr uint32_t kMaxAttemptCount = 16;
    const uint64_t key = uint64_t{ToNumber(tenant)} << 32;
    // A tenant may occupy several slots, so a CPU that loses a race just tries the next.
#pragma GCC unroll 1
    for (uint32_t attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      uint64_t& slot = tunnel::GetElement(slots_, HashTenant(tenant) + attempt);
      const uint64_t value = tunnel::LoadShared(slot);
      if ((value == 0 || (value ^ key) >> 32 == 0) &&
          __sync_val_compare_and_swap(&slot, value, (value | key) + count) == value) {
        if (tunnel::LoadShared(has_refusals_) == 0) tunnel::StoreShared(has_refusals_, 1);
        return true;
      }
    }
    return false;
  }

  // Only for the worker. Calls `visit(tenant, count)` for each used slot, and empties it.
  template <typename Visitor>
  void TakeRefusals(Visitor visit) {
    if (__sync_lock_test_and_set(&has_refusals_, 0) == 0) return;
    for (uint64_t& slot : slots_) {
      if (tunnel::LoadShared(slot) == 0) continue;
      const uint64_t value = __sync_lock_test_and_set(&slot, 0);
      visit(static_cast<TenantId>(value >> 32), static_cast<uint32_t>(value));
    }
  }

  // Empties `other`, whose worker has ended, into this tally.
  void InheritRefusals(RefusalTally& other) {
    other.TakeRefusals([this](TenantId tenant, uint32_t count) { TryCountRefusal(tenant, count); });
  }

 private:
  uint64_t has_refusals_;
  std::array<uint64_t, 4096>
      slots_;  // 0, or a tenant in the high half and a count in the low half.
};

// Indexed by worker.
struct AdmissionEntry {
  RefusalTally refusals;  // First, so that the next process finds it whatever follows.
  AdmissionCredits credits;
};

}  // namespace shardnat::fastpath
