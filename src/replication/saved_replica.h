#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "replication/messages.h"
#include "store/slice_record.h"

namespace shardnat::replication {

// An owner's process can restart this often within one epoch. Then its buddy takes over.
inline constexpr uint32_t kResumptionBitCount = 8;
inline constexpr uint32_t kMaxResumptionCount = (1 << kResumptionBitCount) - 1;

// What a replica saves beside its table before it acts on it, so that the next process of the
// shard is the same replica, as after a pause.
struct SavedReplica {
  store::SliceRecord record;
  Epoch owned_epoch = 0;          // The last in which it has acted as the owner.
  uint32_t resumption_count = 0;  // The restarts in that epoch.
  // Of the record under which it has last proposed a learner. That write may still apply.
  uint64_t proposal_generation = 0;
  // The last Offer that it has accepted as follower.
  StreamId offered_stream;
  store::SliceRecord offered_record;
  store::StoreId contact_store_id = 0;  // See FailureDetector::contact_store_id().

  bool operator==(const SavedReplica&) const = default;
};

// A replica as its previous process has left it.
struct Resumption {
  SavedReplica saved;
  bool has_table = false;
  Time lease_end_time = Time::min();
};

std::string EncodeSavedReplica(const SavedReplica& replica);
absl::StatusOr<SavedReplica> DecodeSavedReplica(SliceId slice, Bytes bytes);

}  // namespace shardnat::replication
