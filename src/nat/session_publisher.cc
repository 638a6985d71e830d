#include "nat/session_publisher.h"

#include <algorithm>
#include <utility>

#include "nat/reachability_checks.h"

namespace shardnat::nat {
namespace {

uint64_t ToUnsignedNanoseconds(Time time) {
  return std::max<int64_t>(0, time.time_since_epoch().count());
}

// Whether any packet of `session` may have to wait for the log, must not be translated, or may be
// the contact that the worker awaits. The worker gets every SYN in any case.
bool NeedsWorker(const Session& session) {
  return !session.CanTranslate() || session.is_expiring ||
         session.idle_state != IdleState::kCurrent || ReachabilityChecks::HasMissedQuery(session) ||
         session.is_number_uncommitted;
}

}  // namespace

std::optional<Time> ToLatestTime(tunnel::CoarseTime time, Time now) {
  if (time == 0) return std::nullopt;
  const uint64_t now_ns = ToUnsignedNanoseconds(now);
  const auto age = static_cast<int32_t>(tunnel::ToCoarseTime(now_ns) - time);
  return Time(
      Duration(((now_ns >> tunnel::kCoarseTimeShift) - age + 1) << tunnel::kCoarseTimeShift));
}

std::optional<Time> ReadLastPacketTime(Time now, const Session& session) {
  const std::optional<Time> time = ToLatestTime(tunnel::LoadShared(session.last_packet_time), now);
  return time ? std::optional(std::min(*time, now)) : std::nullopt;
}

void SessionPublisher::PublishSession(Session& session) {
  if (session.protocol != packet::Protocol::kTcp) UpdateCommitTime(session);
  const bool needs_worker = NeedsWorker(session) || held_ids_.contains(store_.GetId(session));
  SessionPool::SetMode(session,
                       needs_worker ? SessionMode::kPassToWorker : SessionMode::kTranslate);
}

void SessionPublisher::UpdateCommitTime(Session& session) {
  const bool is_committed = session.CanTranslate() && !session.is_number_uncommitted;
  if (session.has_ended) {
    // A revival is another admission.
    tunnel::StoreShared(session.commit_time_ns, kUnknownCommitTime);
  } else if (is_committed && session.commit_time_ns == kUnknownCommitTime) {
    tunnel::StoreShared(session.commit_time_ns, kNewCommit);
    newly_committed_ids_.push_back(store_.GetId(session));
  }
}

void SessionPublisher::RecordCommitTimes(Time now, bool can_translate) {
  const uint64_t now_ns = ToUnsignedNanoseconds(now);
  if (can_translate) table_commit_time_ns_ = std::min(table_commit_time_ns_, now_ns);
  for (const SessionId id : newly_committed_ids_) {
    Session* session = store_.GetSession(id);
    if (session != nullptr && session->commit_time_ns == kNewCommit) {
      tunnel::StoreShared(session->commit_time_ns, now_ns);
    }
  }
  newly_committed_ids_.clear();
}

void SessionPublisher::RestoreCommitTime(Time now, const Session& saved, Session& session) {
  if (saved.commit_time_ns <= ToUnsignedNanoseconds(now)) {
    tunnel::StoreShared(session.commit_time_ns, saved.commit_time_ns);
  }
}

void SessionPublisher::ReleaseAllSessions() {
  flushed_ids_.assign(held_ids_.begin(), held_ids_.end());
  OpenFlushedSessions();
}

void SessionPublisher::OpenFlushedSessions() {
  for (const SessionId id : flushed_ids_) {
    held_ids_.erase(id);
    if (Session* session = store_.GetSession(id)) PublishSession(*session);
  }
  flushed_ids_.clear();
  std::swap(flushed_ids_, released_ids_);
}

}  // namespace shardnat::nat
