#pragma once

#include <vector>

#include "absl/status/status.h"
#include "sim/cluster.h"

namespace shardnat::sim {

// The operator's commands. They reach the store regardless of network rules, return the refusals of
// store/actions.h, and let no time pass.
class Administrator {
 public:
  Administrator(World& world, StoreService& store, Cluster& cluster)
      : world_(world), store_(store), cluster_(cluster) {}

  // Starts `count` new shards and creates their slices, and returns the first one's node. They get
  // their buckets later, once all of these slices are protected.
  Node AddShards(int count = 1);
  bool IsAddingShards() const { return pending_addition_count_ > 0; }  // Or addresses.

  absl::Status DrainShard(Node shard);
  absl::Status UndrainShard(Node shard);
  absl::Status EvacuateShard(Node shard);
  absl::Status RemoveShard(Node shard);
  absl::Status ResetSlice(SliceId slice, Node new_owner);
  absl::Status ReopenSlice(SliceId slice);
  // See also SafetyChecker::ExpectSessionCap().
  void SetTenantSettings(TenantId tenant, const store::TenantSettings& settings);

  // Defined in administrator_addresses.cc. New groups start on the first `shard_limit` active
  // shards, and the addresses enter the map once both replicas announce them.
  absl::Status AddAddresses(Ipv4Prefix prefix, store::SliceKind kind, size_t shard_limit);
  absl::StatusOr<Ipv4Address> AllocateAddress(TenantId tenant);
  absl::Status ReleaseAddress(Ipv4Address address);
  absl::Status DrainAddress(Ipv4Address address, bool is_drained);

 private:
  absl::Status ExecutePlan(std::string_view command, Node shard,
                           const absl::StatusOr<store::Transaction>& plan) {
    return ExecutePlan(command, ToString(shard), plan);
  }
  absl::Status ExecutePlan(std::string_view command, const std::string& subject,
                           const absl::StatusOr<store::Transaction>& plan);
  void PlaceWhenProtected(const std::vector<ShardId>& shards);
  bool IsAnnounced(const store::AddressBlock& block) const;
  void ActivateWhenAnnounced(Ipv4Prefix prefix);
  uint64_t ReadWallClockUs() const { return world_.now().time_since_epoch() / 1us; }

  World& world_;
  StoreService& store_;
  Cluster& cluster_;
  int pending_addition_count_ = 0;
};

}  // namespace shardnat::sim
