#include "nat/session_logger.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

// The allocator counts withheld ports as free, so later draws move on to the other addresses.
constexpr int kPreferredAddressDrawCount = 16;
constexpr int kMaxPortDrawCount = 32;

PrefetchBatch<SessionId> ListCommittedIds(
    const std::deque<SessionLogger::UncommittedChange>& changes, uint64_t commit_index) {
  PrefetchBatch<SessionId> ids;
  for (const SessionLogger::UncommittedChange& change : changes) {
    if (change.log_index > commit_index) break;
    ids.push_back(change.id);
  }
  return ids;
}

}  // namespace

SessionLogger::SessionLogger(SessionTable& table, SessionDelegate& delegate, Random random)
    : table_(table),
      delegate_(delegate),
      random_(std::move(random)),
      checkpoints_(Duration(random_.DrawBelow(kCheckpointBatchInterval.count()))) {}

void SessionLogger::StartOwning(Time now) {
  commit_index_ = 0;
  checkpoints_.StartNewLog();
  std::ranges::copy(std::exchange(uncommitted_deletes_, {}),
                    std::back_inserter(uncommitted_creates_));
  for (const UncommittedChange& change : std::exchange(uncommitted_creates_, {})) {
    const Session* session = table_.GetSession(change.id);
    if (session != nullptr && session->status == SessionStatus::kUnconfirmed) {
      uncommitted_creates_.push_back({LogRecord(table_.DescribeSession(now, *session)), change.id});
    }
  }
}

void SessionLogger::StopOwning() {
  SHARDNAT_CHECK(table_.IsOwned());
  uncommitted_numbers_.clear();
  table_.flow_reporter().ResetPositions();
  // The next owner gets this with the first activity report, and so expires no session too early.
  if (const std::optional<Time> time = checkpoints_.GetLastUnloggedChangeTime()) {
    table_.lifetimes().RecordUnseenPackets(*time);
  }
  // A session that a packet has confirmed still has its repeated Create in the queue.
  std::erase_if(uncommitted_creates_, [&](const UncommittedChange& change) {
    const SessionStatus status = table_.GetSession(change.id)->status;
    return status == SessionStatus::kLive || status == SessionStatus::kDeleting;
  });
  for (const auto* changes : {&uncommitted_creates_, &uncommitted_deletes_}) {
    for (const UncommittedChange& change : *changes) {
      Session& session = *table_.GetSession(change.id);
      session.status = SessionStatus::kUnconfirmed;
      table_.UpdateTimer(session);
    }
  }
}

SessionLogger::CreateResult SessionLogger::Create(Time now, const packet::FlowKey& flow, VmId vm,
                                                  tunnel::ConnectionNumber connection_number,
                                                  SliceId referrer,
                                                  absl::FunctionRef<bool(Endpoint)> is_withheld) {
  SHARDNAT_CHECK(table_.IsOwned() && table_.FindByFlow(flow) == nullptr);
  for (int count = 0; count < kMaxPortDrawCount; ++count) {
    const PortAllocator::Choice choice = table_.ports().ChoosePort(
        flow, vm, random_,
        /*address_offset=*/std::max(0, count + 1 - kPreferredAddressDrawCount),
        /*may_reuse_port=*/count == 0);
    if (choice.refusal != PortRefusal::kNone) return {.refusal = choice.refusal};
    const Endpoint public_endpoint = table_.GetPortSpace().ToEndpoint(choice.port);
    table_.PrefetchEndpoint(public_endpoint);  // It is not always the one that was prefetched.
    table_.ports().DrawNextCandidate(choice.port, random_);
    if (is_withheld(public_endpoint)) continue;
    const CreateRecord record{{table_.ChooseId(), public_endpoint, flow, vm, referrer},
                              connection_number};
    Session* session = table_.AddSession(now, record, SessionStatus::kPending);
    if (session == nullptr) break;
    if (table_.IsOnlySessionOfVm(*session)) delegate_.HandleFirstSession(vm);
    uncommitted_creates_.push_back({LogRecord(record), record.binding.id});
    return {session};
  }
  return {.refusal = PortRefusal::kExhausted};
}

PortRefusal SessionLogger::CheckCreate(const packet::FlowKey& flow, VmId vm) const {
  Random probe_random(table_.HashFlow(flow));
  return table_.ports().ChoosePort(flow, vm, probe_random).refusal;
}

