#include "shard/store_repairer.h"

#include <algorithm>

namespace shardnat::shard {
namespace {

constexpr size_t kBatchSize = 16;

}  // namespace

Time StoreRepairer::Poll(Time now, const store::ClusterState& state, Duration retry_interval) {
  if (state.repairs.empty() || !pending_requests_.empty()) return kNever;
  if (now < next_batch_time_) return next_batch_time_;
  next_batch_time_ = now + retry_interval;
  const size_t first_index = random_.DrawBelow(state.repairs.size());
  for (size_t offset = 0; offset < std::min(kBatchSize, state.repairs.size()); ++offset) {
    pending_requests_.insert(
        store_.Submit(*state.repairs[(first_index + offset) % state.repairs.size()]));
  }
  return kNever;
}

}  // namespace shardnat::shard
