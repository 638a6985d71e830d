#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/prefetch.h"
#include "nat/saved_memory.h"
#include "nat/session.h"
#include "nat/session_index.h"
#include "nat/table_shares.h"
#include "nat/vm_registry.h"

namespace shardnat::nat {

// A table takes entries in pages, each for this many consecutive ids.
inline constexpr uint32_t kSessionsPerPage = 64;

// The arrays that all workers of a shard share with its fast path. They start as zero bytes.
struct SessionMemory {
  // A session has two keys, so the buckets are then two thirds full.
  static constexpr uint32_t kMaxSessionsPerBucket = 5;
  // The survivors of a failure take the sessions of one shard, so twice the `capacity` of a worker
  // holds them in any distribution. Near the greatest capacity, the entries end first.
  static uint32_t GetBucketsPerWorker(uint32_t capacity, uint32_t worker_count = 1) {
    const uint32_t session_count = std::min(2 * capacity, IndexKey::kMaxEntryIndex / worker_count);
    return std::max(session_count / kMaxSessionsPerBucket, capacity / 4) + 256;
  }

  std::span<Session> entries;  // An equal share of whole pages for each worker.
  std::span<IndexBucket> buckets;
  IndexSettings index;
  uint32_t capacity_per_worker = 0;
  // Precedes the first use of the page at an index of `entries`. False if no memory is left.
  std::function<bool(uint32_t)> provide_entry = [](uint32_t) { return true; };
};

// One worker's part of the SessionMemory, which all of its tables share. Every change takes effect
// in the fast path at once, except for packets that a CPU is already translating.
class SessionPool {
 public:
  // `vms` must outlive the pool, and the pool every table.
  SessionPool(SessionMemory memory, BlockMemory blocks, uint32_t worker_index, VmRegistry& vms);

  BlockPool& blocks() { return blocks_; }
  VmRegistry& vms() const { return vms_; }

  // An id is reused as late as possible.
  TableId TakeTableId();
  void FreeTableId(TableId table) { table_ids_.erase(table); }

  // Returns kSessionsPerPage unused entries for the ids from `first_id`, or null.
  Session* TakePage(SessionId first_id);
  void FreePage(Session* page) { free_pages_.push_back(page); }
  // `session` must be in a page of this pool, not a copy.
  SessionId GetId(const Session& session) const {
    const size_t offset = &session - entries_.data();
    return first_ids_[offset / kSessionsPerPage] + offset % kSessionsPerPage;
  }

  void PrefetchId(const Session& session) const {
    PrefetchRange(&first_ids_[(&session - entries_.data()) / kSessionsPerPage], 1);
  }
  void PrefetchShare(TenantId tenant) const { shares_.PrefetchTenant(tenant); }

  // Copies `session` to the unused `entry` and indexes it. Returns false, with the entry unused, if
  // the index is full.
  bool TryFillEntry(Session& entry, Session session);
  void ClearEntry(Session& entry);

  IndexKey GetFlowKey(TableId table, const packet::FlowKey& flow) const {
    return IndexKey::ForFlow(memory_.index, table, flow);
  }
  IndexKey GetEndpointKey(TableId table, Endpoint public_endpoint) const {
    return IndexKey::ForPublicEndpoint(memory_.index, table, public_endpoint);
  }
  // Returns the entry with `key` for which `matches(const Session&)` is true, or null.
  template <typename Predicate>
  Session* FindEntry(const IndexKey& key, Predicate matches) const {
    Session* entry = nullptr;
    const bool is_found =
        key.Find([this](uint32_t index) { return &memory_.buckets[index]; },
                 [&](uint32_t index) { return matches(*(entry = &memory_.entries[index])); });
    return is_found ? entry : nullptr;
  }
  void PrefetchBucket(const IndexKey& key) const {
    PrefetchForWrite(&memory_.buckets[key.GetBucketIndex(0)]);
  }

  static void SetMode(Session& session, SessionMode mode) {
    session.requested_mode = mode;
    tunnel::StoreShared(session.mode, session.is_blocked ? SessionMode::kPassToWorker : mode);
  }
  // The fast path then translates no datagram of the session until the next SetMode().
  void SetConnectionNumber(Session& session, tunnel::ConnectionNumber number);
  void SetEnded(Session& session, bool has_ended);
  // Leaves to the worker every present and future session whose remote address `is_blocked`. Visits
  // all sessions. Call it again whenever a result of `is_blocked` has changed.
  void SetDestinationFilter(std::function<bool(Ipv4Address)> is_blocked);

  // The tables charge their sessions to the worker's capacity.
  void AdjustCharge(int64_t session_count);
  // For a whole table that arrives or leaves. A failover that fills the capacity thus leaves some
  // of the room that there was before it.
  void AdjustChargeOfTable(int64_t session_count);
  int64_t GetFreeCapacity() const { return memory_.capacity_per_worker - charge_; }
  // A snapshot protects flows that exist, so it may exceed the capacity while the index is
  // reliable.
  int64_t GetSnapshotRoom() const { return GetMaxSessionCount() - charge_; }
  // Whether to admit flows, and whose not.
  bool HasRoom() const { return CountAdmissibleSessions() > 0 && vms_.HasRoom(); }
  std::vector<TenantId> ListTenantsOverShare() const;

 private:
  uint32_t GetMaxSessionCount() const {
    return memory_.index.buckets_per_worker * SessionMemory::kMaxSessionsPerBucket;
  }
  // For the flows that other shards have admitted.
  int64_t GetReserve() const;
  // Without that reserve. May be negative.
  int64_t CountAdmissibleSessions() const;
  uint32_t GetEntryIndex(const Session& entry) const { return &entry - memory_.entries.data(); }
  // Calls `change()`, during which the entry's checksum may be wrong. See PoolHeader.
  void ChangeEntry(Session& entry, auto change);
  void WriteEntry(Session& entry, Session value);
  bool TryAddKey(const IndexKey& key, uint32_t entry_index);
  void RemoveKey(const IndexKey& key, uint32_t entry_index);
  // Changes the overflow count of the first `probe_count` buckets of `key`.
  void AdjustOverflowCounts(const IndexKey& key, uint32_t probe_count, int change);

  const SessionMemory memory_;
  const std::span<Session> entries_;  // This worker's.
  BlockPool blocks_;
  const uint32_t worker_index_;
  VmRegistry& vms_;
  std::vector<SessionId> first_ids_;  // For each page that has ever been taken.
  std::vector<Session*> free_pages_;
  absl::flat_hash_set<TableId> table_ids_;
  uint32_t last_table_number_ = 0;
  int64_t charge_ = 0;
  int64_t excess_charge_ = 0;  // The part that admission ignores. See AdjustChargeOfTable().
  TableShares shares_{GetMaxSessionCount()};
  std::function<bool(Ipv4Address)> is_blocked_ = [](Ipv4Address) { return false; };
};

}  // namespace shardnat::nat
