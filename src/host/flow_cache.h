#pragma once

#include <optional>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "packet/flow_key.h"

namespace shardnat::host {

// Remembers the slice that has a flow's session. A missing or wrong entry costs one lookup among
// the slices, so entries are evicted freely: those unused for one whole generation.
class FlowCache {
 public:
  // `capacity` is at least 2.
  explicit FlowCache(size_t capacity) : generation_capacity_(capacity / 2) {}

  std::optional<SliceId> FindSlice(const packet::FlowKey& flow);
  void Insert(const packet::FlowKey& flow, SliceId slice);
  void Erase(const packet::FlowKey& flow);
  void EraseSlices(absl::FunctionRef<bool(SliceId)> should_erase);
  // Must be called regularly.
  void EvictIdleEntries(Time now);

  size_t GetSize() const { return current_.size() + previous_.size(); }

 private:
  size_t generation_capacity_;
  Time generation_end_ = Time::min();
  absl::flat_hash_map<packet::FlowKey, SliceId> current_;
  absl::flat_hash_map<packet::FlowKey, SliceId> previous_;
};

}  // namespace shardnat::host
