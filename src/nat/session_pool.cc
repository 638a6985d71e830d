#include "nat/session_pool.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

constexpr uint32_t kReserveDivisor = 16;
// Above the capacity, shares are smaller by this factor, so the tenants that fill it get no more.
constexpr int64_t kExcessShareDivisor = 8;

std::span<Session> GetWorkerEntries(const SessionMemory& memory, uint32_t worker_index) {
  const size_t count = memory.entries.size() / memory.index.worker_count;
  SHARDNAT_CHECK(count % kSessionsPerPage == 0 &&
                 memory.entries.size() <= IndexKey::kMaxEntryIndex);
  return memory.entries.subspan(worker_index * count, count);
}

}  // namespace

SessionPool::SessionPool(SessionMemory memory, BlockMemory blocks, uint32_t worker_index,
                         VmRegistry& vms)
    : memory_(std::move(memory)),
      entries_(GetWorkerEntries(memory_, worker_index)),
      blocks_(std::move(blocks)),
      worker_index_(worker_index),
      vms_(vms) {}

TableId SessionPool::TakeTableId() {
  const uint32_t max_number = (UINT16_MAX - worker_index_) / memory_.index.worker_count;
  SHARDNAT_CHECK(table_ids_.size() < max_number);
  while (true) {
    last_table_number_ = last_table_number_ % max_number + 1;
    const TableId table = last_table_number_ * memory_.index.worker_count + worker_index_;
    if (table_ids_.insert(table).second) return table;
  }
}

Session* SessionPool::TakePage(SessionId first_id) {
  if (free_pages_.empty()) {
    const size_t offset = first_ids_.size() * kSessionsPerPage;
    if (offset == entries_.size() || !memory_.provide_entry(GetEntryIndex(entries_[offset]))) {
      return nullptr;
    }
    first_ids_.push_back(first_id);
    blocks_.header().session_entry_count.Store(offset + kSessionsPerPage);
    return &entries_[offset];
  }
  Session* page = free_pages_.back();
  free_pages_.pop_back();
  first_ids_[(page - entries_.data()) / kSessionsPerPage] = first_id;
  return page;
}

void SessionPool::ChangeEntry(Session& entry, auto change) {
  CheckedWord& changing_entry = blocks_.header().changing_entry;
  changing_entry.Store(&entry - entries_.data() + 1);
  tunnel::PreventReordering();
  change();
  entry.checksum = entry.table == 0 ? 0 : ComputeChecksum(entry);
  changing_entry.Store(0);
}

void SessionPool::WriteEntry(Session& entry, Session value) {
  ChangeEntry(entry, [&] {
    value.version = entry.version + 1;
    tunnel::StoreShared(entry.version, value.version);
    tunnel::PreventReordering();
    entry = value;
    tunnel::StoreShared(entry.version, value.version + 1);
  });
}

bool SessionPool::TryFillEntry(Session& entry, Session session) {
  SHARDNAT_CHECK(entry.table == 0 && session.table != 0 && packet::IsSupported(session.protocol));
  session.is_blocked = is_blocked_(session.remote_address);

  SetMode(session, session.requested_mode);
  WriteEntry(entry, session);
  const IndexKey endpoint_key = GetEndpointKey(session.table, session.GetPublicEndpoint());
  if (TryAddKey(endpoint_key, GetEntryIndex(entry))) {
    if (TryAddKey(GetFlowKey(session.table, session.GetFlow()), GetEntryIndex(entry))) {
      shares_.AddSession(session.tenant);
      return true;
    }
    RemoveKey(endpoint_key, GetEntryIndex(entry));
  }
  WriteEntry(entry, {});
  return false;
}

void SessionPool::ClearEntry(Session& entry) {
  SHARDNAT_CHECK(entry.table != 0);
  shares_.RemoveSession(entry.tenant);
  RemoveKey(GetFlowKey(entry.table, entry.GetFlow()), GetEntryIndex(entry));
  RemoveKey(GetEndpointKey(entry.table, entry.GetPublicEndpoint()), GetEntryIndex(entry));
  WriteEntry(entry, {});
}

