#include "nat/session_replica.h"

#include "base/check.h"
#include "base/status.h"

namespace shardnat::nat {

SessionReplica::SessionReplica(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
                               SessionDelegate& delegate, SessionPool& pool,
                               FlowEventSink* flow_events, PortSpace::Options port_options)
    : table_(settings, prefix, random, now, delegate, pool, flow_events, port_options),
      applier_(table_),
      logger_(table_, delegate, random.Fork()),
      tracker_(table_, logger_),
      expiry_(table_, logger_, tracker_, Duration(random.DrawBelow(kTickStepInterval.count()))) {}

absl::Status SessionReplica::Restore(Time now, const SavedTable& saved) {
  SHARDNAT_CHECK(!table_.IsOwned() && table_.GetSessionCount() == 0);
  table_.publisher().RestoreTableCommitTime(saved.commit_time_ns);
  PortAllocator& ports = table_.ports();
  if (saved.full_quarantine_deadline != 0) ports.QuarantineAll(saved.full_quarantine_deadline);
  for (const PortRelease& release : saved.releases) {
    if (release.port >= table_.GetPortSpace().GetPortCount()) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "the saved release of port index {} is outside its slice", release.port);
    }
    ports.AddNewestRelease(release);
  }
  while (ports.GetNextDeadline() <= table_.clock().ToTick(now))
    ports.EndDueQuarantines(table_.clock().ToTick(now));
  table_.ReserveCapacity(saved.sessions.size());
  for (size_t index = 0; index < saved.sessions.size(); ++index) {
    constexpr size_t kPrefetchDistance = 6;
    const Session& later =
        *saved.sessions[std::min(index + kPrefetchDistance, saved.sessions.size() - 1)];
    table_.PrefetchFlow(later.GetFlow());
    table_.PrefetchEndpoint(later.GetPublicEndpoint());
    if (table_.GetPortSpace().Contains(later.GetPublicEndpoint())) {
      ports.PrefetchQuarantine(table_.GetPortSpace().ToIndex(later.GetPublicEndpoint()));
    }
    ASSIGN_OR_RETURN(const Session* session, table_.RestoreSession(now, *saved.sessions[index]));
    if (session->status != SessionStatus::kLive)
      logger_.AddUnconfirmedSession(table_.GetId(*session));
  }
  table_.ReserveCapacity(0);
  return absl::OkStatus();
}

void SessionReplica::StartOwning(Time now, Inheritance inheritance, Duration confirmation_timeout) {
  SHARDNAT_CHECK(!table_.IsOwned());
  applier_.CommitAppliedRecords(UINT64_MAX);  // The previous owner has those sessions too.
  table_.SetOwned(true);
  table_.lifetimes().StartOwning(now, inheritance, confirmation_timeout);
  expiry_.StartOwning();
  logger_.StartOwning(now);
}

void SessionReplica::StopOwning() {
  logger_.StopOwning();
  table_.SetOwned(false);
}

}  // namespace shardnat::nat