void SessionLogger::Delete(Time now, Session& session, EndReason reason) {
  SHARDNAT_CHECK(table_.IsOwned() && session.status == SessionStatus::kLive);
  if (!session.has_ended) table_.SetEndReason(session, reason);
  session.status = SessionStatus::kDeleting;
  table_.PublishSession(session);
  SessionTimers::CancelTimer(session);
  checkpoints_.RemoveSession(table_.GetId(session));
  const DeleteRecord record{table_.GetId(session), session.GetPublicEndpoint(), session.tenant,
                            session.GetRemoteEndpoint(), table_.GetEndReason(session)};
  const std::optional<EndStamp> stamp = table_.flow_reporter().MakeEndStamp(now, session);
  uncommitted_deletes_.push_back({LogRecord(record, stamp), table_.GetId(session), stamp});
}

uint64_t SessionLogger::EndSession(Time now, Session& session, EndReason reason) {
  SHARDNAT_CHECK(table_.IsOwned() && session.status == SessionStatus::kLive);
  if (table_.lifetimes().GetPortReleaseTick(session) <= table_.clock().ToTick(now)) {
    Delete(now, session, reason);
    return uncommitted_deletes_.back().log_index;
  }
  const bool had_ended = session.has_ended;
  if (!had_ended) table_.SetEndReason(session, reason);
  MarkEnded(now, session);
  if (had_ended) return 0;
  const std::optional<EndStamp> stamp = table_.flow_reporter().MakeEndStamp(now, session);
  session.is_end_logged = stamp.has_value();
  checkpoints_.RemoveSession(table_.GetId(session));
  const uint64_t log_index = LogRecord(DescribeUpdate(now, session), stamp);
  if (stamp) table_.ReportEnd(now, session, *stamp, log_index);
  return log_index;
}

void SessionLogger::MarkEnded(Time now, Session& session) {
  if (!session.has_ended) {
    session.last_packet_tick = std::max(session.last_packet_tick, table_.clock().ToTick(now));
    table_.SetEnded(session, true);
    table_.PublishSession(session);
    delegate_.HandleCountChange(session.tenant);
  }
  table_.UpdateTimer(session);
}

void SessionLogger::ReviveSession(Time now, Session& session,
                                  tunnel::ConnectionNumber connection_number) {
  SHARDNAT_CHECK(session.has_ended);
  const Tick tick = table_.clock().ToTick(now);
  const bool was_end_logged = session.is_end_logged;
  table_.SetIdleState(session, IdleState::kCurrent);
  table_.SetEnded(session, false);
  session.last_packet_tick = std::max(tick, table_.lifetimes().GetLastPacketTick(session));
  session.is_expiring = false;
  ReachabilityChecks::RecordContact(tick, session);
  table_.UpdateTimer(session);
  if (was_end_logged) table_.lifetimes().RecordRevival(now, session);
  RaiseConnectionNumber(now, session, connection_number);
  if (!was_end_logged) return;
  table_.flow_reporter().ReportRevival(now, session, /*is_owner=*/true,
                                       uncommitted_numbers_.back().log_index);
}

void SessionLogger::RaiseConnectionNumber(Time now, Session& session,
                                          tunnel::ConnectionNumber connection_number) {
  SHARDNAT_CHECK(table_.IsOwned() && session.CanTranslate());
  table_.pool().SetConnectionNumber(session,
                                    std::max(session.connection_number, connection_number));
  session.is_number_uncommitted = true;
  table_.PublishSession(session);
  if (delegate_.HasPartialFollower()) LogRecord(table_.DescribeSession(now, session));
  uncommitted_numbers_.push_back(
      {LogUpdate(now, session), table_.GetId(session), session.connection_number});
}

void SessionLogger::RepeatUncommittedSessions(Time now) {
  const auto repeat_session = [&](SessionId id) {
    const Session& session = *table_.GetSession(id);
    if (session.status != SessionStatus::kDeleting) LogRecord(table_.DescribeSession(now, session));
  };
  for (const UncommittedChange& change : uncommitted_creates_) repeat_session(change.id);
  for (const UncommittedNumber& change : uncommitted_numbers_) repeat_session(change.id);
}

void SessionLogger::RevokeUncommittedDeletes(Time now) {
  // The commit of a record that precedes the Delete must not make the session live.
  std::erase_if(uncommitted_creates_, [&](const UncommittedChange& change) {
    return table_.GetSession(change.id)->status == SessionStatus::kDeleting;
  });
  for (const UncommittedChange& change : std::exchange(uncommitted_deletes_, {})) {
    Session& session = *table_.GetSession(change.id);
    session.status = SessionStatus::kRestoring;
    MarkEnded(now, session);
    // The session has still ended at the time of its Delete.
    const bool logs_end = change.stamp && !session.is_end_logged;
    if (logs_end) session.is_end_logged = true;
    const SessionRecord record = table_.DescribeSession(now, session);
    const uint64_t log_index = logs_end ? LogRecord(record, change.stamp) : LogRecord(record);
    uncommitted_creates_.push_back({log_index, change.id});
    if (logs_end) table_.ReportEnd(now, session, *change.stamp, log_index);
  }
}

