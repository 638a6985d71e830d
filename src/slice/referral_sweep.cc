#include "slice/referral_sweep.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace shardnat::slice {
namespace {

constexpr int kReferralsPerStep = 64;
// Steps follow each other sooner if a pass would otherwise exceed its maximum duration.
constexpr Duration kStepInterval = 5ms;
constexpr Duration kMaxPassDuration = 10s;

}  // namespace

Time ReferralSweep::Poll(Time now, ReferralId last_id) {
  if (!cursor_ && referrals_.GetCount() == 0) return kNever;
  if (now < next_step_time_) return next_step_time_;
  if (!cursor_) {
    last_listed_id_ = std::exchange(last_id_at_pass_start_, last_id);
    next_pass_time_ = now + context_.settings.release_scan_interval;
  }
  std::vector<std::pair<packet::FlowKey, Referral>> orphans;
  const bool is_finished = referrals_.Scan(
      cursor_, kReferralsPerStep, [&](const packet::FlowKey& flow, const Referral& referral) {
        if (context_.map->FindSlice(referral.slice) == nullptr) {
          orphans.emplace_back(flow, referral);
        } else if (referral.id <= last_listed_id_) {
          AddToMessage(flow, referral);
        }
      });
  for (const auto& [flow, referral] : orphans) referrals_.Remove(flow, referral, log_);
  if (!is_finished) {
    const auto step_count = static_cast<int64_t>(referrals_.GetCount() / kReferralsPerStep + 1);
    return next_step_time_ = now + std::min(kStepInterval, kMaxPassDuration / step_count);
  }
  for (const auto& [target, message] : std::exchange(unsent_messages_, {})) {
    SendOverflowMessage(context_, target, message);
  }
  cursor_.reset();
  return next_step_time_ = std::max(next_pass_time_, now + kStepInterval);
}

void ReferralSweep::AddToMessage(const packet::FlowKey& flow, const Referral& referral) {
  proto::OverflowMessage& message = unsent_messages_[referral.slice];
  proto::ReferralList& list = *message.mutable_referrals_to_check();
  EncodeReferral(flow, referral, *list.add_referrals());
  if (list.referrals_size() < kMaxReferralsPerMessage) return;
  SendOverflowMessage(context_, referral.slice, message);
  unsent_messages_.erase(referral.slice);
}

void ReferralSweep::HandleRevocations(SliceId target, const proto::ReferralList& revoked) {
  for (const proto::Referral& referral : revoked.referrals()) {
    referrals_.Remove(DecodeFlow(referral.flow()), {target, DecodeReferral(referral).id}, log_);
  }
}

}  // namespace shardnat::slice
