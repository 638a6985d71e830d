#pragma once

#include <optional>
#include <utility>

#include "etcd/messages.h"

namespace shardnat::etcd {

// The position of a watch in the store's history. It lets an interrupted watch resume without a
// listing, and detects a store whose history is no longer the one that was being followed.
class WatchCursor {
 public:
  // Starts after `listing`. The first watch starts at revision() + 1.
  explicit WatchCursor(const EntryBatch& listing);

  // Every write up to this revision has been delivered, unless TakeGap() reports otherwise.
  store::Revision revision() const { return revision_; }

  // False from PrepareResumption() until the watch has repeated the last known write.
  bool IsVerified() const { return !needs_verification_; }

  // Returns the start revision for a watch that replaces an interrupted one. That watch repeats the
  // last known write, which Advance() verifies.
  store::Revision PrepareResumption();

  // Returns those of `events` that are new: etcd before 3.4.25 can repeat old ones. Fails with
  // kDataLoss if a resumed watch does not repeat the last known write.
  absl::StatusOr<EntryBatch> Advance(std::vector<WatchEvent> events);

  // Returns whether Advance() has passed a revision without an event since the last call. That is a
  // write to another prefix, or an event that etcd before 3.4.31 has lost in a compaction.
  bool TakeGap() { return std::exchange(has_gap_, false); }

 private:
  store::Revision revision_;
  std::optional<WatchEvent> last_event_;
  bool needs_verification_ = false;
  bool has_gap_ = false;
};

}  // namespace shardnat::etcd
