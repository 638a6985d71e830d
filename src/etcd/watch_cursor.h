#pragma once

#include <optional>

#include "etcd/messages.h"

namespace shardnat::etcd {

// The position of a watch in the store's history. It lets an interrupted watch resume without a
// listing, and detects a store whose history is no longer the one that was being followed.
class WatchCursor {
 public:
  // Starts after `listing`. The first watch starts at revision() + 1.
  explicit WatchCursor(const EntryBatch& listing);

  // Every write up to this revision has been delivered.
  store::Revision revision() const { return revision_; }

  // Returns the start revision for a watch that replaces an interrupted one. That watch repeats the
  // last known write, which Advance() verifies.
  store::Revision PrepareResumption();

  // Returns those of `events` that are new: etcd before 3.4.25 can repeat old ones. Fails with
  // kDataLoss if a resumed watch does not repeat the last known write.
  absl::StatusOr<EntryBatch> Advance(std::vector<WatchEvent> events);

 private:
  store::Revision revision_;
  std::optional<WatchEvent> last_event_;
  bool needs_verification_ = false;
};

}  // namespace shardnat::etcd
