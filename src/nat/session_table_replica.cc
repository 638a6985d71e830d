// The methods with which a SessionTable applies its owner's records.

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "base/check.h"
#include "base/status.h"
#include "nat/session_table.h"

namespace shardnat::nat {
namespace {

constexpr size_t kPrefetchBatchSize = 32;

absl::Status ValidateFlowState(FlowState state) {
  if ((state & ~kAllFlowStateFlags) == 0) return absl::OkStatus();
  return MakeInvalidArgument("session record has the unsupported flow state {:#x}", state);
}

}  // namespace

absl::Status SessionTable::ApplyRecord(Time now, Bytes bytes) {
  SHARDNAT_CHECK(!is_owner_);
  while (!bytes.empty()) {
    absl::InlinedVector<Record, kPrefetchBatchSize> records;
    while (!bytes.empty() && records.size() < kPrefetchBatchSize) {
      ASSIGN_OR_RETURN(const Record record, DecodeRecord(bytes));
      PrefetchEntry(record);
      records.push_back(record);
    }
    for (const Record& record : records) {
      RETURN_IF_ERROR(
          std::visit([&](const auto& entry) { return ApplyEntry(now, entry); }, record));
    }
  }
  // A snapshot has releases whose quarantine has ended, which must not accumulate until a Poll().
  allocator_.EndDueQuarantines(clock_.ToTick(now));
  return absl::OkStatus();
}

void SessionTable::PrefetchEntry(const Record& record) const {
  if (const auto* creation = std::get_if<CreateRecord>(&record)) {
    PrefetchPort(creation->public_endpoint);
    PrefetchFlowIndex(HashFlow(creation->flow));
  } else if (const auto* deletion = std::get_if<DeleteRecord>(&record)) {
    PrefetchPort(deletion->public_endpoint);
  } else if (const auto* quarantine = std::get_if<QuarantineRecord>(&record)) {
    PrefetchPort(quarantine->public_endpoint);
  }
}

absl::Status SessionTable::ValidatePublicEndpoint(Endpoint endpoint) const {
  if (GetPortSpace().Contains(endpoint)) return absl::OkStatus();
  return MakeInvalidArgument("session record names {}, which is not a public endpoint of {}",
                             ToString(endpoint), ToString(GetPortSpace().GetPrefix()));
}

absl::Status SessionTable::ApplyEntry(Time now, const CreateRecord& record) {
  RETURN_IF_ERROR(ValidatePublicEndpoint(record.public_endpoint));
  RETURN_IF_ERROR(ValidateFlowState(record.flow_state));
  if (!packet::IsSupported(record.flow.protocol)) {
    return MakeInvalidArgument("session record has the unsupported protocol {}",
                               ToNumber(record.flow.protocol));
  }
  Session* session = FindByPublicEndpoint(record.public_endpoint);
  if (session != FindByFlow(record.flow) || (session != nullptr && session->vm != record.vm)) {
    return MakeFailedPrecondition("the Create of {} for {} conflicts with an existing session",
                                  ToString(record.public_endpoint), ToString(record.flow));
  }
  if (session == nullptr) {
    ReportFlowEvent(now, record.age == 0 ? FlowEvent::Kind::kCreated : FlowEvent::Kind::kActive,
                    AddSession(now, record, SessionStatus::kLive));
  } else {
    // Both the log and the snapshot had it, or the owner repeated it as unconfirmed.
    session->status = SessionStatus::kLive;
    session->flow_state = record.flow_state;
    session->router_hint = record.router_hint;
  }
  return absl::OkStatus();
}

absl::Status SessionTable::ApplyEntry(Time /*now*/, const UpdateRecord& record) {
  RETURN_IF_ERROR(ValidateFlowState(record.flow_state));
  if (Session* session = FindByPublicEndpoint(record.public_endpoint)) {
    session->flow_state = record.flow_state;
  }
  return absl::OkStatus();
}

absl::Status SessionTable::ApplyEntry(Time now, const DeleteRecord& record) {
  RETURN_IF_ERROR(ValidatePublicEndpoint(record.public_endpoint));
  Session* session = FindByPublicEndpoint(record.public_endpoint);
  if (session == nullptr) {
    allocator_.AddNewestRelease({GetPortSpace().ToIndex(record.public_endpoint), record.tenant,
                                 record.remote, clock_.ToTick(now)});
  } else if (session->tenant == record.tenant && session->GetRemoteEndpoint() == record.remote) {
    RemoveSession(now, *session);
  } else {
    return MakeFailedPrecondition("the Delete of {} does not match its session, {}",
                                  ToString(record.public_endpoint), ToString(session->GetFlow()));
  }
  return absl::OkStatus();
}

absl::Status SessionTable::ApplyEntry(Time now, const QuarantineRecord& record) {
  RETURN_IF_ERROR(ValidatePublicEndpoint(record.public_endpoint));
  allocator_.AddOldestRelease({GetPortSpace().ToIndex(record.public_endpoint), record.tenant,
                               record.remote,
                               clock_.ToTick(now) - std::min(record.age, TickClock::kMaxAge)});
  return absl::OkStatus();
}

absl::Status SessionTable::ApplyEntry(Time now, const FullQuarantineRecord& record) {
  const Duration remaining = std::min(record.remaining_ticks * kTickDuration, kMaxTimeout);
  allocator_.QuarantineAll(GetDeadlineTick(clock_.ToTick(now), remaining));
  return absl::OkStatus();
}

absl::Status SessionTable::ApplyEntry(Time /*now*/, const PortRangeRecord& record) const {
  const PortRangeRecord local = DescribePortRange();
  if (record.first_port == local.first_port && record.last_port == local.last_port) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition("the owner's port range {}-{} differs from this shard's, {}-{}",
                                record.first_port, record.last_port, local.first_port,
                                local.last_port);
}

}  // namespace shardnat::nat
