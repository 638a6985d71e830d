#include "slice/referral_recovery.h"

#include <algorithm>
#include <utility>

namespace shardnat::slice {
namespace {

constexpr Duration kRetransmissionInterval = 100ms;

}  // namespace

Time ReferralRecovery::Poll(Time now, bool needs_only_orphans) {
  const MapVersion removal_version = context_.map->GetLastRemovalVersion();
  if (std::exchange(removal_version_, removal_version) != removal_version) transfers_.clear();
  Time deadline = kNever;
  for (const placement::SliceEntry& slice : context_.map->slices()) {
    if (slice.id == context_.id) continue;
    Transfer& transfer = transfers_[slice.id];
    if (transfer.request_time <= now) {
      transfer.request_time = now + kRetransmissionInterval;
      proto::OverflowMessage message;
      proto::RecoveryRequest& request = *message.mutable_recovery_request();
      request.set_referrer_epoch(epoch_);
      *request.mutable_cursor() = transfer.cursor;
      request.set_removal_version(removal_version_);
      request.set_needs_only_orphans(needs_only_orphans);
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
      request.removal_version() != removal_version_ ||
      request.cursor().epoch() != transfer.cursor.epoch() ||
      request.cursor().session_id() != transfer.cursor.session_id()) {
    return false;
  }
  transfer = {page.next_cursor(), page.has_next_cursor() ? Time::min() : kNever};
  return true;
}

}  // namespace shardnat::slice
