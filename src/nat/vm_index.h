#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "base/mix_bits.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Finds the sessions of one VM without reading the others. Sessions are in doubly linked lists by a
// hash of their VM's id.
class VmIndex {
 public:
  // `store` must outlive this object.
  VmIndex(const SessionStore& store, Arena& arena);

  void PrefetchLinks(SessionId id) const { PrefetchRange(&links_[id], 1); }
  void InsertSession(const Session& session);
  void EraseSession(const Session& session);

  uint32_t CountSessions(VmId vm) const;
  std::vector<VmId> ListVms() const;  // Those that have a session.

  void QueueScan(VmId vm) { queued_vms_.push_back(vm); }
  // Passes a bounded number of the queued VMs' sessions to `visit`, which must not insert or erase
  // any. Sessions may change between calls. Returns whether more remain.
  bool ContinueScans(absl::FunctionRef<void(SessionId)> visit);

 private:
  struct Links {
    SessionId previous_id;
    SessionId next_id;
  };

  SessionId& GetHead(VmId vm) const { return heads_[MixBits(ToNumber(vm)) & (heads_.size() - 1)]; }

  const SessionStore& store_;
  std::span<SessionId> heads_;
  std::span<Links> links_;  // By session. Element 0 absorbs the writes for the ends of lists.
  // A tree, because the growth of a hash table would stall the worker.
  absl::btree_map<VmId, uint32_t> session_counts_;
  std::deque<VmId> queued_vms_;
  VmId scanned_vm_{};
  SessionId next_scanned_id_ = 0;  // 0 between scans.
};

}  // namespace shardnat::nat
