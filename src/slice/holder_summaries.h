#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "slice/slice_context.h"
#include "slice/summary_messages.h"

namespace shardnat::slice {

// A home's copies of the summaries of its buckets' previous holders. A holder gains no flow in a
// bucket while the bucket's home stays the same, so a flow's absence from a summary counts as a
// confirmed miss under later map versions too, until the home gains another bucket of that holder.
class HolderSummaries {
 public:
  explicit HolderSummaries(SliceContext& context) : context_(context) {}

  // Must be called after each change of the context's map, which must not be null.
  void HandleMapChange();
  // `flow` must be in a bucket whose home is this slice. True if there is no valid summary.
  bool MayHaveFlow(SliceId holder, const packet::FlowKey& flow) const;

  bool HasHolders() const { return !holders_.empty(); }

  // Returns false if `bytes` are malformed.
  bool HandlePage(SliceId holder, Bytes bytes);
  // Sends the requests that are due, and returns the time of the next call.
  Time Poll(Time now);

 private:
  using HashSet = absl::flat_hash_set<FlowHash>;

  struct Transfer {
    SummaryId id = 0;
    uint32_t offset = 0;
    HashSet hashes;
    Time request_time = Time::min();
  };
  struct Holder {
    MapVersion min_version = 0;  // An older summary may omit a bucket.
    std::optional<HashSet> hashes;
    std::optional<Transfer> transfer;
  };

  // Adopts the context's map, and keeps only the summaries that it needs and leaves valid.
  void UpdateHolders();

  SliceContext& context_;
  placement::MapPointer map_;
  absl::btree_map<SliceId, Holder> holders_;
  Time poll_time_ = kNever;
  Time refresh_time_ = kNever;
};

}  // namespace shardnat::slice
