#pragma once

#include "absl/container/flat_hash_set.h"
#include "base/random.h"
#include "store/cluster_state.h"

namespace shardnat::shard {

// Submits ClusterState::repairs. Every shard does so, in its own random order and a few at a time,
// so that together they restore the store quickly without each writing every key.
class StoreRepairer {
 public:
  StoreRepairer(store::StoreClient& store, Random random)
      : store_(store), random_(std::move(random)) {}

  // Returns false if this object did not submit request `id`.
  bool HandleStoreResult(store::RequestId id) { return pending_requests_.erase(id) > 0; }

  // Returns the time of the next call.
  Time Poll(Time now, const store::ClusterState& state, Duration retry_interval);

 private:
  store::StoreClient& store_;
  Random random_;
  absl::flat_hash_set<store::RequestId> pending_requests_;
  Time next_batch_time_{};
};

}  // namespace shardnat::shard
