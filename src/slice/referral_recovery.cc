#include "slice/referral_recovery.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

constexpr Duration kRetransmissionInterval = 100ms;

}  // namespace

Time ReferralRecovery::Poll(Time now) {
  Time deadline = kNever;
  for (const placement::SliceEntry& slice : context_.map->slices()) {
    if (slice.id == context_.id) continue;
    Transfer& transfer = transfers_[slice.id];
    if (transfer.request_time <= now) {
      transfer.request_time = now + kRetransmissionInterval;
      proto::OverflowMessage message;
      message.mutable_recovery_request()->set_referrer_epoch(epoch_);
      *message.mutable_recovery_request()->mutable_cursor() = transfer.cursor;
      SendOverflowMessage(context_, slice.id, message);
    }
    deadline = std::min(deadline, transfer.request_time);
  }
  return deadline;
}

bool ReferralRecovery::AcceptPage(SliceId source, const proto::RecoveryPage& page) {
  const auto found = transfers_.find(source);
  if (found == transfers_.end()) return false;
  Transfer& transfer = found->second;
  const proto::RecoveryRequest& request = page.request();
  if (transfer.request_time == kNever || request.referrer_epoch() != epoch_ ||
      request.cursor().epoch() != transfer.cursor.epoch() ||
      request.cursor().session_id() != transfer.cursor.session_id()) {
    return false;
  }
  transfer = {page.next_cursor(), page.has_next_cursor() ? Time::min() : kNever};
  return true;
}

}  // namespace shardnat::slice
