#include "host/flow_cache.h"

#include <utility>

namespace shardnat::host {
namespace {

constexpr Duration kGenerationDuration = 120s;

}  // namespace

std::optional<SliceId> FlowCache::FindSlice(const packet::FlowKey& flow) {
  if (const auto entry = current_.find(flow); entry != current_.end()) return entry->second;
  const auto entry = previous_.find(flow);
  if (entry == previous_.end()) return std::nullopt;
  const SliceId slice = entry->second;
  Insert(flow, slice);
  return slice;
}

void FlowCache::Insert(const packet::FlowKey& flow, SliceId slice) {
  Erase(flow);
  if (current_.size() >= generation_capacity_) previous_ = std::exchange(current_, {});
  current_[flow] = slice;
}

void FlowCache::Erase(const packet::FlowKey& flow) {
  current_.erase(flow);
  previous_.erase(flow);
}

void FlowCache::EraseSlices(absl::FunctionRef<bool(SliceId)> should_erase) {
  for (auto* generation : {&current_, &previous_}) {
    absl::erase_if(*generation, [&](const auto& entry) { return should_erase(entry.second); });
  }
}

void FlowCache::EvictIdleEntries(Time now) {
  if (now < generation_end_) return;
  generation_end_ = now + kGenerationDuration;
  previous_ = std::exchange(current_, {});
}

}  // namespace shardnat::host
