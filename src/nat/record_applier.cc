#include "nat/record_applier.h"

#include <algorithm>

#include "base/check.h"
#include "base/status.h"

namespace shardnat::nat {

absl::Status RecordApplier::ApplyRecord(Time now, Bytes bytes, uint64_t position) {
  SHARDNAT_CHECK(!table_.IsOwned());
  apply_position_ = position;
  table_.flow_reporter().SetAppliedPosition(position);
  while (!bytes.empty()) {
    RETURN_IF_ERROR(DecodeRecord(bytes, [&](const auto& entry) { return ApplyEntry(now, entry); }));
  }
  return absl::OkStatus();
}

void RecordApplier::CommitAppliedRecords(uint64_t position) {
  table_.flow_reporter().CommitAppliedRecords(position);
  while (!applied_creates_.empty() && applied_creates_.front().position <= position) {
    Session& session = *table_.GetSession(applied_creates_.front().id);
    session.status = SessionStatus::kLive;
    table_.MirrorSession(session);
    applied_creates_.pop_front();
  }
}

void RecordApplier::AwaitAppliedCommit(Session& session) {
  if (apply_position_ == 0) return;
  session.status = SessionStatus::kPending;
  applied_creates_.push_back({apply_position_, table_.GetId(session)});
}

void RecordApplier::PrefetchRecords(std::span<const Bytes> records) const {
  PrefetchBatch<uint64_t> new_flow_hashes;
  PrefetchBatch<PortIndex> bound_ports, updated_ports, released_ports;
  const auto add_port = [&](PrefetchBatch<PortIndex>& ports, Endpoint endpoint) {
    if (table_.GetPortSpace().Contains(endpoint))
      ports.push_back(table_.GetPortSpace().ToIndex(endpoint));
  };
  const auto add_entry = [&]<typename Entry>(const Entry& entry) {
    if constexpr (requires { entry.binding; }) {
      add_port(bound_ports, entry.binding.public_endpoint);
      new_flow_hashes.push_back(table_.HashFlow(entry.binding.flow));
      table_.mirror().PrefetchBinding(entry.binding.flow, entry.binding.public_endpoint);
    } else if constexpr (requires { entry.public_endpoint; }) {
      add_port(std::is_same_v<Entry, UpdateRecord> ? updated_ports : released_ports,
               entry.public_endpoint);
    }
    return absl::OkStatus();
  };
  for (Bytes bytes : records) {
    while (!bytes.empty() && DecodeRecord(bytes, add_entry).ok()) continue;
  }

  for (const PortIndex port : bound_ports) {
    table_.PrefetchIdByPort(port);
    table_.ports().PrefetchState(port);
  }
  for (const uint64_t hash : new_flow_hashes) table_.PrefetchChain(hash);
  for (const PortIndex port : updated_ports) {
    const SessionId id = table_.GetIdByPort(port);
    table_.PrefetchSession(id);
    table_.mirror().PrefetchSession(id);
  }
  PrefetchBatch<SessionId> removed_ids;
  for (const PortIndex port : released_ports) {
    removed_ids.push_back(table_.GetIdByPort(port));
    table_.ports().PrefetchQuarantine(port);
  }
  table_.PrefetchRemovals(removed_ids);
}

absl::Status RecordApplier::ValidatePublicEndpoint(Endpoint endpoint) const {
  if (table_.GetPortSpace().Contains(endpoint)) return absl::OkStatus();
  return MakeInvalidArgument("session record names {}, which is not a public endpoint of {}",
                             ToString(endpoint), ToString(table_.GetPortSpace().GetPrefix()));
}

absl::StatusOr<Session*> RecordApplier::FindByBinding(const Binding& binding) const {
  RETURN_IF_ERROR(ValidatePublicEndpoint(binding.public_endpoint));
  if (!packet::IsSupported(binding.flow.protocol)) {
    return MakeInvalidArgument("session record has the unsupported protocol {}",
                               ToNumber(binding.flow.protocol));
  }
  Session* session = table_.FindByPublicEndpoint(binding.public_endpoint);
  if (session != table_.FindByFlow(binding.flow) ||
      (session != nullptr && session->vm != binding.vm)) {
    return MakeFailedPrecondition("the binding of {} to {} conflicts with an existing session",
                                  ToString(binding.public_endpoint), ToString(binding.flow));
  }
  return session;
}

absl::Status RecordApplier::ApplyEntry(Time now, const CreateRecord& record) {
  ASSIGN_OR_RETURN(const Session* existing, FindByBinding(record.binding));
  if (existing != nullptr) {
    return MakeFailedPrecondition("the Create of {} repeats an existing session",
                                  ToString(record.binding.public_endpoint));
  }
  Session& session = table_.AddSession(now, record, SessionStatus::kLive);
  AwaitAppliedCommit(session);
  table_.MirrorSession(session);
  table_.ReportFlowEvent(now, FlowEvent::Kind::kCreated, session);
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const SessionRecord& record) {
  // It exists if both the log and the snapshot had it, or if the owner repeats it as unconfirmed.
  ASSIGN_OR_RETURN(Session* const existing, FindByBinding(record.binding));
  Session& session = existing != nullptr
                         ? *existing
                         : table_.AddSession(now, {record.binding}, SessionStatus::kLive);
  if (existing == nullptr || session.status == SessionStatus::kUnconfirmed) {
    session.status = SessionStatus::kLive;
    AwaitAppliedCommit(session);
  }
  table_.lifetimes().ApplyHistory(now, session, record);
  table_.ApplyProgress(now, session, record.progress);
  table_.MirrorSession(session);
  if (existing == nullptr) table_.ReportFlowEvent(now, FlowEvent::Kind::kActive, session);
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const UpdateRecord& record) {
  if (Session* session = table_.FindByPublicEndpoint(record.public_endpoint)) {
    table_.ApplyProgress(now, *session, record.progress);
    table_.timers().reachability().ApplyQueryCount(table_.clock().ToTick(now), *session,
                                                   record.progress.query_count);
    table_.MirrorSession(*session);
  }
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const DeleteRecord& record) {
  RETURN_IF_ERROR(ValidatePublicEndpoint(record.public_endpoint));
  Session* session = table_.FindByPublicEndpoint(record.public_endpoint);
  if (session == nullptr) {
    table_.ports().AddNewestRelease({table_.GetPortSpace().ToIndex(record.public_endpoint),
                                     record.tenant, record.remote, table_.clock().ToTick(now)});
  } else if (session->tenant == record.tenant && session->GetRemoteEndpoint() == record.remote) {
    if (session->status == SessionStatus::kPending) {  // The commit notice is late.
      std::erase_if(applied_creates_,
                    [&](const auto& change) { return change.id == table_.GetId(*session); });
    }
    table_.RemoveSession(now, *session);
  } else {
    return MakeFailedPrecondition("the Delete of {} does not match its session, {}",
                                  ToString(record.public_endpoint), ToString(session->GetFlow()));
  }
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const QuarantineRecord& record) {
  RETURN_IF_ERROR(ValidatePublicEndpoint(record.public_endpoint));
  table_.ports().AddOldestRelease({table_.GetPortSpace().ToIndex(record.public_endpoint),
                                   record.tenant, record.remote,
                                   table_.clock().SubtractAge(now, record.age)});
  // A snapshot has releases whose quarantine has ended, which must not accumulate until a Poll().
  table_.ports().EndDueQuarantines(table_.clock().ToTick(now));
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const FullQuarantineRecord& record) {
  const Duration remaining = std::min(record.remaining_ticks * kTickDuration, kMaxTimeout);
  table_.ports().QuarantineAll(GetDeadlineTick(table_.clock().ToTick(now), remaining));
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time /*now*/, const SnapshotStartRecord& record) {
  const SnapshotStartRecord local = table_.DescribeSnapshotStart();
  if (record.first_port == local.first_port && record.last_port == local.last_port) {
    table_.ReserveFlowIndex(record.session_count);
    return absl::OkStatus();
  }
  return MakeFailedPrecondition("the owner's port range {}-{} differs from this shard's, {}-{}",
                                record.first_port, record.last_port, local.first_port,
                                local.last_port);
}

}  // namespace shardnat::nat
