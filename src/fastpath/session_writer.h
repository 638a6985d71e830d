#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "fastpath/index_pool.h"
#include "fastpath/table_set.h"
#include "fastpath/vm_writer.h"

namespace shardnat::fastpath {

using SessionIndex = uint32_t;

// One worker's sessions in the fast path. Every change takes effect at once, except for packets
// that a CPU is already translating.
class SessionWriter {
 public:
  // `vms` must outlive the writer.
  SessionWriter(const TableSet& tables, uint32_t worker_index, VmWriter& vms);

  // Ignores `binding.vm_index`. Returns nullopt if a table or a bucket of the index is full. The
  // slice's table then is not complete, and the worker gets the session's packets.
  std::optional<SessionIndex> AddSession(const Binding& binding, VmId vm, SessionMode mode);
  void RemoveSession(SessionIndex index);
  void PrefetchSession(SessionIndex index) const;
  void PrefetchBuckets(const packet::FlowKey& flow, Endpoint public_endpoint) const;
  void PrefetchBucketsOf(SessionIndex index) const;
  void SetMode(SessionIndex index, SessionMode mode) {
    sessions_[index].requested_mode = mode;
    PublishMode(sessions_[index]);
  }
  // It starts as kUnknownCommitTime.
  void SetCommitTime(SessionIndex index, uint64_t time_ns) {
    tunnel::StoreShared(sessions_[index].commit_time_ns, time_ns);
  }
  void SetConnectionNumber(SessionIndex index, tunnel::ConnectionNumber number) {
    tunnel::StoreShared(sessions_[index].number_fingerprint, GetFingerprint(number));
  }
  // Leaves to the worker every present and future session whose remote address `is_blocked`. Visits
  // all sessions. Call it again whenever a result of `is_blocked` has changed.
  void SetDestinationFilter(std::function<bool(Ipv4Address)> is_blocked);
  bool HasFreeEntry() const { return indexes_.PeekIndex() || !removed_indexes_.empty(); }
  // Whether to admit flows. The reserve is for those that other shards have already admitted.
  bool HasRoom() const { return indexes_.HasReserve(removed_indexes_.size()) && vms_.HasRoom(); }
  // Whether AddSession() has ever failed.
  bool HasOverflowed() const { return has_overflowed_; }

  // Up to 68 ms after the last packet that the fast path has translated, or nullopt if none.
  std::optional<Time> GetLastPacketTime(SessionIndex index, Time now) const;

 private:
  static void PublishMode(Session& session) {
    tunnel::StoreShared(session.mode,
                        session.is_blocked ? SessionMode::kPassToWorker : session.requested_mode);
  }

  std::optional<SessionIndex> TryAddSession(Binding binding, VmId vm, SessionMode mode);
  // Moves to `indexes_` those of `removed_indexes_` that no CPU has pinned. See PinSession().
  void FreeUnpinnedIndexes();

  TableSet tables_;
  std::span<Session> sessions_;
  IndexPool indexes_;
  std::vector<SessionIndex> removed_indexes_;  // A CPU may still write to their entries.
  VmWriter& vms_;
  std::function<bool(Ipv4Address)> is_blocked_ = [](Ipv4Address) { return false; };
  bool has_overflowed_ = false;
};

}  // namespace shardnat::fastpath
