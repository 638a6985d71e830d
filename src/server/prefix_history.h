#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"
#include "os/state_file.h"
#include "store/cluster_state.h"

namespace shardnat::server {

// Records the prefix of every slice of the cluster on the shard's disk. That outlasts an etcd that
// loses its data while no shard runs, after which the prefixes would count as never used.
class PrefixHistory {
 public:
  // Reads the file in `directory`, if there is one. An empty `directory` records nothing.
  static absl::StatusOr<PrefixHistory> Load(const std::filesystem::path& directory);

  // Sets `lost_slices` to the recorded slices that `state` lacks, and `lost_timeout`.
  void CompleteRegistration(const store::ClusterState& state,
                            store::ShardRegistration& registration) const;

  // Writes the file if `state` has a slice that the file lacks, or another longest timeout.
  absl::Status RecordSlices(const store::ClusterState& state);

 private:
  std::optional<os::StateFile> file_;
  store::PrefixEpochs epochs_;
  Duration longest_timeout_{};  // Of any tenant.
};

}  // namespace shardnat::server
