#pragma once

#include <cstdint>
#include <span>

#include "absl/container/btree_map.h"
#include "nat/detach_history.h"
#include "nat/detach_scan.h"
#include "nat/packet_tracker.h"

namespace shardnat::nat {

// Asks a session's host whether the flow's packets can have reached the shard.
class VmProber {
 public:
  virtual ~VmProber() = default;

  // With an `idle_duration` of 0, see ReachabilityChecks. Otherwise the host answers only if it may
  // have lost a packet in that time: see SessionLifetimes::RecordHostOutage().
  virtual void SendReachabilityQuery(const Session& session, Duration idle_duration) = 0;
};

// Runs the timers of an owner's sessions, and deletes those that are idle or whose VM is detached.
// journal/session-expiry.md explains the steps before a Delete.
class SessionExpiry {
 public:
  // Expiries that fill a large part of a tick run `backlog_phase` after those of other slices.
  SessionExpiry(SessionTable& table, SessionLogger& logger, PacketTracker& tracker,
                Duration backlog_phase);

  // The sessions that `detaches` have ended expire. It must outlive this object.
  void SetDetachHistory(const DetachHistory& detaches) { detaches_ = &detaches; }
  // Call it when a detach of `vm` takes effect. A new owner checks all sessions by itself.
  void HandleDetach(VmId vm) { detach_scan_.QueueVm(vm); }
  // Applies to existing sessions too. Every timeout must be valid.
  void SetTimeoutPolicy(const TimeoutPolicy& policy);

  void StartOwning();
  // The tracker has got the buddy's whole activity up to a time at which the log was committed up
  // to `commit_index`. No session expires without such a report.
  void RecordBuddyReport(uint64_t commit_index) { reported_index_ = commit_index; }
  // Does a bounded amount of work and returns the time of the next call.
  Time RunTimers(Time now, VmProber& prober);
  // The host of `session` has answered a query, and no longer has the flow.
  void HandleFlowEnd(Time now, Session& session, VmProber& prober);
  // It has answered that it still has the flow.
  void HandleLiveFlow(Time now, const Session& session);
  // Like RunTimers(), for the queries that the timers have queued.
  Time SendQueries(Time now, VmProber& prober);

 private:
  struct Announcement {
    uint64_t log_index = 0;
    Tick answer_deadline = 0;  // 0 before the first TryQueryHost().
  };

  void AddToBacklog(uint64_t log_index);  // Of an Update.
  bool IsLogBacklogged();
  bool IsVmDetached(Time now, const Session& session) const;
  void HandleTimer(Time now, Tick tick, Session& session, VmProber& prober,
                   bool has_flow_ended = false);
  void AnnounceExpiry(Time now, Session& session, VmProber& prober);
  bool IsBuddyActivityKnown(const Session& session) const;
  // Returns false once the host's answer is overdue.
  bool TryQueryHost(Tick tick, Tick expiry_tick, Session& session, VmProber& prober);
  void DeleteAfterLeases(Time now, Tick tick, Session& session);

  SessionTable& table_;
  SessionLogger& logger_;
  PacketTracker& tracker_;
  SessionLifetimes& lifetimes_;
  SessionTimers& timers_;
  const DetachHistory* detaches_ = nullptr;
  const Duration backlog_phase_;
  Time next_step_time_ = Time::min();

  DetachScan detach_scan_{table_};
  // Those of this ownership, until the next timer that finds the session no longer expiring.
  absl::btree_map<SessionId, Announcement> announcements_;
  uint64_t last_announcement_index_ = 0;
  size_t uncommitted_announcement_count_ = 0;  // An upper bound.
  uint64_t reported_index_ = 0;
};

}  // namespace shardnat::nat
