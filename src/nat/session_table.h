#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "base/random.h"
#include "nat/checkpoint_schedule.h"
#include "nat/detach_history.h"
#include "nat/flow_reporter.h"
#include "nat/port_allocator.h"
#include "nat/probe_schedule.h"
#include "nat/reachability_checks.h"
#include "nat/records.h"
#include "nat/session.h"
#include "nat/session_lifetimes.h"
#include "nat/session_mirror.h"
#include "nat/session_store.h"
#include "nat/settings.h"
#include "nat/timer_array.h"
#include "nat/vm_index.h"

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

  using ProbeSender = absl::FunctionRef<void(const Session&, TcpTracker::Probe)>;

  struct CreateResult {
    Session* session = nullptr;  // Null if refused.
    PortRefusal refusal = PortRefusal::kNone;
  };

  // `settings` must be valid. `flow_events` may be null. The table starts as a non-owner.
  SessionTable(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
               Delegate& delegate, FlowEventSink* flow_events);

  // In every role.

  // Does a bounded amount of timer work and returns the time of the next call. Expiry and
  // checkpoints happen only as owner and if `may_log`.
  Time Poll(Time now, bool may_log = true);
  // `outages` delay the expiry of sessions, and must outlive the table.
  void SetOutageHistory(const OutageHistory& outages) { lifetimes_.SetOutageHistory(outages); }
  // The sessions that `detaches` have ended expire. It must outlive the table.
  void SetDetachHistory(const DetachHistory& detaches) { detaches_ = &detaches; }
  // Only while the table is empty. `mirror` must outlive the table's last change.
  void SetMirror(SessionMirror& mirror) { mirror_ = &mirror; }
  // Packets up to `time` may have been translated without this table learning of them. Its sessions
  // then live, and are probed, as after a takeover at that time.
  void RecordUnseenPackets(Time time);
  std::optional<Time> GetUnseenPacketsTime() const { return lifetimes_.GetUnseenPacketsTime(); }
  // Applies to existing sessions too. Every timeout must be valid.
  void SetTimeoutPolicy(const TimeoutPolicy& policy);
  // Tells the flow log that this table holds every session of the slice. Call it on each poll in
  // which this replica is an owner with a lease or a synchronized buddy.
  void ReportSynchronized(Time now) { flow_reporter_.ReportSynchronized(now, is_owner_); }

  // In a table that is not populated, the first chunks of a snapshot stall the worker with two
  // faults for each page. The start of a snapshot schedules more memory.
  bool IsPopulated() const { return GetArena().IsPopulated(); }
  void PopulateMemoryStep() { GetArena().PopulateMemoryStep(); }
  // Frees a bounded amount of memory, after which no other method may be called. Returns true if
  // so little remains that the destructor is quick.
  bool ReleaseMemoryStep() {
    return allocator_.ReleaseMemoryStep() && GetArena().ReleaseMemoryStep();
  }

  PortUsage GetPortUsage() const { return allocator_.GetUsage(); }
  TenantUsage GetTenantUsage(TenantId tenant) const { return allocator_.GetTenantUsage(tenant); }
  // The tenants whose usage is not zero, in ascending order.
  std::vector<TenantId> ListTenants() const { return allocator_.ListTenants(); }
  // The sessions whose Create is not committed.
  uint32_t GetPendingCount() const { return is_owner_ ? uncommitted_creates_.size() : 0; }
  Duration GetAge(Time now, const Session& session) const {
    return lifetimes_.GetAge(now, session);
  }
  Duration GetIdleDuration(Time now, const Session& session) const {
    return lifetimes_.GetIdleDuration(now, session);
  }
  Duration GetIdleTimeout(const Session& session) const {
    return lifetimes_.GetIdleTimeout(session);
  }

  // As buddy or learner.

  // Applies a log record or a snapshot chunk, in the order in which the owner produced them. A
  // session that it adds is pending until the commit of `position`, or live at once if that is 0.
  absl::Status ApplyRecord(Time now, Bytes bytes, uint64_t position = 0);
  // Makes the sessions live that the records up to `position` have added. StartOwning() does so for
  // all, because the previous owner has those too.
  void CommitAppliedRecords(uint64_t position);
  // Overlaps the cache misses of applying `records`, which may be invalid.
  void PrefetchRecords(std::span<const Bytes> records) const;
  // Only directly after StopOwning(). Completes the uncommitted Creates and Deletes up to
  // `log_index`, and reverts the later ones.
  void Rewind(Time now, uint64_t log_index);

  // Logs each unconfirmed session, and is otherwise O(1). Unless `inheritance` is complete, a
  // session that is not overdue lives as if it had a packet at the end of the previous owner's
  // `lease`, or now if it is closed. With kLagging that includes overdue sessions, and opening TCP
  // sessions become established.
  void StartOwning(Time now, Inheritance inheritance = Inheritance::kComplete, Duration lease = 0s);

  // As owner.

  // Makes pending and deleting sessions unconfirmed.
  void StopOwning();
  // Quarantines every port of the empty table, after the loss of both replicas.
  void QuarantineAllPorts(Time now);
  bool AreAllPortsQuarantined() const { return allocator_.GetFullQuarantineDeadline().has_value(); }

  // Adds a pending session for `flow`, which must have none in any status, and logs its Create.
  // It takes no public endpoint for which `is_withheld` returns true.
  CreateResult Create(
      Time now, const packet::FlowKey& flow, VmId vm, uint16_t router_hint,
      uint32_t syn_sequence = 0, SliceId referrer = kNoReferrer,
      absl::FunctionRef<bool(Endpoint)> is_withheld = [](Endpoint) { return false; });
  // Whether Create() would refuse `flow`.
  PortRefusal CheckCreate(const packet::FlowKey& flow, VmId vm) const;
  // Logs the Delete of the live `session`. The commit removes it and quarantines its port.
  void Delete(Session& session);
  // Prepares the closed, live `session` for the next connection on its tuple. Deletes it, unless a
  // deposed owner or a replaced buddy could still translate that connection: then the session
  // becomes an opening one.
  void Reopen(Time now, Session& session);
  // Until `end_time` a replaced buddy may translate the sessions that existed at
  // `replacement_time`,
  // so they are not deleted. Both are Time::min() if there is no such buddy.
  void SetStaleLease(Time replacement_time, Time end_time) {
    lifetimes_.SetStaleLease(replacement_time, end_time);
  }
  void HandleCommit(Time now, uint64_t commit_index);

  // Makes the unconfirmed `session` live and returns true if `packet` proves that it was in use.
  static bool ConfirmByPacket(Session& session, const packet::PacketView& packet,
                              Direction direction);
  // Whether the outbound `packet` is a copy, replayed in a failover, of the SYN that started the
  // connection of `session`. It must not be taken for the start of another connection.
  bool IsReplayedSyn(Time now, const Session& session, const packet::PacketView& packet) const;
  // Logs the Update for which a packet must wait if Session::NeedsRenewalFor() it.
  void StartRenewal(Time now, Session& session);
  // Call it when that Update is committed, or when a successor that lacks it would be kLagging.
  void FinishRenewal(Time now, Session& session);
  // Refreshes the idle timer of `session`, and logs an Update if `packet` opens its connection. An
  // inbound SYN-ACK should then wait for the commit of everything logged so far.
  void TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                   Direction direction);
  // The buddy has translated a packet of `session` at `packet_time`, and a FIN or RST if
  // `has_close`.
  void TrackBuddyActivity(Time now, Session& session, Time packet_time, bool has_close);
  // The buddy's packets up to `time` have been tracked. No session expires for later idleness.
  void SetBuddyActivityTime(Time time) { buddy_activity_time_ = time; }
  // Logs an Update with the current state of `session`.
  void LogUpdate(Time now, const Session& session);
  // Logs a bounded number of checkpoints. Returns whether none remains.
  bool LogCheckpoints(Time now);
  // Calls `send_probe` for a few connections that may have closed unnoticed. Call it after Poll().
  // Returns the time of the next call.
  Time SendProbes(Time now, ProbeSender send_probe);
  // Whether the outbound `packet` only answers such a probe, and so refreshes nothing.
  bool IsProbeAnswer(Time now, const Session& session, const packet::PacketView& packet) const {
    return probes_.IsAnswer(clock_.ToTick(now), session, packet);
  }
  // If so, replies must be dropped, so that the session expires only after its endpoints' timeout.
  bool IsVmUnreachable(const Session& session) const {
    return reachability_.IsUnreachable(session);
  }
  // Returns true if the outbound `packet` is the RST of such a probe. Neither track nor translate
  // it then: it may come from a firewall in the VM, and would close a live connection's server.
  bool TryConsumeProbeReset(Time now, Session& session, const packet::PacketView& packet);
  // Like SendProbes(), for sessions whose VM may be gone. Pass the answers to TrackPacket().
  Time SendReachabilityQueries(Time now, absl::FunctionRef<void(const Session&)> send_query);
  // Call it when a detach of `vm` takes effect. A new owner checks all sessions by itself.
  void HandleDetach(VmId vm) { vm_index_.QueueScan(vm); }

 private:
  friend class SnapshotScan;

  template <typename Element>
  using PrefetchBatch = absl::InlinedVector<Element, 128>;

  struct UncommittedChange {
    uint64_t log_index;
    SessionId id;
  };

  void PrefetchSessions(std::span<const SessionId> ids) const;
  // Overlaps the cache misses of RemoveSession().
  void PrefetchRemovals(std::span<const SessionId> ids) const;
  Session& AddSession(Time now, const CreateRecord& record, SessionStatus status);
  void CommitDelete(Time now, Session& session);
  void RemoveSession(Time now, Session& session);
  void CommitCreate(Time now, Session& session);
  void CommitDeletes(Time now, uint64_t commit_index);
  SnapshotStartRecord DescribeSnapshotStart() const;
  uint64_t LogRecord(const auto& record) {
    std::array<uint8_t, kMaxEncodedRecordSize> buffer;
    return delegate_.AppendRecord({buffer.data(), EncodeRecord(record, buffer)});
  }
  void ReportFlowEvent(Time now, FlowEvent::Kind kind, const Session& session) {
    flow_reporter_.ReportEvent(now, kind, session, is_owner_);
  }

  // Defined in session_table_tracking.cc.
  void TrackSegment(Time now, Session& session, const packet::PacketView& segment,
                    Direction direction);
  void UpdateTimer(const Session& session);
  UpdateRecord DescribeUpdate(Time now, const Session& session) const;
  void ChangeFlowState(Time now, Session& session, FlowState state);
  void AdoptOutdatedSession(Time now, Session& session);
  // These two spread one tick's work over the tick, so that it delays no packet by much.
  Time RunExpiryStep(Time now, Tick tick);
  Time RunQuarantineStep(Time now, Tick tick);
  void ExpireIfIdle(Time now, Tick tick, Session& session);

  void MirrorSession(const Session& session) {
    if (mirror_ != nullptr)
      mirror_->UpdateSession(GetId(session), session, reachability_.HasMissedQuery(session));
  }
  // Defined in session_table_mirroring.cc.
  void PullMirroredActivity(Time now, Session& session);
  // Returns whether the packet is later than the last known one.
  bool RecordUntrackedPacket(Time now, Session& session, Time packet_time);

  // Defined in session_table_replica.cc.
  absl::Status ValidatePublicEndpoint(Endpoint endpoint) const;
  // Returns the session that has `binding`, or null if it can be added.
  absl::StatusOr<Session*> FindByBinding(const Binding& binding) const;
  void AwaitAppliedCommit(Session& session);
  absl::Status ApplyEntry(Time now, const CreateRecord& record);
  absl::Status ApplyEntry(Time now, const SessionRecord& record);
  absl::Status ApplyEntry(Time now, const UpdateRecord& record);
  absl::Status ApplyEntry(Time now, const DeleteRecord& record);
  absl::Status ApplyEntry(Time now, const QuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const FullQuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const SnapshotStartRecord& record);

  Delegate& delegate_;
  Duration port_quarantine_;
  TickClock clock_;
  PortAllocator allocator_;
  Random random_;
  // A timer is never later than its session's expiry, probe or check. Packets do not move it.
  TimerArray timers_;
  Time next_expiry_step_time_ = Time::min();
  Time next_quarantine_step_time_ = Time::min();
  Duration backlog_phase_{random_.DrawBelow(kCheckpointBatchInterval.count())};
  SessionLifetimes lifetimes_;
  CheckpointSchedule checkpoints_;
  ProbeSchedule probes_;
  ReachabilityChecks reachability_;
  VmIndex vm_index_;
  const DetachHistory* detaches_ = nullptr;
  FlowReporter flow_reporter_;

  SessionMirror* mirror_ = nullptr;
  Time buddy_activity_time_ = kNever;

  bool is_owner_ = false;
  // After StopOwning(), these list the unconfirmed sessions.
  std::deque<UncommittedChange> uncommitted_creates_;
  std::deque<UncommittedChange> uncommitted_deletes_;
  // The pending sessions of a follower. Their `log_index` is the position of their record.
  std::deque<UncommittedChange> applied_creates_;
  uint64_t apply_position_ = 0;  // Of the current ApplyRecord().
};

}  // namespace shardnat::nat
