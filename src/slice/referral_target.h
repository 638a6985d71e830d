#pragma once

#include <deque>

#include "slice/referral.h"
#include "slice/replicated_table.h"

namespace shardnat::slice {

// Answers the slices that refer flows to this one, during one epoch. An answer that states the
// absence of a session follows a revocation and a barrier, so no owner can contradict it later.
class ReferralTarget {
 public:
  ReferralTarget(SliceContext& context, Epoch epoch, ReplicatedTable& table, replication::Log& log)
      : context_(context), epoch_(epoch), table_(table), log_(log) {}

  // Revokes the referrals of `list` that have no session, and names them in the answer.
  void CheckReferrals(SliceId referrer, const proto::ReferralList& list);
  void AnswerRecoveryRequest(SliceId referrer, const proto::RecoveryRequest& request);
  void HandleCommit(replication::LogIndex commit_index);

  // A request is ignored otherwise, and its sender repeats it.
  bool CanAnswer() const;
  void SendAfterBarrier(SliceId destination, proto::OverflowMessage message);

 private:
  struct Answer {
    replication::LogIndex barrier;
    SliceId destination;
    proto::OverflowMessage message;
  };

  SliceContext& context_;
  const Epoch epoch_;
  ReplicatedTable& table_;
  replication::Log& log_;
  std::deque<Answer> answers_;
};

}  // namespace shardnat::slice
