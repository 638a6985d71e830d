#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "cluster/cluster_options.h"
#include "cluster/manifest.h"
#include "cluster/underlay_switch.h"

namespace shardnat::cluster {

// Real processes in network namespaces that have no route out. All state is in a directory, so this
// handle can be copied and used from several threads and processes. The cluster outlives it.
class LocalCluster {
 public:
  // Returns once the cluster is healthy. A failed start leaves no process or namespace. The nodes
  // run the calling executable, which must be `shardnat`.
  static absl::StatusOr<LocalCluster> Create(const std::filesystem::path& state_directory,
                                             const ClusterOptions& options);
  // Creates the machines of `manifest` that are not remote, and starts no node. The caller connects
  // the switch's trunk to those of the other parts.
  static absl::StatusOr<LocalCluster> CreatePart(const Manifest& manifest);
  static absl::StatusOr<LocalCluster> Open(const std::filesystem::path& state_directory);

  // Kills every process in the cluster's namespaces but the caller, and removes the namespaces and
  // the cluster's files, except for the logs.
  absl::Status Destroy() const;

  // The current machines, with their addresses, namespaces and processes.
  absl::StatusOr<Manifest> GetManifest() const;

  // Adds a namespace on the underlay for a process of the caller's, or returns the existing one of
  // that name. Use os::RunInNetworkNamespace() or os::Command to run in it.
  absl::StatusOr<Machine> AddGuestMachine(std::string_view name) const;

  // Starts one more shard, which takes no traffic before ShardAction::kAdd.
  absl::StatusOr<ShardId> StartSpareShard() const;

  // SIGKILL. If `is_silent`, the whole machine is lost: its other processes and its XDP program
  // end too, and it sends and receives nothing until StartNode().
  absl::Status CrashNode(std::string_view name, bool is_silent = true) const;
  // SIGTERM; returns once the process has exited.
  absl::Status StopNode(std::string_view name) const;
  absl::Status PauseNode(std::string_view name) const;
  absl::Status ResumeNode(std::string_view name) const;
  // Starts a node that is not running. `settings` ("KEY=VALUE") apply to this run only.
  absl::Status StartNode(std::string_view name, std::span<const std::string> settings = {}) const;

  // Drops the packets of `links` in the kernel. Cuts add up, and may overlap.
  absl::StatusOr<CutId> CutLinks(std::span<const Link> links) const;
  absl::Status RestoreLinks(CutId cut) const;
  absl::Status RestoreAllLinks() const { return RestoreLinks(kAllCuts); }

 private:
  explicit LocalCluster(std::filesystem::path state_directory)
      : state_directory_(std::move(state_directory)) {}

  std::filesystem::path state_directory_;
};

}  // namespace shardnat::cluster
