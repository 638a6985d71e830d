#include "nat/detach_scan.h"

#include <algorithm>
#include <utility>

namespace shardnat::nat {

Time DetachScan::Poll(Time now, absl::FunctionRef<void(Session&)> visit) {
  // A million sessions a second, for about 1% of a core.
  constexpr SessionId kStepSize = 1024;
  if (scanned_vms_.empty()) {
    if (queued_vms_.empty()) return kNever;
    std::swap(scanned_vms_, queued_vms_);
    next_id_ = 0;
  }
  if (now < next_step_time_) return next_step_time_;
  next_step_time_ = GetNextMultiple(now, kTickStepInterval);
  for (const SessionId end = std::min(next_id_ + kStepSize, store_.GetIdLimit()); next_id_ < end;) {
    Session* session = store_.GetSession(next_id_++);
    if (session != nullptr && scanned_vms_.contains(session->vm)) visit(*session);
  }
  if (next_id_ == store_.GetIdLimit()) scanned_vms_.clear();
  return next_step_time_;
}

}  // namespace shardnat::nat
