#include "nat/vm_index.h"

#include <bit>
#include <utility>

namespace shardnat::nat {
namespace {

constexpr uint32_t kPortsPerList = 64;
constexpr int kMaxStepsPerCall = 512;

}  // namespace

VmIndex::VmIndex(const SessionStore& store, Arena& arena)
    : store_(store),
      heads_(arena.AllocateArray<SessionId>(
          std::bit_ceil(store.GetPortSpace().GetPortCount() / kPortsPerList))),
      links_(arena.AllocateArray<Links>(store.GetPortSpace().GetPortCount() + 1)) {}

void VmIndex::InsertSession(const Session& session) {
  const SessionId id = store_.GetId(session);
  const SessionId next_id = std::exchange(GetHead(session.vm), id);
  links_[id] = {.previous_id = 0, .next_id = next_id};
  links_[next_id].previous_id = id;
  ++session_counts_[session.vm];
}

void VmIndex::EraseSession(const Session& session) {
  const SessionId id = store_.GetId(session);
  const auto [previous_id, next_id] = links_[id];
  (previous_id == 0 ? GetHead(session.vm) : links_[previous_id].next_id) = next_id;
  links_[next_id].previous_id = previous_id;
  if (next_scanned_id_ == id) next_scanned_id_ = next_id;
  const auto count = session_counts_.find(session.vm);
  if (--count->second == 0) session_counts_.erase(count);
}

uint32_t VmIndex::CountSessions(VmId vm) const {
  const auto count = session_counts_.find(vm);
  return count == session_counts_.end() ? 0 : count->second;
}

std::vector<VmId> VmIndex::ListVms() const {
  std::vector<VmId> vms;
  vms.reserve(session_counts_.size());
  for (const auto& [vm, count] : session_counts_) vms.push_back(vm);
  return vms;
}

bool VmIndex::ContinueScans(absl::FunctionRef<void(SessionId)> visit) {
  for (int count = 0; count < kMaxStepsPerCall; ++count) {
    if (next_scanned_id_ != 0) {
      const SessionId id = std::exchange(next_scanned_id_, links_[next_scanned_id_].next_id);
      if (store_.GetSession(id)->vm == scanned_vm_) visit(id);
    } else if (queued_vms_.empty()) {
      return false;
    } else {
      scanned_vm_ = queued_vms_.front();
      queued_vms_.pop_front();
      next_scanned_id_ = GetHead(scanned_vm_);
    }
  }
  return true;
}

}  // namespace shardnat::nat
