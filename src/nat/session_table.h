#pragma once

#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "base/random.h"
#include "nat/flow_reporter.h"
#include "nat/port_allocator.h"
#include "nat/reachability_checks.h"
#include "nat/records.h"
#include "nat/saved_tables.h"
#include "nat/session_lifetimes.h"
#include "nat/session_publisher.h"
#include "nat/session_store.h"
#include "nat/session_timers.h"
#include "nat/settings.h"

namespace shardnat::nat {

// An owner announces an expiry this long before it is due. See Session::is_expiring.
inline constexpr Tick kExpiryNoticeTickCount = 3;

template <typename Element>
using PrefetchBatch = absl::InlinedVector<Element, 128>;

// The slice, as its sessions see it.
class SessionDelegate {
 public:
  virtual ~SessionDelegate() = default;

  // Appends `record` to the slice's log and returns its index. Called only as owner.
  virtual uint64_t AppendRecord(Bytes record) = 0;
  // See replication::Log::HasPartialFollower().
  virtual bool HasPartialFollower() const { return false; }
  // Precedes the Create record of a session of `vm` if `vm` has no other session.
  virtual void HandleFirstSession(VmId /*vm*/) {}
  // A commit has made `session` live. The calls with `is_new` are for the results of this owner's
  // SessionLogger::Create(), in their order. May modify the table.
  virtual void HandleSessionConfirmed(Time now, Session& session, bool is_new) = 0;
  // Starts loading what HandleSessionRemoved() reads for a session of `tenant`.
  virtual void PrefetchTenant(TenantId /*tenant*/) const {}
  // A session of `tenant` has ended, or has become or ceased to be dormant. Called only as owner.
  virtual void HandleCountChange(TenantId /*tenant*/) {}
  // Called in every role, with a copy of a session that is gone and the id that it had. May modify
  // the table as owner.
  virtual void HandleSessionRemoved(Time now, SessionId id, const Session& session) = 0;
};

// The sessions of one replica of a slice. It keeps each session's port, timer and indexes
// consistent, and decides nothing: see SessionReplica for the classes that change it. A Session
// stays at one address until it is removed. Construction is O(1).
class SessionTable : public SessionStore {
 public:
  // `settings` must be valid. `flow_events` may be null. It, `delegate` and `pool` must outlive the
  // table.
  SessionTable(const Settings& settings, Ipv4Prefix prefix, Random& random, Time now,
               SessionDelegate& delegate, SessionPool& pool, FlowEventSink* flow_events,
               PortSpace::Options port_options = {});

  // Adds those addresses of `prefix` that the port space lacks. Fails if it cannot grow by them.
  absl::Status AddAddresses(Ipv4Prefix prefix);
  // The same, and the flow log's coverage then includes `prefix`, which must be new.
  absl::Status AddPrefix(Ipv4Prefix prefix);

  bool IsOwned() const { return is_owned_; }
  void SetOwned(bool is_owned) { is_owned_ = is_owned; }

  // No session may have the id, the flow or the public endpoint of `record`. Returns null if the
  // pool has no room. Call PublishSession() next.
  Session* AddSession(Time now, const CreateRecord& record, SessionStatus status);
  // Adds a copy of an entry of the previous process, in the status kLive or kUnconfirmed.
  absl::StatusOr<Session*> RestoreSession(Time now, const Session& saved);
  void PublishSession(Session& session) { publisher_.PublishSession(session); }
  // Call PublishSession() after each of these three.
  void SetIdleState(Session& session, IdleState state);
  void SetEnded(Session& session, bool has_ended);
  // Of a session that has ended or is being deleted, for the flow log.
  void SetEndReason(const Session& session, EndReason reason);
  EndReason GetEndReason(const Session& session) const;
  void ApplyProgress(Time now, Session& session, const FlowProgress& progress);
  // Sets a timer that is no later than the session's expiry, the announcement of that or its next
  // reachability check. Packets do not move it.
  void UpdateTimer(Session& session);
  // Quarantines the session's port and reports that to the flow log, at the commit of `position`.
  void RemoveSession(Time now, Session& session, std::optional<EndStamp> stamp,
                     uint64_t position = 0);
  // Reports the end of a session that keeps its port, at the commit of `position`.
  void ReportEnd(Time now, const Session& session, EndStamp stamp, uint64_t position) {
    flow_reporter_.ReportEnd(now, FlowEvent::Kind::kEnded, session, is_owned_,
                             GetEndReason(session), stamp, position);
  }

