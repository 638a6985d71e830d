#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "store/slice_record.h"

namespace shardnat::replication {

// A partial buddy translates the sessions that it has received so far, and cannot take over.
enum class Role : uint8_t { kNone, kLearner, kPartialBuddy, kBuddy, kOwner };

// Whether both replicas are alive and in sync, as the owner sees it, or why they are not.
enum class Protection : uint8_t {
  kProtected,
  kNotOwner,
  kNoBuddy,
  kBuddyVersionMismatch,
  kBuddyRestarted,
  kBuddyUnreachable,
  kBuddySlow,
  kBuddySynchronizing,
};

// In snake_case, as status output shows them.
std::string_view GetName(Role role);
std::string_view GetName(Protection protection);

// A former replica that has not returned its lease.
struct LeaseHolder {
  ShardId shard{};
  Duration remaining{};
};

struct ReplicaStatus {
  store::SliceRecord record;
  Role role = Role::kNone;
  bool may_translate = false;  // See Replica::GetTranslationEndTime().
  // False if the exit of this process would leave the table on a replica that keeps running.
  bool may_hold_last_copy = false;
  Protection protection = Protection::kNotOwner;

  // As owner.
  bool has_lease = false;
  std::optional<ShardId> learner;
  uint64_t uncommitted_record_count = 0;
  std::vector<LeaseHolder> lease_holders;
};

}  // namespace shardnat::replication
