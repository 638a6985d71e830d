#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "fastpath/copy_rules.h"
#include "fastpath/session_writer.h"
#include "fastpath/slice_writer.h"
#include "nat/session_mirror.h"

namespace shardnat::slice {

// The fast path's copy of one session table. It translates nothing before Activate().
class FastTable final : public nat::SessionMirror {
 public:
  // The references must outlive the table.
  FastTable(SliceId slice, fastpath::SliceWriter& slice_writer,
            fastpath::SessionWriter& session_writer);
  ~FastTable() override;

  fastpath::TableGeneration generation() const { return generation_; }
  // Makes it the slice's table.
  void Activate() { slice_writer_.ActivateTable(generation_, /*is_complete=*/false); }
  // Only for the slice's table. Lets the fast path drop replies that match no session, unless it
  // lacks one or the worker `needs_unmatched_packets`.
  void PublishCompleteness(bool needs_unmatched_packets) {
    slice_writer_.SetComplete(missing_count_ == 0 && !needs_unmatched_packets);
    slice_writer_.SetHasMissingSessions(missing_count_ != 0);
  }
  // A scan yields the sessions that did not fit, which need another UpdateSession(). It pauses,
  // with nullopt, while the fast path has no free entry.
  void RestartMissingSessionScan() { scan_id_ = 0; }
  std::optional<nat::SessionId> FindNextMissingSession();
  // For a table that is no longer the slice's. Returns true once no session remains.
  bool RemoveSomeSessions();

  void UpdateSession(nat::SessionId id, const nat::Session& session, bool is_vm_silent) override;
  void RemoveSession(nat::SessionId id) override;
  void PrefetchSession(nat::SessionId id) const override;
  void PrefetchBinding(const packet::FlowKey& flow, Endpoint public_endpoint) const override;
  std::optional<Time> ReadLastPacketTime(Time now, nat::SessionId id) const override;

  // Since when this replica has known that the UDP or ping session `id` is committed. It is in the
  // future until the first RecordCommitTimes() after that. See
  // fastpath::CanTranslateDatagramCopy().
  uint64_t GetCommitTimeNs(nat::SessionId id) const {
    return id < commit_times_ns_.size() ? commit_times_ns_[id] : fastpath::kUnknownCommitTime;
  }
  // A snapshot includes pending sessions, whose packets its sender may still refuse. So no time is
  // recorded until `can_translate` has been true: the replica is the owner or has a lease.
  void RecordCommitTimes(Time now, bool can_translate);

  // Leaves the session's packets to the worker, so that none overtakes one that waits there. It
  // takes effect at the next UpdateSession().
  void HoldSession(nat::SessionId id) { held_ids_.insert(id); }
  // Call it when the waiting packets are in the worker's output.
  void ReleaseSession(nat::SessionId id) {
    if (held_ids_.contains(id)) released_ids_.push_back(id);
  }
  void ReleaseAllSessions() { flushed_ids_.assign(held_ids_.begin(), held_ids_.end()); }
  // Call it once in each iteration. Ends the holds that were released before the previous call,
  // whose output has been flushed. Returns those sessions, which need another UpdateSession().
  std::vector<nat::SessionId> TakeFlushedSessions();
  bool HasReleasedSessions() const { return !released_ids_.empty() || !flushed_ids_.empty(); }

 private:
  // The values of `indexes_` that are not a fastpath::SessionIndex.
  static constexpr uint32_t kUnused = UINT32_MAX;
  static constexpr uint32_t kMissing = UINT32_MAX - 1;  // The fast path had no room.
  // In `commit_times_ns_`, for a session in `newly_committed_ids_`.
  static constexpr uint64_t kNewCommit = fastpath::kUnknownCommitTime - 1;

  void InstallSession(nat::SessionId id, const nat::Session& session);
  void UpdateCommitTime(nat::SessionId id, const nat::Session& session);
  bool IsInstalled(nat::SessionId id) const {
    return id < indexes_.size() && indexes_[id] < kMissing;
  }

  const SliceId slice_;
  fastpath::SliceWriter& slice_writer_;
  fastpath::SessionWriter& session_writer_;
  const fastpath::TableGeneration generation_;
  std::vector<uint32_t> indexes_;  // By nat::SessionId.
  uint32_t missing_count_ = 0;
  nat::SessionId scan_id_ = 0;
  bool is_snapshot_committed_ = false;
  std::vector<uint64_t> commit_times_ns_;  // By nat::SessionId. Only of UDP and ping sessions.
  std::vector<nat::SessionId> newly_committed_ids_;
  absl::btree_set<nat::SessionId> held_ids_;
  std::vector<nat::SessionId> released_ids_;
  std::vector<nat::SessionId> flushed_ids_;
};

}  // namespace shardnat::slice