UpdateRecord SessionLogger::DescribeUpdate(Time now, const Session& session) const {
  UpdateRecord record{table_.GetId(session), table_.lifetimes().DescribeProgress(now, session)};
  record.progress.query_count = session.query_count;
  record.progress.end_reason = table_.GetEndReason(session);
  return record;
}

uint64_t SessionLogger::LogUpdate(Time now, const Session& session) {
  checkpoints_.RemoveSession(table_.GetId(session));
  return LogRecord(DescribeUpdate(now, session));
}

bool SessionLogger::LogCheckpoints(Time now) {
  return checkpoints_.LogCheckpoints(now, [&](std::span<const SessionId> ids) {
    std::array<uint8_t, CheckpointSchedule::kMaxIdsPerRecord * kMaxEncodedRecordSize> bytes;
    for (const SessionId id : ids) table_.PrefetchSession(id);
    size_t size = 0;
    for (const SessionId id : ids) {
      // It is null if another owner has deleted the session between two ownerships.
      if (const Session* session = table_.GetSession(id)) {
        size += EncodeRecord(DescribeUpdate(now, *session), MutableBytes(bytes).subspan(size));
      }
    }
    return size == 0 ? 0 : delegate_.AppendRecord({bytes.data(), size});
  });
}

Time SessionLogger::Poll(Time now) {
  if (checkpoints_.GetDeadline() <= now) LogCheckpoints(now);
  return std::max(checkpoints_.GetDeadline(), now);
}

void SessionLogger::HandleCommit(Time now, uint64_t commit_index) {
  SHARDNAT_CHECK(table_.IsOwned());
  commit_index_ = commit_index;
  checkpoints_.HandleCommit(commit_index);
  CommitNumbers(now, commit_index);
  CommitCreates(now, commit_index);
  table_.flow_reporter().HandleCommit(commit_index);
  CommitDeletes(now, commit_index);
}

void SessionLogger::CommitNumbers(Time now, uint64_t commit_index) {
  while (!uncommitted_numbers_.empty() && uncommitted_numbers_.front().log_index <= commit_index) {
    const UncommittedNumber change = uncommitted_numbers_.front();
    uncommitted_numbers_.pop_front();
    Session& session = *table_.GetSession(change.id);  // Its Delete would follow in the log.
    if (session.connection_number != change.connection_number) continue;
    session.is_number_uncommitted = false;
    table_.PublishSession(session);
    if (session.status != SessionStatus::kDeleting) LogUpdate(now, session);
  }
}

void SessionLogger::CommitCreates(Time now, uint64_t commit_index) {
  const PrefetchBatch<SessionId> ids = ListCommittedIds(uncommitted_creates_, commit_index);
  for (const SessionId id : ids) table_.PrefetchSession(id);
  for (const SessionId id : ids)
    table_.pool().vms().PrefetchCounters(table_.GetSession(id)->vm_index);
  for (const SessionId id : ids) {
    uncommitted_creates_.pop_front();
    CommitCreate(now, *table_.GetSession(id));
  }
}

void SessionLogger::CommitCreate(Time now, Session& session) {
  if (session.status == SessionStatus::kDeleting) return;
  const bool is_new = session.status == SessionStatus::kPending;
  if (session.status == SessionStatus::kUnconfirmed)
    table_.flow_reporter().ExportCreation(now, session);
  session.status = SessionStatus::kLive;
  table_.PublishSession(session);
  table_.ReportFlowEvent(now, is_new ? FlowEvent::Kind::kCreated : FlowEvent::Kind::kActive,
                         session);
  delegate_.HandleSessionConfirmed(now, session, is_new);
}

void SessionLogger::CommitDeletes(Time now, uint64_t commit_index) {
  const PrefetchBatch<SessionId> ids = ListCommittedIds(uncommitted_deletes_, commit_index);
  table_.PrefetchRemovals(ids);
  for (const SessionId id : ids) {
    const std::optional<EndStamp> stamp = uncommitted_deletes_.front().stamp;
    uncommitted_deletes_.pop_front();
    table_.RemoveSession(now, *table_.GetSession(id), stamp);
  }
}

}  // namespace shardnat::nat
