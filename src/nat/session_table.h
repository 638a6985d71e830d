#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "absl/status/status.h"
#include "base/random.h"
#include "nat/flow_event.h"
#include "nat/port_allocator.h"
#include "nat/records.h"
#include "nat/session.h"
#include "nat/session_store.h"
#include "nat/settings.h"
#include "nat/timer_array.h"

namespace shardnat::nat {

// One replica of a slice's sessions and ports. As owner it logs each change through its delegate;
// otherwise it applies the owner's records. Lookup and iteration are inherited from SessionStore.
// A Session stays at one address until it is removed. Construction is O(1).
class SessionTable : public SessionStore {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // Appends `record` to the slice's log and returns its index. Called only as owner.
    virtual uint64_t AppendRecord(Bytes record) = 0;
    // A commit has made `session` live. May modify the table.
    virtual void HandleSessionConfirmed(Time now, Session& session) = 0;
    // Called in every role, with a copy of a session that is gone and the id that it had. May
    // modify the table as owner.
    virtual void HandleSessionRemoved(Time now, SessionId id, const Session& session) = 0;
  };

  struct CreateResult {
    Session* session = nullptr;  // Null if refused.
    PortRefusal refusal = PortRefusal::kNone;
  };

  // `settings` must be valid. `flow_events` may be null. The table starts as a non-owner.
  SessionTable(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
               Delegate& delegate, FlowEventSink* flow_events);

  // In every role.

  // Does a bounded amount of timer work and returns the time of the next call. Sessions expire only
  // as owner and if `may_expire`, which is false while nothing should be logged, as in a handoff.
  Time Poll(Time now, bool may_expire = true);
  // Applies to existing sessions too. Every timeout must be valid.
  void SetTimeoutPolicy(const TimeoutPolicy& policy);
  // Tells the flow log that this table holds every session of the slice. Call it on each poll in
  // which this replica is an owner with a lease or a synchronized buddy.
  void ReportSynchronized(Time now);

  PortUsage GetPortUsage() const { return allocator_.GetUsage(); }
  TenantUsage GetTenantUsage(TenantId tenant) const { return allocator_.GetTenantUsage(tenant); }
  // The tenants whose usage is not zero, in ascending order.
  std::vector<TenantId> ListTenants() const { return allocator_.ListTenants(); }
  // The sessions whose Create is not committed.
  uint32_t GetPendingCount() const { return is_owner_ ? uncommitted_creates_.size() : 0; }
  Duration GetAge(Time now, const Session& session) const;
  // Meaningful only as owner.
  Duration GetIdleDuration(Time now, const Session& session) const;
  Duration GetIdleTimeout(const Session& session) const;

  // As buddy or learner.

  // Applies a log record or a snapshot chunk, in the order in which the owner produced them.
  absl::Status ApplyRecord(Time now, Bytes bytes);

  // Restarts every idle timer in O(1), and logs a Create for each unconfirmed session. If an
  // earlier owner may have delivered a SYN-ACK whose Update this replica lacks, opening TCP
  // sessions become established. An earlier owner may go on translating for `previous_lease`, so
  // the timers of sessions that are not closed restart only after that.
  void StartOwning(Time now, bool may_have_unlogged_handshakes, Duration previous_lease = 0s);

  // As owner.

  // Makes pending and deleting sessions unconfirmed.
  void StopOwning();
  // Quarantines every port of the empty table, after the loss of both replicas.
  void QuarantineAllPorts(Time now);

  // Adds a pending session for `flow`, which must have none in any status, and logs its Create.
  CreateResult Create(Time now, const packet::FlowKey& flow, VmId vm, uint32_t router_hint,
                      bool is_tuple_reused = false);
  bool HasRecentlyRemoved(const packet::FlowKey& flow, VmId vm) const {
    return allocator_.FindOwnPort(flow, vm).has_value();
  }
  // Whether Create() would refuse `flow`.
  PortRefusal CheckCreate(const packet::FlowKey& flow, VmId vm) const;
  // Logs the Delete of the live `session`. The commit removes it and quarantines its port.
  void Delete(Session& session);
  void HandleCommit(Time now, uint64_t commit_index);

