#include "nat/record_applier.h"

#include <algorithm>

#include "base/check.h"
#include "base/status.h"

namespace shardnat::nat {

absl::Status RecordApplier::ApplyRecord(Time now, Bytes bytes, uint64_t position) {
  SHARDNAT_CHECK(!table_.IsOwned());
  apply_position_ = position;
  end_stamp_.reset();
  revival_delays_.clear();
  while (!bytes.empty()) {
    RETURN_IF_ERROR(DecodeRecord(bytes, [&](const auto& entry) { return ApplyEntry(now, entry); }));
  }
  return absl::OkStatus();
}

void RecordApplier::CommitAppliedRecords(uint64_t position) {
  table_.flow_reporter().HandleCommit(position);
  while (!applied_creates_.empty() && applied_creates_.front().position <= position) {
    Session& session = *table_.GetSession(applied_creates_.front().id);
    session.status = SessionStatus::kLive;
    table_.PublishSession(session);
    applied_creates_.pop_front();
  }
}

void RecordApplier::AwaitAppliedCommit(Session& session) {
  if (apply_position_ == 0) return;
  session.status = SessionStatus::kPending;
  applied_creates_.push_back({apply_position_, table_.GetId(session)});
}

void RecordApplier::ReportEndOrRevival(Time now, Session& session, bool was_end_logged) {
  if (end_stamp_) {
    table_.ReportEnd(now, session, *end_stamp_, apply_position_);
  } else if (was_end_logged && !session.has_ended) {
    table_.lifetimes().RecordRevival(now, session);
    table_.flow_reporter().ReportRevival(now, session, /*is_owner=*/false, apply_position_);
  }
}

void RecordApplier::PrefetchRecords(std::span<const Bytes> records) const {
  struct Addition {
    VmId vm;
    TenantId tenant;
    PortIndex port;
  };
  const PortSpace& ports = table_.GetPortSpace();
  PrefetchBatch<Addition> additions;
  PrefetchBatch<SessionId> removed_ids;
  const auto add_entry = [&]<typename Entry>(const Entry& entry) {
    if constexpr (requires { entry.binding; }) {
      const Binding& binding = entry.binding;
      PrefetchBinding(binding);
      if (!ports.Contains(binding.public_endpoint)) return absl::OkStatus();
      additions.push_back(
          {binding.vm, binding.flow.tenant, ports.ToIndex(binding.public_endpoint)});
    } else if constexpr (std::is_same_v<Entry, UpdateRecord>) {
      table_.PrefetchSession(entry.id);
    } else if constexpr (std::is_same_v<Entry, DeleteRecord>) {
      removed_ids.push_back(entry.id);
    }
    return absl::OkStatus();
  };
  PrefetchEach(records, [&](Bytes bytes) {
    while (!bytes.empty() && bytes[0] < kArrayFlag && DecodeRecord(bytes, add_entry).ok()) continue;
  });
  for (const Addition& addition : additions) table_.pool().vms().PrefetchIndex(addition.vm);
  table_.PrefetchRemovals(removed_ids);
  for (const Addition& addition : additions) table_.ports().PrefetchTenant(addition.tenant);
  PrefetchEach(additions, [&](const Addition& addition) {
    table_.PrefetchVm(addition.vm);
    table_.ports().PrefetchLastRelease(addition.port);
  });
}

void RecordApplier::PrefetchBinding(const Binding& binding) const {
  const PortSpace& ports = table_.GetPortSpace();
  const Endpoint endpoint = binding.public_endpoint;
  table_.PrefetchSession(binding.id);
  table_.PrefetchFlow(binding.flow);
  table_.PrefetchEndpoint(endpoint);
  if (ports.Contains(endpoint)) table_.ports().PrefetchBinding(ports.ToIndex(endpoint));
}

void RecordApplier::PrefetchRelease(const QuarantineRecord& record) const {
  const PortSpace& ports = table_.GetPortSpace();
  const Endpoint endpoint = record.public_endpoint;
  if (ports.Contains(endpoint)) table_.ports().PrefetchQuarantine(ports.ToIndex(endpoint));
}

template <typename Entry>
absl::Status RecordApplier::ApplyEntry(Time now, const EntryArray<Entry>& array) {
  PrefetchBatch<Entry> entries;
  for (size_t index = 0; index < array.size(); ++index) entries.push_back(array.GetEntry(index));
  if constexpr (std::is_same_v<Entry, SessionRecord>) {
    for (const Entry& entry : entries) table_.pool().vms().PrefetchIndex(entry.binding.vm);
    PrefetchEach(entries, [&](const Entry& entry) { PrefetchBinding(entry.binding); });
    PrefetchEach(entries, [&](const Entry& entry) { table_.PrefetchVm(entry.binding.vm); });
  } else {
    PrefetchEach(entries, [&](const Entry& entry) { PrefetchRelease(entry); });
  }
  for (const Entry& entry : entries) RETURN_IF_ERROR(ApplyEntry(now, entry));
  return absl::OkStatus();
}

absl::Status RecordApplier::AcceptPublicEndpoint(Endpoint endpoint) {
  if (table_.GetPortSpace().Contains(endpoint)) return absl::OkStatus();
  // In a snapshot, a session can precede the chunk that has its prefix.
  if (table_.AddAddresses({endpoint.address}).ok() && table_.GetPortSpace().Contains(endpoint)) {
    return absl::OkStatus();
  }
  return MakeInvalidArgument("session record names {}, which is not a public endpoint of {}",
                             ToString(endpoint), ToString(table_.GetPortSpace().GetPrefix()));
}

absl::StatusOr<Session*> RecordApplier::FindByBinding(const Binding& binding) {
  RETURN_IF_ERROR(AcceptPublicEndpoint(binding.public_endpoint));
  if (!packet::IsSupported(binding.flow.protocol)) {
    return MakeInvalidArgument("session record has the unsupported protocol {}",
                               ToNumber(binding.flow.protocol));
  }
  if (binding.id == 0 || binding.id >= kSessionIdLimit) {
    return MakeInvalidArgument("session record has the id {}, expected 1 to {}", binding.id,
                               kSessionIdLimit - 1);
  }
  Session* session = table_.GetSession(binding.id);
  if (session != table_.FindByPublicEndpoint(binding.public_endpoint) ||
      session != table_.FindByFlow(binding.flow) ||
      (session != nullptr && session->vm != binding.vm)) {
    return MakeFailedPrecondition("the binding of {} to {} conflicts with an existing session",
                                  ToString(binding.public_endpoint), ToString(binding.flow));
  }
  return session;
}

absl::StatusOr<Session*> RecordApplier::AddSession(Time now, const CreateRecord& record) {
  if (Session* session = table_.AddSession(now, record, SessionStatus::kLive)) return session;
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the session of {} exceeds fast_path.session_capacity or fast_path.vm_capacity",
                   ToString(record.binding.public_endpoint));
}

