#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "config/host_config.h"
#include "os/state_file.h"

namespace shardnat::config {

// The VMs that were attached to or detached from a running host agent. A change overrides that VM's
// entry in the configuration file, unless the entry has a greater move counter.
class VmChanges {
 public:
  // An empty `path` or a missing file holds no changes.
  static absl::StatusOr<VmChanges> Load(const std::filesystem::path& path);
  absl::Status Save(os::StateFile& file) const;

  // Fails if the host already has an attachment of the VM with a greater move counter.
  absl::Status AttachVm(const VmConfig& vm, const std::vector<VmConfig>& configured_vms);
  // Like AttachVm(), but a VM that is attached by its entry in `configured_vms` stays dependent on
  // that entry: it has the entry's device, and is attached only while the entry exists.
  absl::Status RefreshVm(const VmConfig& vm, const std::vector<VmConfig>& configured_vms);
  // Fails if the VM is not attached.
  absl::Status DetachVm(VmId id, const std::vector<VmConfig>& configured_vms);

  // Returns the attached VMs, ordered by id.
  std::vector<VmConfig> ApplyTo(const std::vector<VmConfig>& configured_vms) const;

 private:
  struct Change {
    VmConfig vm;
    bool is_detached = false;
    bool is_configured = false;  // Only `vm.attachment` differs from the entry. See RefreshVm().
  };

  std::map<VmId, Change> MergeWith(const std::vector<VmConfig>& configured_vms) const;

  std::map<VmId, Change> changes_;
};

}  // namespace shardnat::config
