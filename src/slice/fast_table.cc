#include "slice/fast_table.h"

namespace shardnat::slice {
namespace {

using fastpath::SessionMode;

// Whether any packet of `session` may have to wait for the log, or must not be translated. The
// worker gets every SYN in any case.
bool NeedsWorker(const nat::Session& session) {
  return !session.CanTranslate() || session.is_expiring ||
         session.idle_state != nat::IdleState::kCurrent ||
         (session.is_number_uncommitted && session.protocol != packet::Protocol::kTcp);
}

}  // namespace

FastTable::FastTable(SliceId slice, fastpath::SliceWriter& slice_writer,
                     fastpath::SessionWriter& session_writer)
    : slice_(slice),
      slice_writer_(slice_writer),
      session_writer_(session_writer),
      generation_(slice_writer.CreateGeneration()) {}

FastTable::~FastTable() {
  while (!RemoveSomeSessions()) {
  }
}

bool FastTable::RemoveSomeSessions() {
  constexpr int kStepSize = 512;
  constexpr nat::SessionId kPrefetchDistance = 8;
  for (int count = 0; count < kStepSize && !indexes_.empty(); ++count) {
    // An id that has wrapped around is not installed.
    const nat::SessionId next_id = indexes_.size() - kPrefetchDistance;
    PrefetchSession(next_id - kPrefetchDistance);
    if (IsInstalled(next_id)) session_writer_.PrefetchBucketsOf(indexes_[next_id]);
    RemoveSession(indexes_.size() - 1);
    indexes_.pop_back();
  }
  return indexes_.empty();
}

std::optional<nat::SessionId> FastTable::FindNextMissingSession() {
  if (missing_count_ == 0 || !session_writer_.HasFreeEntry()) return std::nullopt;
  for (; scan_id_ < indexes_.size(); ++scan_id_) {
    if (indexes_[scan_id_] == kMissing) return scan_id_++;
  }
  return std::nullopt;
}

std::vector<nat::SessionId> FastTable::TakeFlushedSessions() {
  for (const nat::SessionId id : flushed_ids_) held_ids_.erase(id);
  return std::exchange(flushed_ids_, std::exchange(released_ids_, {}));
}

void FastTable::RecordCommitTimes(Time now, bool can_translate) {
  const auto record_time = [&](nat::SessionId id) {
    if (commit_times_ns_[id] != kNewCommit) return;  // The session has ended.
    commit_times_ns_[id] = fastpath::ToNanoseconds(now);
    if (IsInstalled(id)) session_writer_.SetCommitTime(indexes_[id], commit_times_ns_[id]);
  };
  if (is_snapshot_committed_) {
    for (const nat::SessionId id : newly_committed_ids_) record_time(id);
  } else if (can_translate) {
    for (nat::SessionId id = 0; id < commit_times_ns_.size(); ++id) record_time(id);
    is_snapshot_committed_ = true;
  }
  newly_committed_ids_.clear();
}

void FastTable::UpdateSession(nat::SessionId id, const nat::Session& session, bool is_vm_silent) {
  if (!IsInstalled(id)) InstallSession(id, session);
  if (session.protocol != packet::Protocol::kTcp) UpdateCommitTime(id, session);
  if (!IsInstalled(id)) return;
  if (!session.is_number_uncommitted) {
    session_writer_.SetConnectionNumber(indexes_[id], session.connection_number);
  }
  const bool needs_worker = is_vm_silent || NeedsWorker(session) || held_ids_.contains(id);
  session_writer_.SetMode(indexes_[id],
                          needs_worker ? SessionMode::kPassToWorker : SessionMode::kTranslate);
}

void FastTable::InstallSession(nat::SessionId id, const nat::Session& session) {
  if (id >= indexes_.size()) indexes_.resize(id + 1, kUnused);
  missing_count_ -= indexes_[id] == kMissing;
  const fastpath::Binding binding{.tenant = session.tenant,
                                  .inside_address = session.inside_address,
                                  .remote_address = session.remote_address,
                                  .public_address = session.public_address,
                                  .inside_port = session.inside_port,
                                  .remote_port = session.remote_port,
                                  .public_port = session.public_port,
                                  .slice = slice_,
                                  .generation = generation_,
                                  .protocol = session.protocol};
  indexes_[id] = session_writer_.AddSession(binding, session.vm, SessionMode::kPassToWorker)
                     .value_or(kMissing);
  if (indexes_[id] != kMissing) return;
  ++missing_count_;
  slice_writer_.SetComplete(false);
}

void FastTable::UpdateCommitTime(nat::SessionId id, const nat::Session& session) {
  if (id >= commit_times_ns_.size()) commit_times_ns_.resize(id + 1, fastpath::kUnknownCommitTime);
  const bool is_committed = session.CanTranslate() && !session.is_number_uncommitted;
  if (session.has_ended) {
    commit_times_ns_[id] = fastpath::kUnknownCommitTime;  // A revival is another admission.
  } else if (is_committed && commit_times_ns_[id] == fastpath::kUnknownCommitTime) {
    commit_times_ns_[id] = kNewCommit;
    newly_committed_ids_.push_back(id);
  }
  if (IsInstalled(id)) session_writer_.SetCommitTime(indexes_[id], commit_times_ns_[id]);
}

void FastTable::RemoveSession(nat::SessionId id) {
  if (id < commit_times_ns_.size()) commit_times_ns_[id] = fastpath::kUnknownCommitTime;
  if (IsInstalled(id)) session_writer_.RemoveSession(indexes_[id]);
  if (id < indexes_.size()) missing_count_ -= std::exchange(indexes_[id], kUnused) == kMissing;
}

void FastTable::PrefetchSession(nat::SessionId id) const {
  if (IsInstalled(id)) session_writer_.PrefetchSession(indexes_[id]);
}

void FastTable::PrefetchBinding(const packet::FlowKey& flow, Endpoint public_endpoint) const {
  session_writer_.PrefetchBuckets(flow, public_endpoint);
}

std::optional<Time> FastTable::ReadLastPacketTime(Time now, nat::SessionId id) const {
  if (!IsInstalled(id)) return std::nullopt;
  const std::optional<Time> time = session_writer_.GetLastPacketTime(indexes_[id], now);
  return time ? std::optional(std::min(*time, now)) : std::nullopt;
}

}  // namespace shardnat::slice