  // Quarantines every port of the empty table, whose addresses an earlier table has used. Their
  // remote endpoints are unknown, so it lasts for Settings::port_quarantine_same_remote.
  void QuarantineAllPorts(Time now);
  // Ends a bounded number of quarantines and returns the time of the next call.
  Time EndDueQuarantines(Time now);

  void ReportFlowEvent(Time now, FlowEvent::Kind kind, const Session& session) {
    flow_reporter_.ReportEvent(now, kind, session, is_owned_);
  }
  // Tells the flow log that this table holds every session of the slice. Call it on each poll in
  // which this replica is an owner with a lease or a synchronized buddy.
  void ReportSynchronized(Time now, Time confirmed_time) {
    flow_reporter_.ReportSynchronized(now, confirmed_time, is_owned_);
  }

  // In a table that is not populated, the first chunks of a snapshot stall the worker with two
  // faults for each page.
  bool IsPopulated() const { return arena_.IsPopulated(); }
  void PopulateMemoryStep() { arena_.PopulateMemoryStep(); }
  // Frees a bounded amount of memory, after which no other method may be called. Returns true if
  // so little remains that the destructor is quick.
  bool ReleaseMemoryStep() {
    ReleaseCapacity();
    return EraseSomeSessions() && ports_.ReleaseMemoryStep() && arena_.ReleaseMemoryStep();
  }

  // Starts loading the port that SessionLogger::Create() will probably choose.
  std::optional<PortIndex> PrefetchPortChoice(const packet::FlowKey& flow, VmId vm) const {
    const std::optional<PortIndex> port = ports_.PrefetchChoice(flow, vm);
    if (port) PrefetchEndpoint(GetPortSpace().ToEndpoint(*port));
    return port;
  }
  // Overlaps the cache misses of RemoveSession().
  void PrefetchRemovals(std::span<const SessionId> ids) const;

  SnapshotStartRecord DescribeSnapshotStart() const;
  SessionRecord DescribeSession(Time now, const Session& session) const {
    SessionRecord record = lifetimes_.DescribeSession(now, GetId(session), session);
    record.progress.end_reason = GetEndReason(session);
    return record;
  }

  const PortSpace& GetPortSpace() const { return ports_.GetPortSpace(); }
  const TickClock& clock() const { return clock_; }
  PortAllocator& ports() { return ports_; }
  const PortAllocator& ports() const { return ports_; }
  SessionLifetimes& lifetimes() { return lifetimes_; }
  const SessionLifetimes& lifetimes() const { return lifetimes_; }
  SessionTimers& timers() { return timers_; }
  FlowReporter& flow_reporter() { return flow_reporter_; }
  const FlowReporter& flow_reporter() const { return flow_reporter_; }
  ReachabilityChecks& reachability() { return reachability_; }
  SessionPublisher& publisher() { return publisher_; }
  const SessionPublisher& publisher() const { return publisher_; }

 private:
  // Follows each change of `session` that may change Session::IsCounted().
  void UpdateCount(const Session& session, bool was_counted);

  SessionDelegate& delegate_;
  Arena arena_;
  const Duration same_remote_quarantine_;
  const TickClock clock_{};
  PortAllocator ports_;
  SessionLifetimes lifetimes_;
  SessionTimers timers_{*this};
  ReachabilityChecks reachability_{*this, lifetimes_};
  SessionPublisher publisher_{*this};
  FlowReporter flow_reporter_;
  absl::flat_hash_map<SessionId, EndReason> end_reasons_;  // Those other than kClosed.
  Time next_quarantine_step_time_ = Time::min();
  bool is_owned_ = false;
};

}  // namespace shardnat::nat
