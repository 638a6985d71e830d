#pragma once

#include <algorithm>

#include "replication/owner_log.h"
#include "replication/reconfigurer.h"
#include "replication/role_change.h"

namespace shardnat::replication {

// A replica's role while it owns the slice, for one epoch: the lease, the commits, and the end.
class Owner {
 public:
  // The record of `records` names this replica as the owner. Calls state.StartOwning().
  Owner(Time now, Context& context, ReplicatedState& state, RecordClient& records,
        PeerHistory& history, const Promotion& promotion);
  Owner(const Owner&) = delete;
  Owner& operator=(const Owner&) = delete;

  void HandleAck(Time now, store::ReplicaId sender, const Ack& ack);
  void HandleReject(store::ReplicaId sender, const Reject& reject);
  void HandleLeaseReturn(Time now, store::ReplicaId sender, const LeaseReturn& lease_return);
  // A later owner is already acting, so a handoff cannot be completed.
  void AbortHandoff() { handoff_deadline_ = Time::min(); }
  void HandleClusterChange() { reconfigurer_.HandleClusterChange(); }

  // Acts on the newest record. If the ownership has ended, calls state.StopOwning() and returns
  // what the table now is; the owner must then be destroyed.
  std::optional<FormerOwnership> Reconcile(Time now);

  // Returns the time of the next call.
  Time Poll(Time now);
  Time FlushLog(Time now) { return log_.Flush(now, GetGrant(now)); }

  bool HasLease(Time now) const { return now < GetLeaseEndTime(); }
  // Also counts the lease that the replica had as buddy.
  Time GetTranslationEndTime() const {
    return std::max(GetLeaseEndTime(), inherited_lease_end_time_);
  }
  // See Route::is_confirmed.
  bool IsConfirmed(Time now) const {
    return now < GetTranslationEndTime() &&
           now < std::max(log_.GetConfirmationTime(), log_.start_time()) +
                     context_.settings.confirmation_timeout;
  }
  // The record already names the next owner, and the log is being flushed.
  bool IsHandingOff() const { return handoff_deadline_ != kNever; }
  bool IsYieldOverdue(Time now) const { return reconfigurer_.IsYieldOverdue(now); }
  bool CanTranslate(Time now) const { return HasLease(now) && !IsHandingOff(); }

  Epoch epoch() const { return epoch_; }
  uint32_t resumption_count() const { return resumption_count_; }  // See SavedReplica.
  const OwnerLog& log() const { return log_; }

 private:
  bool IsCurrent(const store::SliceRecord& record) const;
  bool IsOwnHandoff(const store::SliceRecord& record) const;
  Duration GetLease() const { return std::min(context_.settings.lease, log_.GetRecordedLease()); }
  Time GetLeaseEndTime() const;
  Grant GetGrant(Time now) const;
  Duration GetRenewalInterval(Time now) const;
  void ApplyProgress(Time now);
  Time MaintainLease(Time now);
  FormerOwnership Stop(Time now, TableOrigin origin);

  Context& context_;
  ReplicatedState& state_;
  RecordClient& records_;
  const Epoch epoch_;
  const uint32_t resumption_count_;
  const Time inherited_lease_end_time_;
  OwnerLog log_;
  Reconfigurer reconfigurer_;

  bool had_lease_ = false;
  bool had_buddy_ = false;
  Time handoff_deadline_ = kNever;
  Time deferral_deadline_ = kNever;  // A handoff appends no deferred record after it.
};

}  // namespace shardnat::replication
