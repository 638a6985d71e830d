#pragma once

#include <deque>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::quota {

// A FIFO queue of distinct tenants, each with the time from which it is due.
class RetryQueue {
 public:
  // Has no effect if `tenant` is queued. A tenant is not due before those ahead of it.
  void PushTenant(TenantId tenant, Time due_time) {
    if (members_.insert(tenant).second) entries_.push_back({tenant, due_time});
  }

  std::optional<TenantId> PopDueTenant(Time now) {
    if (GetDeadline() > now) return std::nullopt;
    const TenantId tenant = entries_.front().tenant;
    entries_.pop_front();
    members_.erase(tenant);
    return tenant;
  }

  Time GetDeadline() const { return entries_.empty() ? kNever : entries_.front().due_time; }

 private:
  struct Entry {
    TenantId tenant;
    Time due_time;
  };

  std::deque<Entry> entries_;
  absl::flat_hash_set<TenantId> members_;
};

}  // namespace shardnat::quota
