#pragma once

#include <optional>
#include <string_view>

#include "replication/record_client.h"
#include "replication/witness.h"

namespace shardnat::replication {

// For an owner that the buddy or a witness still hears.
inline constexpr Duration kMaxLivenessProofTimeout = 2s;

// An owner without a link to its buddy proves that it runs by rewriting the record. Returns for how
// long the buddy waits for the next rewrite after `proof_count` of them. It starts short, because
// the owner may be about to notice that it has lost its fabric too.
Duration GetLivenessProofTimeout(uint64_t proof_count);

// A follower's changes to the slice record: the takeover from a failed owner, and the reset after
// the loss of both replicas. See journal/takeover-witnesses.md.
class FailureDetector {
 public:
  struct Attempt {
    uint64_t generation = 0;  // Of the record that the swap would write.
    Time start_time;
    std::string_view cause;
  };

  FailureDetector(Context& context, RecordClient& records);

  // The owner's replica has sent a message of its stream.
  void HandleOwnerMessage(Time now);
  void HandleFabricInput(Time now, bool is_copy, bool is_confirmed);
  void HandleWitnessReport(Time now, store::ReplicaId sender, const WitnessReport& report);
  void HandleRecordNotice(const store::SliceRecord& record);

  // For a follower that a swap names as the owner, and that has no StepDown. Returns true once no
  // reachable shard knows that it has been replaced in another history of the store. Must be
  // repeated before each Poll() while IsVerifyingSwap().
  bool VerifySwap(Time now);
  bool IsVerifyingSwap() const {
    return suspicion_ && suspicion_->is_of_swap && records_.record().owner == context_.self;
  }

  // `is_buddy`: the record names this replica as the buddy, and it has its table. The owner has
  // offered it the record of `offered_generation`. Returns the time of the next call.
  Time Poll(Time now, bool is_buddy, uint64_t offered_generation);

  // Whether the owner is silent, and has only recently rewritten the record.
  bool IsAwaitingLivenessProof(Time now) const {
    return record_.generation > contact_generation_ &&
           now < record_change_time_ + kMaxLivenessProofTimeout;
  }
  uint64_t contact_generation() const { return contact_generation_; }
  // The id of the store at the owner's last message, or 0 if it is unknown.
  store::StoreId contact_store_id() const { return contact_store_id_; }
  void set_contact_store_id(store::StoreId id) { contact_store_id_ = id; }
  const Attempt& last_takeover_attempt() const { return last_takeover_attempt_; }

 private:
  // A failure that seems to have lasted for `duration`, under one version of the record.
  struct Suspicion {
    Time next_query_time;
    Duration duration{};  // Leaves out the stalls of this worker, which others may have shared.
    std::optional<WitnessSet> witnesses;
    // The `duration` since which the fabric has sent the slice's input here instead of to the
    // owner.
    std::optional<Duration> reroute_start;
    Duration stall_start = Duration::max();  // Likewise, while this replica has had no lease.

    bool is_of_swap = false;  // See VerifySwap().
    // The record of the other history, and whether one of its replicas has accepted the swap.
    std::optional<store::SliceRecord> fork;
    bool is_fork_abandoned = false;
  };

  void HandleRecordChange(Time now);
  // Whether the store shows newer incarnations of both recorded replicas.
  bool AreBothReplicasLost() const;
  bool HasRestarted(store::ReplicaId replica) const;
  // Whether the owner and SliceRecord::outgoing_buddy, if there is one, can no longer renew the
  // lease of the previous record. Otherwise tells that buddy of its replacement.
  bool ConfirmDismissal(Time now, uint64_t offered_generation);
  // Starts or continues the suspicion. Queries the witnesses once it has lasted for `query_delay`.
  // Returns nothing before that, and while a reachable witness may know a later record.
  std::optional<WitnessSet::Summary> QueryWitnesses(Time now, Duration query_delay,
                                                    std::optional<ShardId> excluded_shard);
  // Waits only until the witnesses have had time to report a later record.
  bool ConfirmRecord(Time now, std::optional<ShardId> excluded_shard);
  bool ShouldReplaceSilentOwner(Time now, bool is_link_up);
  // For how long a suspicion must last before the witnesses are queried.
  Duration GetQueryDelay(Time now, bool is_link_up) const;
  bool HasRecentInput(Time now) const;
  Duration GetQueryDuration(const WitnessSet::Summary& witnesses) const;
  // Whether a witness, or a store that has not been replaced, would know of a later record.
  bool CanTrustRecord(Time now);
  void PollTakeover(Time now, uint64_t offered_generation);
  void PollReset(Time now);

  Context& context_;
  RecordClient& records_;

  store::SliceRecord record_;  // As of the last Poll().
  Time record_change_time_ = Time::min();
  uint64_t contact_generation_;  // Each later generation counts as a proof of liveness.
  store::StoreId contact_store_id_ = 0;
  Time last_owner_message_time_ = Time::min();
  Time last_input_time_ = Time::min();  // Since the owner was last heard.
  std::optional<Suspicion> suspicion_;
  Attempt last_takeover_attempt_;
  bool is_outgoing_buddy_dismissed_ = false;
  Time next_dismissal_time_ = Time::min();
};

}  // namespace shardnat::replication