absl::Status RecordApplier::ApplyEntry(Time now, const CreateRecord& record) {
  ASSIGN_OR_RETURN(const Session* existing, FindByBinding(record.binding));
  if (existing != nullptr) {
    return MakeFailedPrecondition("the Create of {} repeats an existing session",
                                  ToString(record.binding.public_endpoint));
  }
  ASSIGN_OR_RETURN(Session* const added, AddSession(now, record));
  Session& session = *added;
  ++session.last_packet_tick;  // The Create stands for its owner's whole tick, which may end later.
  AwaitAppliedCommit(session);
  table_.PublishSession(session);
  table_.ReportFlowEvent(now, FlowEvent::Kind::kCreated, session);
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const SessionRecord& record) {
  // It exists if both the log and the snapshot had it, or if the owner repeats it as unconfirmed.
  ASSIGN_OR_RETURN(Session* const existing, FindByBinding(record.binding));
  if (existing == nullptr) {
    RETURN_IF_ERROR(AddSession(now, {record.binding, record.progress.connection_number}).status());
  }
  Session& session = *table_.GetSession(record.binding.id);
  if (existing == nullptr || session.status == SessionStatus::kUnconfirmed) {
    session.status = SessionStatus::kLive;
    AwaitAppliedCommit(session);
  }
  const bool was_end_logged = session.is_end_logged;
  table_.lifetimes().ApplyHistory(now, session, record);
  for (const auto& [id, delay] : revival_delays_) {
    if (id == record.binding.id) session.revival_delay = delay;
  }
  table_.ApplyProgress(now, session, record.progress);
  table_.PublishSession(session);
  if (existing == nullptr) table_.ReportFlowEvent(now, FlowEvent::Kind::kActive, session);
  ReportEndOrRevival(now, session, was_end_logged);
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const UpdateRecord& record) {
  if (record.id == kEndStampId && record.progress.has_ended != 0) {  // See EncodeRevival().
    revival_delays_.emplace_back(record.progress.last_packet_age, record.progress.takeover_age);
  } else if (record.id == kEndStampId) {
    end_stamp_ = DecodeEndStamp(record);
  } else if (Session* session = table_.GetSession(record.id)) {
    const bool was_end_logged = session->is_end_logged;
    table_.ApplyProgress(now, *session, record.progress);
    ReachabilityChecks::ApplyQueryCount(table_.clock().ToTick(now), *session,
                                        record.progress.query_count);
    table_.PublishSession(*session);
    ReportEndOrRevival(now, *session, was_end_logged);
  }
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const DeleteRecord& record) {
  RETURN_IF_ERROR(AcceptPublicEndpoint(record.public_endpoint));
  Session* session = table_.GetSession(record.id);
  if (session == nullptr) session = table_.FindByPublicEndpoint(record.public_endpoint);
  if (session == nullptr) {
    table_.ports().AddNewestRelease({table_.GetPortSpace().ToIndex(record.public_endpoint),
                                     record.tenant, record.remote, table_.clock().ToTick(now)});
  } else if (session->GetPublicEndpoint() == record.public_endpoint &&
             session->tenant == record.tenant && session->GetRemoteEndpoint() == record.remote) {
    if (session->status == SessionStatus::kPending) {  // The commit notice is late.
      std::erase_if(applied_creates_,
                    [&](const auto& change) { return change.id == table_.GetId(*session); });
    }
    table_.SetEndReason(*session, record.end_reason);
    table_.RemoveSession(now, *session, end_stamp_, apply_position_);
  } else {
    return MakeFailedPrecondition("the Delete of {} does not match its session, {}",
                                  ToString(record.public_endpoint), ToString(session->GetFlow()));
  }
  return absl::OkStatus();
}

absl::Status RecordApplier::ApplyEntry(Time now, const QuarantineRecord& record) {
  RETURN_IF_ERROR(AcceptPublicEndpoint(record.public_endpoint));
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
  if (record.first_port != local.first_port || record.last_port != local.last_port) {
    return MakeFailedPrecondition("the owner's port range {}-{} differs from this shard's, {}-{}",
                                  record.first_port, record.last_port, local.first_port,
                                  local.last_port);
  }
  const int64_t room =
      std::max<int64_t>(table_.GetSnapshotRoom() + local.session_count + replaced_count_, 0);
  if (record.session_count > room) {
    return MakeError(
        absl::StatusCode::kResourceExhausted,
        "the snapshot has {} sessions, and fast_path.session_capacity leaves room for {}",
        record.session_count, room);
  }
  table_.ReserveCapacity(record.session_count);
  return absl::OkStatus();
}

}  // namespace shardnat::nat
