#pragma once

#include <optional>

#include "replication/environment.h"
#include "replication/follower.h"
#include "replication/messages.h"
#include "replication/owner.h"
#include "replication/record_client.h"
#include "replication/replica_status.h"
#include "replication/replicated_state.h"

namespace shardnat::replication {

// What the worker does with a frame that is addressed to the slice.
enum class Disposition : uint8_t {
  kTranslate,  // This replica is the owner and has a lease.
  kHold,       // Queue it until the disposition changes.
  // Pass it to GetRecord().owner once there is a path. A frame that was itself relayed is held
  // instead: during a handoff each replica can briefly believe that the other is the owner.
  kRelay,
};

// What the worker announces to the fabric. Routes rank by the first three fields, in this order.
struct Route {
  Epoch epoch = 0;
  uint64_t generation = 0;  // Of a record of `epoch` that the owner knows, or 0.
  bool is_owner = false;
  // The replica has a lease, and Settings::confirmation_timeout has not passed since its renewal.
  // Otherwise it probably cannot serve new flows, and a router prefers another path.
  bool is_confirmed = true;
  // The replica lacks sessions. So it ranks below every other whose XDP program answers, even one
  // whose process is paused or dead.
  bool is_partial = false;

  bool operator==(const Route&) const = default;
};

// Whether a worker of `shard` must have a Replica for a record that it finds in the store: the
// slice is not removed, and its owner or buddy is any incarnation of `shard`.
bool NeedsReplica(const store::SliceRecord& record, ShardId shard);

// One shard's part in the ownership and replication of one slice, in any role.
//
// GetDisposition() and GetRoute() can change with every other call and with time. Evaluate the
// first for each batch of frames, and both after Poll().
class Replica {
 public:
  // `state` is empty and must outlive the replica. `record` is the newest (see IsNewer) that the
  // worker has ever seen: it keeps GetRecord() of each replica that it destroys, so that a store
  // restored from a backup cannot name it as the holder of a table that it has discarded.
  Replica(Time now, Context& context, const store::SliceRecord& record, ReplicatedState& state);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // May only be the first call. `resumption.saved.record` is the record of the constructor, and the
  // state has the table of the previous process if that had one.
  void Resume(const Resumption& resumption);

  // `sender` is the authenticated peer of the link. `message` is not a WitnessQuery. Returns
  // whether it is one of the log's, which only FlushLog() needs to follow at once.
  bool HandlePeerMessage(Time now, store::ReplicaId sender, Bytes message);

  // The fabric has sent this worker a packet or message for the slice, or a router's copy of one.
  void HandleFabricInput(Time now, bool is_copy) {
    if (follower_) follower_->HandleFabricInput(now, is_copy);
  }

  // Returns false, and does nothing, if this replica did not submit request `id`.
  bool HandleStoreResult(Time now, store::RequestId id, const store::TransactionResult& result);

  // Must be called whenever Environment::GetClusterState() has changed.
  void HandleClusterChange(Time now);

  // Must follow all input, and precede the flush of the links. Returns the time of the next call if
  // no input arrives.
  Time Poll(Time now);
  // The part of Poll() that sends records and acks. If the only input was that of the log, the rest
  // may follow a millisecond later. Returns a time by which Poll() is due.
  Time FlushLog(Time now);

  Disposition GetDisposition(Time now) const;
  // Whether the state may emit packets. Also true while a handoff commits the last records.
  bool HasLease(Time now) const { return owner_ && owner_->HasLease(now); }
  // Until then this replica, as owner or buddy, may translate the committed sessions of its live
  // table. Any other call can move it, also backwards. The data path must have the new value before
  // it sees that call's changes to the table, and before the call's messages are sent.
  Time GetTranslationEndTime() const {
    return owner_ ? owner_->GetTranslationEndTime() : follower_->lease_end_time();
  }
  // No later owner had acted at this time. Requires a lease.
  Time GetConfirmationTime() const;
  // Nothing unless the record names this replica and it has a lease, or
  // Follower::AwaitsFabricInput().
  std::optional<Route> GetRoute(Time now) const;
  Role GetRole() const;
  // The newest record that this replica knows, from the store or from a peer.
  const store::SliceRecord& GetRecord() const;
  // Whether the replica has no table and no task. Implies !NeedsReplica(GetRecord(), self).
  bool CanBeDestroyed(Time now) const;
  ReplicaStatus GetStatus(Time now) const;
  // Whether the slice's other replica has UplinkReport::kRequestsMeasurementFlag.
  bool IsUplinkMeasurementRequested() const;

 private:
  void Handle(Time now, store::ReplicaId sender, const Offer& offer);
  void Handle(Time now, store::ReplicaId sender, const Segment& segment);
  void Handle(Time now, store::ReplicaId sender, const Ack& ack);
  void Handle(Time now, store::ReplicaId sender, const Reject& reject);
  void Handle(Time now, store::ReplicaId sender, const Release& release);
  void Handle(Time now, store::ReplicaId sender, const RecordNotice& notice);
  void Handle(Time now, store::ReplicaId sender, const StepDown& step_down);
  void Handle(Time now, store::ReplicaId sender, const CommitNotice& notice);
  void Handle(Time now, store::ReplicaId sender, const LeaseQuery& query);
  void Handle(Time now, store::ReplicaId sender, const LeaseReturn& lease_return);
  void Handle(Time now, store::ReplicaId sender, const WitnessQuery& query);
  void Handle(Time now, store::ReplicaId sender, const WitnessReport& report);

  // Changes the role if the newest record requires it.
  void Reconcile(Time now);
  // Must precede each message, transaction and change of the table that depends on what it saves.
  void Save();
  bool IsIdle() const;
  bool MayHoldLastCopy() const;

  Context& context_;
  ReplicatedState& state_;
  RecordClient records_;
  PeerHistory history_;
  // Exactly one of the two has a value.
  std::optional<Owner> owner_;
  std::optional<Follower> follower_;
  SavedReplica saved_;
  Time idle_since_ = kNever;
};

}  // namespace shardnat::replication
