#include "replication/replaced_buddies.h"

#include <algorithm>

namespace shardnat::replication {

void ReplacedBuddies::AddBuddy(store::ReplicaId buddy, uint64_t generation, StaleLease lease) {
  std::erase_if(replacements_, [&](const auto& entry) {
    return entry.second.lease.end_time <= lease.replacement_time;
  });
  replacements_[buddy] = {generation, lease};
}

void ReplacedBuddies::HandleLeaseReturn(store::ReplicaId buddy, uint64_t generation) {
  const auto entry = replacements_.find(buddy);
  if (entry != replacements_.end() && entry->second.generation <= generation) {
    replacements_.erase(entry);
  }
}

StaleLease ReplacedBuddies::GetStaleLease() const {
  StaleLease latest = inherited_;
  for (const auto& [buddy, replacement] : replacements_) {
    latest = {std::max(latest.replacement_time, replacement.lease.replacement_time),
              std::max(latest.end_time, replacement.lease.end_time)};
  }
  return latest;
}

}  // namespace shardnat::replication
