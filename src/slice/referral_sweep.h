#pragma once

#include "absl/container/btree_map.h"
#include "slice/referral_table.h"

namespace shardnat::slice {

// Removes the referrals whose sessions have ended. It lists every referral to its target in turn,
// and the target revokes those without a session.
class ReferralSweep {
 public:
  ReferralSweep(SliceContext& context, ReferralTable& referrals, replication::Log& log)
      : context_(context), referrals_(referrals), log_(log) {}

  // The context's map must be no older than the version floor. `last_id` is that of the newest
  // referral. Returns the time of the next call.
  Time Poll(Time now, ReferralId last_id);
  void HandleRevocations(SliceId target, const proto::ReferralList& revoked);

 private:
  void AddToMessage(const packet::FlowKey& flow, const Referral& referral);

  SliceContext& context_;
  ReferralTable& referrals_;
  replication::Log& log_;

  ReferralTable::Cursor cursor_;  // Absent between two passes.
  Time next_step_time_ = Time::min();
  Time next_pass_time_ = Time::min();
  // A pass skips the referrals made since the previous one began, whose first packets may still be
  // on their way.
  ReferralId last_listed_id_;
  ReferralId last_id_at_pass_start_;
  absl::btree_map<SliceId, proto::OverflowMessage> unsent_messages_;  // By target.
};

}  // namespace shardnat::slice
