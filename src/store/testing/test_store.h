#pragma once

#include "base/check.h"
#include "store/actions.h"
#include "store/cluster_state_builder.h"
#include "store/testing/memory_store.h"

namespace shardnat::store {

// A MemoryStore with one observer whose state is always current.
class TestStore {
 public:
  static ShardRegistration MakeRegistration(uint8_t number) {
    return {.id = ShardId{number},
            .incarnation = 100,
            .endpoint = {Ipv4Address::FromOctets(192, 0, 2, number), 7000},
            .prefix = {Ipv4Address::FromOctets(198, 18, number, 0), 28}};
  }

  const ClusterState& state() const { return *state_; }
  const MemoryStore& store() const { return store_; }

  TransactionResult ExecuteTransaction(const Transaction& transaction) {
    TransactionResult result = store_.Execute(transaction);
    state_ = builder_.ApplyChanges(store_.revision(), store_.ListChanges(state_->revision));
    return result;
  }
  Outcome Execute(const absl::StatusOr<Transaction>& transaction) {
    return ExecuteTransaction(transaction.value()).outcome;
  }

  void Apply(const absl::StatusOr<Transaction>& transaction) {
    SHARDNAT_CHECK(Execute(transaction) == Outcome::kApplied);
  }

  void AddShard(uint8_t number) {
    ShardRegistration registration = MakeRegistration(number);
    Apply(PlanRegistration(state(), registration));
    Apply(PlanSliceCreation(state(), registration.id));
    Random random(number);
    Apply(PlanPlacement(state(), {&registration.id, 1}, random, 251));
  }

  void RestoreBackup(MemoryStore backup) {
    store_ = std::move(backup);
    state_ = builder_.ApplyListing(store_.revision(), store_.ListChanges());
  }

 private:
  MemoryStore store_;
  ClusterStateBuilder builder_;
  ClusterStatePointer state_ = builder_.ApplyListing(store_.revision(), {});
};

}  // namespace shardnat::store