bool SessionPool::TryAddKey(const IndexKey& key, uint32_t entry_index) {
  for (uint32_t probe = 0; probe < IndexKey::kMaxProbeCount; ++probe) {
    auto& slots = memory_.buckets[key.GetBucketIndex(probe)].slots;
    if (auto* slot = std::ranges::find(slots, 0U); slot != slots.end()) {
      AdjustOverflowCounts(key, probe, 1);
      tunnel::StoreShared(*slot, key.MakeSlot(entry_index));
      return true;
    }
  }
  return false;
}

void SessionPool::RemoveKey(const IndexKey& key, uint32_t entry_index) {
  for (uint32_t probe = 0;; ++probe) {
    SHARDNAT_CHECK(probe < IndexKey::kMaxProbeCount);
    auto& slots = memory_.buckets[key.GetBucketIndex(probe)].slots;
    if (auto* slot = std::ranges::find(slots, key.MakeSlot(entry_index)); slot != slots.end()) {
      tunnel::StoreShared(*slot, 0);
      return AdjustOverflowCounts(key, probe, -1);
    }
  }
}

void SessionPool::AdjustOverflowCounts(const IndexKey& key, uint32_t probe_count, int change) {
  for (uint32_t probe = 0; probe < probe_count; ++probe) {
    uint32_t& count = memory_.buckets[key.GetBucketIndex(probe)].overflow_count;
    tunnel::StoreShared(count, count + change);
  }
}

void SessionPool::SetConnectionNumber(Session& session, tunnel::ConnectionNumber number) {
  if (session.connection_number == number) return;
  // The fast path reads the number before the mode.
  SetMode(session, SessionMode::kPassToWorker);
  ChangeEntry(session, [&] {
    // In this order, a rising number is never below the old one.
    tunnel::StoreShared(session.connection_number.move_counter, number.move_counter);
    tunnel::StoreShared(session.connection_number.counter_high, number.counter_high);
    tunnel::StoreShared(session.connection_number.counter_low, number.counter_low);
  });
}

void SessionPool::SetEnded(Session& session, bool has_ended) {
  ChangeEntry(session, [&] { session.has_ended = has_ended; });
}

void SessionPool::SetDestinationFilter(std::function<bool(Ipv4Address)> is_blocked) {
  is_blocked_ = std::move(is_blocked);
  for (Session& session : entries_.first(first_ids_.size() * kSessionsPerPage)) {
    if (session.table == 0 || session.is_blocked == is_blocked_(session.remote_address)) continue;
    session.is_blocked = !session.is_blocked;
    SetMode(session, session.requested_mode);
  }
}

void SessionPool::AdjustCharge(int64_t session_count) {
  charge_ += session_count;
  // It leaves at most the size of the reserve as room.
  excess_charge_ =
      std::max<int64_t>(0, std::min(excess_charge_, 2 * GetReserve() - GetFreeCapacity()));
}

void SessionPool::AdjustChargeOfTable(int64_t session_count) {
  excess_charge_ += session_count;
  AdjustCharge(session_count);
}

std::vector<TenantId> SessionPool::ListTenantsOverShare() const {
  const int64_t room = CountAdmissibleSessions();
  const int64_t room_within_capacity = std::min(room, GetFreeCapacity() - GetReserve());
  return shares_.ListTenantsOverShare(std::max(room_within_capacity, room / kExcessShareDivisor));
}

int64_t SessionPool::GetReserve() const { return memory_.capacity_per_worker / kReserveDivisor; }

int64_t SessionPool::CountAdmissibleSessions() const {
  const int64_t page_count = std::ssize(entries_) / kSessionsPerPage;
  const int64_t free_page_count = page_count - std::ssize(first_ids_) + std::ssize(free_pages_);
  return std::min(std::min(GetFreeCapacity() + excess_charge_, GetSnapshotRoom()) - GetReserve(),
                  (free_page_count - page_count / kReserveDivisor) * kSessionsPerPage);
}

}  // namespace shardnat::nat
