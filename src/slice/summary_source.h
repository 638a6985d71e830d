#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "slice/slice_context.h"
#include "slice/summary_messages.h"

namespace shardnat::slice {

// Serves a previous holder's summaries to the homes of its buckets, during one epoch.
class SummarySource {
 public:
  using HashesByHome = absl::flat_hash_map<SliceId, std::vector<FlowHash>>;

  SummarySource(SliceContext& context, Epoch epoch)
      : context_(context), id_(SummaryId{epoch} << 32) {}

  // A barrier must have confirmed that `hashes` cover every flow that the slice can have in the
  // buckets of other homes, under map `version`.
  void PublishSummaries(MapVersion version, HashesByHome hashes);
  // Returns false if `bytes` are malformed.
  bool HandleRequest(SliceId home, Bytes bytes);

 private:
  void AnswerOrDeferRequest(SliceId home, const SummaryRequest& request);

  SliceContext& context_;
  SummaryId id_;
  MapVersion version_ = 0;
  HashesByHome hashes_;
  absl::btree_map<SliceId, SummaryRequest> deferred_requests_;  // They need a newer version.
};

}  // namespace shardnat::slice