  // Makes the unconfirmed `session` live and returns true if `packet` proves that it was in use.
  static bool ConfirmByPacket(Session& session, const packet::PacketView& packet,
                              Direction direction);
  // Whether the outbound `packet` is a SYN that this owner has not tracked on `session` before.
  bool MayStartConnection(const Session& session, const packet::PacketView& packet) const {
    return packet.IsInitialSyn() &&
           (IsInherited(session) || !session.tcp_tracker.IsKnownSyn(packet));
  }
  // Refreshes the idle timer of `session`, and logs an Update if `packet` changes its
  // state. An inbound SYN-ACK should then wait for the commit of everything logged so far.
  void TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                   Direction direction);

 private:
  friend class SnapshotScan;

  struct UncommittedChange {
    uint64_t log_index;
    SessionId id;
  };

  // Overlaps the cache misses of adding or removing a session.
  void PrefetchPort(Endpoint public_endpoint) const;
  Session& AddSession(Time now, const CreateRecord& record, SessionStatus status);
  void RemoveSession(Time now, Session& session);
  void CommitCreate(Time now, Session& session);
  CreateRecord DescribeSession(Time now, const Session& session) const;
  PortRangeRecord DescribePortRange() const;
  uint64_t LogRecord(const Record& record);
  void ReportFlowEvent(Time now, FlowEvent::Kind kind, const Session& session);
  void ReportActiveSessions(Time now);

  // True until this owner has adopted `session` from an earlier ownership.
  bool IsInherited(const Session& session) const {
    return session.last_packet_tick < takeover_tick_;
  }
  // Whether an earlier owner created `session`, and could still have a lease at its last packet.
  bool IsInPreviousLease(const Session& session) const;
  FlowState TrackSegment(Session& session, const packet::PacketView& segment,
                         Direction direction) const;
  FlowState GetEffectiveState(const Session& session) const;
  void AdoptSession(Session& session);
  void ChangeFlowState(Session& session, FlowState state);
  Tick GetExpiryTick(const Session& session) const;
  // Spreads one tick's expiries over the tick, so that they delay no packet by much.
  Time RunExpiryStep(Time now, Tick tick);
  void ExpireIfIdle(Tick now, Session& session);

  // Defined in session_table_replica.cc.
  void PrefetchEntry(const Record& record) const;
  absl::Status ValidatePublicEndpoint(Endpoint endpoint) const;
  absl::Status ApplyEntry(Time now, const CreateRecord& record);
  absl::Status ApplyEntry(Time now, const UpdateRecord& record);
  absl::Status ApplyEntry(Time now, const DeleteRecord& record);
  absl::Status ApplyEntry(Time now, const QuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const FullQuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const PortRangeRecord& record) const;

  Delegate& delegate_;
  FlowEventSink* flow_events_;
  Duration port_quarantine_;
  TimeoutPolicy timeout_policy_;
  TickClock clock_;
  PortAllocator allocator_;
  Random random_;
  // A timer is never later than its session's expiry. Packets do not move it.
  TimerArray timers_;
  Time next_expiry_step_time_ = Time::min();
  ZeroedArray<Tick> creation_ticks_;

  bool is_owner_ = false;
  // Greater than the `last_packet_tick` of every session at the last StartOwning().
  Tick takeover_tick_ = 0;
  Tick previous_lease_end_tick_ = 0;
  // Opening sessions whose `last_packet_tick` is below this count as established.
  Tick unlogged_handshake_tick_ = 0;
  // After StopOwning(), `uncommitted_creates_` lists the unconfirmed sessions.
  std::deque<UncommittedChange> uncommitted_creates_;
  std::deque<UncommittedChange> uncommitted_deletes_;

  Time next_active_report_time_;
  SessionId next_active_report_id_ = 1;
  Coverage coverage_;
  Time next_coverage_report_time_;
};

}  // namespace shardnat::nat
