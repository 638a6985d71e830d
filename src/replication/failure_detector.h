#pragma once

#include <string_view>

#include "replication/record_client.h"

namespace shardnat::replication {

// For how long the record must be unchanged before a buddy that has never heard from the owner
// takes over on the reports of a minority of the routers. That owner rewrites the record more
// often.
inline constexpr Duration kLivenessProofTimeout = 3s;

// A follower's changes to the slice record: the takeover from a failed owner, and the reset after
// the loss of both replicas.
class FailureDetector {
 public:
  struct Attempt {
    uint64_t generation = 0;  // Of the record that the swap would write.
    Time start_time;
    std::string_view cause;
  };

  FailureDetector(Time now, Context& context, RecordClient& records);

  // `is_buddy`: the record names this replica as the buddy, and it has its table.
  // `has_stream`: the record's owner has opened a stream to it. Returns the time of the next call.
  Time Poll(Time now, bool is_buddy, bool has_stream);

  const Attempt& last_takeover_attempt() const { return last_takeover_attempt_; }

 private:
  // Whether the store shows newer incarnations of both recorded replicas.
  bool AreBothReplicasLost() const;
  bool HasRestarted(store::ReplicaId replica) const;
  Time PollTakeover(Time now, bool has_stream);
  Time GetTakeoverTime(bool is_owner_reachable) const;
  Time PollReset(Time now);

  Context& context_;
  RecordClient& records_;

  Epoch epoch_;
  Time epoch_start_;  // When this replica learned of `epoch_`.
  uint64_t generation_;
  Time generation_start_;     // Likewise.
  bool has_contact_ = false;  // Whether the owner of `epoch_` has ever reached this replica.
  Time owner_lost_since_ = kNever;
  Time unserved_since_ = kNever;
  Attempt last_takeover_attempt_;
};

}  // namespace shardnat::replication
