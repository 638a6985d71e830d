#include "nat/session_store.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

// An entry is aligned to half a cache line, and so lies in exactly two.
void PrefetchEntry(const Session& entry) { PrefetchForWrite(&entry, sizeof(entry)); }

}  // namespace

SessionStore::~SessionStore() {
  ReleaseCapacity();
  while (!EraseSomeSessions()) continue;
  pool_.FreeTableId(table_id_);
}

uint32_t SessionStore::CountSessions(VmId vm) const {
  const std::optional<uint32_t> index = pool_.vms().FindIndex(vm);
  return index ? GetVmCount(*index) : 0;
}

std::vector<VmId> SessionStore::ListVms() const {
  const VmRegistry& registry = pool_.vms();
  std::vector<VmId> vms;
  for (uint32_t offset = 0; offset < vm_counts_.size(); ++offset) {
    if (vm_counts_[offset] > 0) vms.push_back(registry.GetVm(registry.first_index() + offset));
  }
  return vms;
}

std::optional<uint32_t> SessionStore::AddVmSession(VmId vm) {
  VmRegistry& registry = pool_.vms();
  std::optional<uint32_t> index = registry.FindIndex(vm);
  if (!index || GetVmCount(*index) == 0) index = registry.AddReference(vm);
  if (!index) return std::nullopt;
  const uint32_t offset = *index - registry.first_index();
  if (offset >= vm_counts_.size()) vm_counts_.resize(offset + 1);
  ++vm_counts_[offset];
  return index;
}

void SessionStore::RemoveVmSession(uint32_t vm_index) {
  VmRegistry& registry = pool_.vms();
  if (--vm_counts_[vm_index - registry.first_index()] == 0) registry.RemoveReference(vm_index);
}

void SessionStore::PrefetchFlowSession(const packet::FlowKey& flow) const {
  pool_.FindEntry(pool_.GetFlowKey(table_id_, flow), [this](const Session& session) {
    PrefetchEntry(session);
    pool_.PrefetchId(session);
    return false;
  });
}

void SessionStore::PrefetchSession(SessionId id) const {
  if (id / kSessionsPerPage >= pages_.size()) return;
  const Session* entries = pages_[id / kSessionsPerPage].entries;
  if (entries == nullptr) return;
  PrefetchEntry(entries[id % kSessionsPerPage]);
  pool_.PrefetchId(*entries);
}

SessionId SessionStore::ChooseId() {
  // A sixteenth of the cycle is free, which bounds the mean length of the search.
  const SessionId cycle_end =
      std::min(session_count_ + session_count_ / 16 + kSessionsPerPage, kSessionIdLimit);
  while (true) {
    if (next_id_ >= cycle_end) next_id_ = 1;
    const size_t page_index = next_id_ / kSessionsPerPage;
    const uint64_t used_mask = page_index < pages_.size() ? pages_[page_index].used_mask : 0;
    const int used_count = std::countr_one(used_mask >> next_id_ % kSessionsPerPage);
    if (used_count == 0) break;
    next_id_ += used_count;
  }
  PrefetchSession(next_id_ + 1);
  return next_id_++;
}

Session* SessionStore::InsertSession(SessionId id, Session session) {
  SHARDNAT_CHECK(id != 0 && id < kSessionIdLimit && GetSession(id) == nullptr);
  const std::optional<uint32_t> vm_index = AddVmSession(session.vm);
  if (!vm_index) return nullptr;
  session.table = table_id_;
  session.vm_index = *vm_index;
  if (id / kSessionsPerPage >= pages_.size()) pages_.resize(id / kSessionsPerPage + 1);
  if (!TryFillEntry(pages_[id / kSessionsPerPage], id, session)) {
    RemoveVmSession(*vm_index);
    return nullptr;
  }
  storage_.header().session_count.Store(++session_count_);
  pool_.AdjustCharge(UpdateCharge());
  id_limit_ = std::max(id_limit_, id + 1);
  udp_address_index_.InsertSession(session);
  return GetSession(id);
}

bool SessionStore::TryFillEntry(Page& page, SessionId id, const Session& session) {
  if (page.entries == nullptr) page.entries = pool_.TakePage(id - id % kSessionsPerPage);
  if (page.entries == nullptr) return false;
  const bool is_filled = pool_.TryFillEntry(page.entries[id % kSessionsPerPage], session);
  if (is_filled) page.used_mask |= GetMask(id);
  FreePageIfEmpty(page);
  return is_filled;
}

void SessionStore::EraseSession(Session& session) {
  SHARDNAT_CHECK(session.table == table_id_);
  const SessionId id = GetId(session);
  const uint32_t vm_index = session.vm_index;
  udp_address_index_.EraseSession(session);
  pool_.ClearEntry(session);
  // After the entry, because the fast path relies on its version for the VM's too.
  RemoveVmSession(vm_index);
  Page& page = pages_[id / kSessionsPerPage];
  page.used_mask &= ~GetMask(id);
  FreePageIfEmpty(page);
  storage_.header().session_count.Store(--session_count_);
  pool_.AdjustCharge(UpdateCharge());
}

void SessionStore::FreePageIfEmpty(Page& page) {
  if (page.used_mask == 0) pool_.FreePage(std::exchange(page.entries, nullptr));
}

void SessionStore::ReserveCapacity(uint32_t session_count) {
  reserved_count_ = session_count;
  pool_.AdjustChargeOfTable(UpdateCharge());
}

void SessionStore::ReleaseCapacity() {
  is_charged_ = false;
  pool_.AdjustChargeOfTable(UpdateCharge());
}

int64_t SessionStore::UpdateCharge() {
  const uint32_t charge = is_charged_ ? std::max(session_count_, reserved_count_) : 0;
  return int64_t{charge} - std::exchange(charge_, charge);
}

bool SessionStore::EraseSomeSessions() {
  constexpr int kMaxPageCount = 8;
  for (int count = 0; count < kMaxPageCount && session_count_ > 0; ++count) {
    while (pages_.back().used_mask == 0) pages_.pop_back();
    id_limit_ = std::min<SessionId>(id_limit_, pages_.size() * kSessionsPerPage);
    const std::span<Session> entries(pages_.back().entries, kSessionsPerPage);
    for (const Session& session : entries) {
      PrefetchFlow(session.GetFlow());
      PrefetchEndpoint(session.GetPublicEndpoint());
    }
    for (Session& session : entries) {
      if (session.table != 0) EraseSession(session);
    }
  }
  return session_count_ == 0;
}

}  // namespace shardnat::nat
