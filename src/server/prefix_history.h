#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "store/cluster_state.h"

namespace shardnat::server {

// Records on the shard's disk that its prefix has had slices. That outlasts an etcd that loses its
// data while no shard runs, after which the prefix would count as never used.
class PrefixHistory {
 public:
  // Reads the file in `directory`, if there is one. An empty `directory` records nothing.
  static absl::StatusOr<PrefixHistory> Load(const std::filesystem::path& directory, ShardId shard,
                                            Ipv4Prefix prefix);

  // See store::ShardRegistration::used_epoch.
  Epoch used_epoch() const { return used_epoch_; }

  // Writes the file if `state` has a later native slice of the shard than the file knows.
  absl::Status RecordSlices(const store::ClusterState& state);

 private:
  std::filesystem::path path_;
  ShardId shard_{};
  Ipv4Prefix prefix_;
  Epoch used_epoch_ = 0;
};

}  // namespace shardnat::server
