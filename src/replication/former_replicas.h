#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "replication/messages.h"
#include "replication/replica_status.h"

namespace shardnat::replication {

// What one replica knows of the leases of SliceRecord::former_replicas. It measures each from when
// it first saw the entry, which was after the replacement. See journal/long-lease.md.
class FormerReplicas {
 public:
  explicit FormerReplicas(Context& context) : context_(context) {}

  // `record` is the newest, and its owner knows it, so it commits nothing more with those replicas.
  void HandleRecord(Time now, const store::SliceRecord& record);
  // A snapshot dates the creation of each session later by its own delay, up to `now`.
  void HandleSnapshot(Time now);
  // This replica becomes the owner. No listed lease lasts beyond `max_end_time`.
  void HandlePromotion(Time max_end_time);
  void HandleLeaseReturn(Time now, store::ReplicaId sender, const LeaseReturn& lease_return);
  // Some replica may have translated unseen packets until `now`.
  void RecordReturn(Time now) { last_return_time_ = now; }

  // Only as the owner of `record`. Asks for the leases, and returns the time of the next call.
  Time Poll(Time now, const store::SliceRecord& record);

  bool HasEnded(Time now, const store::FormerReplica& entry) const;
  // The leases that are neither returned nor, as of the last Poll(), expired.
  StaleLease GetStaleLease() const;
  std::vector<LeaseHolder> ListHolders(Time now) const;

 private:
  struct Lease {
    Time start_time;
    Time end_time;
    Time next_query_time;
    bool has_ended = false;
  };

  // What identifies the machine of a replica.
  using Location = std::pair<std::string, Endpoint>;

  void RecordLocations(const store::SliceRecord& record);
  void EndLease(Time now, Lease& lease);
  // Whether a later process of the entry's shard runs on the same machine.
  bool IsDisabled(const store::FormerReplica& entry);
  void SendQuery(const store::FormerReplica& entry, const store::SliceRecord& record);

  Context& context_;
  std::map<store::FormerReplica, Lease> leases_;
  // Of the record's replicas and former ones. A store that loses a registration forgets this.
  std::map<store::ReplicaId, Location> locations_;
  Duration max_lease_{};
  Time last_return_time_ = Time::min();
};

}  // namespace shardnat::replication
