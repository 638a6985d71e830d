#pragma once

#include "absl/container/btree_map.h"
#include "slice/referral.h"

namespace shardnat::slice {

// After a reset, asks every slice of the map for the sessions that this slice has referred to it.
// Each request revokes the referrals of all earlier epochs, so the answers stay complete.
//
// After a forced removal, asks likewise for the orphans, the sessions whose referrer has left the
// map. A slice answers under a map without that referrer, and so creates no orphan afterwards.
class ReferralRecovery {
 public:
  ReferralRecovery(SliceContext& context, Epoch epoch) : context_(context), epoch_(epoch) {}

  // Sends the requests that are due. The context must have a map. Returns the time of the next
  // call, or kNever once every slice of that map has sent its last page.
  Time Poll(Time now, bool needs_only_orphans);
  // Returns whether `page` is the next one of `source`.
  bool AcceptPage(SliceId source, const proto::RecoveryPage& page);

 private:
  struct Transfer {
    proto::SessionCursor cursor;
    Time request_time = Time::min();  // kNever after the last page.
  };

  SliceContext& context_;
  const Epoch epoch_;
  MapVersion removal_version_ = 0;  // Of `transfers_`.
  absl::btree_map<SliceId, Transfer> transfers_;
};

}  // namespace shardnat::slice
