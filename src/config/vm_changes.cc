#include "config/vm_changes.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "config/document.h"
#include "os/file.h"

namespace shardnat::config {
namespace {

constexpr int kFormatVersion = 1;
// Above the size of host::kMaxVmCount entries whose network namespaces have the longest path.
constexpr size_t kMaxFileBytes = 256 << 20;

}  // namespace

absl::StatusOr<VmChanges> VmChanges::Load(const std::filesystem::path& path) {
  VmChanges result;
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) return result;
  ASSIGN_OR_RETURN(TomlReader reader,
                   TomlReader::Load({.path = path, .max_byte_count = kMaxFileBytes}));
  int version = 0;
  reader.Read("version", version);
  if (version != kFormatVersion) {
    return MakeFailedPrecondition("{} has format version {}, but only version {} is supported",
                                  path.string(), version, kFormatVersion);
  }
  for (const std::string& prefix : reader.ListTables("vms")) {
    Change change = {ReadVm(reader, prefix)};
    reader.Read(prefix + "detached", change.is_detached);
    reader.Read(prefix + "configured", change.is_configured);
    result.changes_[change.vm.attachment.vm] = change;
  }
  if (const absl::Status status = reader.Finish(); !status.ok()) {
    return MakeInvalidArgument("{}: {}", path.string(), std::string(status.message()));
  }
  return result;
}

absl::Status VmChanges::Save(os::StateFile& file) const {
  toml::array tables;
  for (const auto& [id, change] : changes_) {
    toml::table table{{"attachment", tunnel::FormatToken(change.vm.attachment)},
                      {"detached", change.is_detached}};
    const VmDeviceFields fields = FormatVmDevice(change.vm.device);
    if (change.vm.device.is_tap) {
      toml::array prefixes;
      for (const std::string& prefix : fields.local_prefixes) prefixes.push_back(prefix);
      table.insert("tap", fields.tap);
      table.insert("local_prefixes", std::move(prefixes));
    } else {
      table.insert("device", fields.device);
      table.insert("network_namespace", fields.network_namespace);
    }
    if (change.is_configured) table.insert("configured", true);
    tables.push_back(std::move(table));
  }
  std::ostringstream text;
  text << toml::table{{"version", kFormatVersion}, {"vms", tables}} << '\n';
  // The next start must be able to read it.
  RETURN_IF_ERROR(CheckLineLengths(text.str(), "cannot save the attachments"));
  return file.Write(text.str());
}

absl::Status VmChanges::AttachVm(const VmConfig& vm, const std::vector<VmConfig>& configured_vms) {
  const std::filesystem::path& network_namespace = vm.device.network_namespace;
  if (!network_namespace.empty() && network_namespace.is_relative()) {
    return MakeInvalidArgument(
        "network namespace '{}' must be an absolute path, such as /run/netns/NAME",
        network_namespace.string());
  }
  const VmId id = vm.attachment.vm;
  const uint32_t known_counter = MergeWith(configured_vms)[id].vm.attachment.move_counter;
  if (vm.attachment.move_counter < known_counter) {
    return MakeFailedPrecondition(
        "the attachment of VM {} has move counter {}, but the host knows {}", ToNumber(id),
        vm.attachment.move_counter, known_counter);
  }
  if (std::find(configured_vms.begin(), configured_vms.end(), vm) != configured_vms.end()) {
    changes_.erase(id);
  } else {
    changes_[id] = {vm};
  }
  return absl::OkStatus();
}

absl::Status VmChanges::RefreshVm(const VmConfig& vm, const std::vector<VmConfig>& configured_vms) {
  const bool is_configured = MergeWith(configured_vms)[vm.attachment.vm].is_configured;
  RETURN_IF_ERROR(AttachVm(vm, configured_vms));
  const auto change = changes_.find(vm.attachment.vm);
  if (change != changes_.end()) change->second.is_configured = is_configured;
  return absl::OkStatus();
}

absl::Status VmChanges::DetachVm(VmId id, const std::vector<VmConfig>& configured_vms) {
  const std::map<VmId, Change> merged = MergeWith(configured_vms);
  const auto current = merged.find(id);
  if (current == merged.end() || current->second.is_detached) {
    return MakeError(absl::StatusCode::kNotFound, "VM {} is not attached", ToNumber(id));
  }
  const auto has_id = [id](const VmConfig& vm) { return vm.attachment.vm == id; };
  if (std::any_of(configured_vms.begin(), configured_vms.end(), has_id)) {
    changes_[id] = {current->second.vm, true};
  } else {
    changes_.erase(id);
  }
  return absl::OkStatus();
}

std::vector<VmConfig> VmChanges::ApplyTo(const std::vector<VmConfig>& configured_vms) const {
  std::vector<VmConfig> vms;
  for (const auto& [id, change] : MergeWith(configured_vms)) {
    if (!change.is_detached) vms.push_back(change.vm);
  }
  return vms;
}

std::map<VmId, VmChanges::Change> VmChanges::MergeWith(
    const std::vector<VmConfig>& configured_vms) const {
  std::map<VmId, Change> merged = changes_;
  std::erase_if(merged, [](const auto& entry) { return entry.second.is_configured; });
  for (const VmConfig& vm : configured_vms) {
    Change& result = merged[vm.attachment.vm] = {.vm = vm, .is_configured = true};
    const auto entry = changes_.find(vm.attachment.vm);
    if (entry == changes_.end()) continue;
    const Change& change = entry->second;
    if (vm.attachment.move_counter > change.vm.attachment.move_counter) continue;
    result = change;
    if (change.is_configured) result.vm.device = vm.device;
  }
  return merged;
}

}  // namespace shardnat::config
