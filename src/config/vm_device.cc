#include "config/vm_device.h"

#include "base/status.h"
#include "host/datapath/vm_frame_rules.h"

namespace shardnat::config {

absl::StatusOr<VmDeviceConfig> ParseVmDevice(const VmDeviceFields& fields) {
  if (fields.device.empty() == fields.tap.empty()) {
    return absl::InvalidArgumentError("a VM needs exactly one of tap and device");
  }
  VmDeviceConfig device{.is_tap = !fields.tap.empty()};
  ASSIGN_OR_RETURN(device.name, ParseInterfaceName(device.is_tap ? fields.tap : fields.device));
  device.network_namespace = fields.network_namespace;
  if (device.is_tap && !fields.network_namespace.empty()) {
    return absl::InvalidArgumentError(
        "tap excludes network_namespace: the device must be in the host agent's namespace");
  }
  if (!device.is_tap && !fields.local_prefixes.empty()) {
    return absl::InvalidArgumentError("local_prefixes needs tap");
  }
  if (fields.local_prefixes.size() > host::kMaxLocalPrefixCount) {
    return MakeInvalidArgument("local_prefixes has {} prefixes, but at most {} are allowed",
                               fields.local_prefixes.size(), host::kMaxLocalPrefixCount);
  }
  for (const std::string& text : fields.local_prefixes) {
    ASSIGN_OR_RETURN(const Ipv4Prefix prefix, ParseIpv4Prefix(text));
    if (prefix.length == 0) {
      return MakeInvalidArgument("the local prefix {} leaves nothing to the gateway", text);
    }
    device.local_prefixes.push_back(prefix);
  }
  return device;
}

VmDeviceFields FormatVmDevice(const VmDeviceConfig& device) {
  VmDeviceFields fields{.network_namespace = device.network_namespace};
  (device.is_tap ? fields.tap : fields.device) = device.name;
  for (const Ipv4Prefix prefix : device.local_prefixes) {
    fields.local_prefixes.push_back(ToString(prefix));
  }
  return fields;
}

VmDeviceConfig ReadVmDevice(TomlReader& reader, const std::string& key_prefix) {
  VmDeviceFields fields;
  reader.Read(key_prefix + "tap", fields.tap, ParseInterfaceName);
  if (fields.tap.empty()) reader.Require(key_prefix + "device");
  const DeviceLocation location = ReadDeviceLocation(reader, key_prefix);
  fields.device = location.name;
  fields.network_namespace = location.network_namespace;
  reader.ReadArray(key_prefix + "local_prefixes", fields.local_prefixes);
  const absl::StatusOr<VmDeviceConfig> device = ParseVmDevice(fields);
  reader.CheckStatus(key_prefix + (fields.tap.empty() ? "device" : "tap"), device.status());
  return device.value_or(VmDeviceConfig());
}

}  // namespace shardnat::config
