#include "io/nic_settings.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <vector>

#include "os/file_descriptor.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

// `command` starts with its number, such as ETHTOOL_GFLAGS.
absl::Status RunEthtoolCommand(const std::string& name, void* command) {
  const os::FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(command);
  return os::CheckSystemCall(ioctl(descriptor.Get(), SIOCETHTOOL, &request),
                             "an ethtool request for device {} failed", name);
}

// A command that ends with a flexible array of `array_size` bytes.
template <typename Command>
class ArrayCommand {
 public:
  ArrayCommand(uint32_t number, size_t array_size)
      : words_((sizeof(Command) + array_size) / sizeof(uint64_t) + 1) {
    Get()->cmd = number;
  }
  Command* Get() { return reinterpret_cast<Command*>(words_.data()); }

 private:
  std::vector<uint64_t> words_;
};

constexpr uint32_t kBlockBitCount = 32;

// By their bit.
absl::StatusOr<std::vector<std::string>> ListFeatures(const std::string& name) {
  ArrayCommand<ethtool_sset_info> counts(ETHTOOL_GSSET_INFO, sizeof(uint32_t));
  counts.Get()->sset_mask = uint64_t{1} << ETH_SS_FEATURES;
  RETURN_IF_ERROR(RunEthtoolCommand(name, counts.Get()));
  const size_t feature_count = counts.Get()->data[0];

  ArrayCommand<ethtool_gstrings> names(ETHTOOL_GSTRINGS, feature_count * ETH_GSTRING_LEN);
  names.Get()->string_set = ETH_SS_FEATURES;
  RETURN_IF_ERROR(RunEthtoolCommand(name, names.Get()));
  std::vector<std::string> features;
  features.reserve(feature_count);
  for (size_t index = 0; index < feature_count; ++index) {
    features.emplace_back(reinterpret_cast<char*>(&names.Get()->data[index * ETH_GSTRING_LEN]));
  }
  return features;
}

absl::Status ReadFeatures(const std::string& name, NicSettings& settings) {
  ASSIGN_OR_RETURN(const std::vector<std::string> features, ListFeatures(name));
  const size_t feature_count = features.size();
  const uint32_t block_count = feature_count / kBlockBitCount + 1;
  ArrayCommand<ethtool_gfeatures> states(ETHTOOL_GFEATURES,
                                         block_count * sizeof(ethtool_get_features_block));
  states.Get()->size = block_count;
  RETURN_IF_ERROR(RunEthtoolCommand(name, states.Get()));

  for (size_t index = 0; index < feature_count; ++index) {
    const std::string& feature = features[index];
    const ethtool_get_features_block& block = states.Get()->features[index / kBlockBitCount];
    const uint32_t mask = uint32_t{1} << index % kBlockBitCount;
    if ((block.active & mask) != 0) settings.active_features.insert(feature);
    if ((block.available & mask) != 0) settings.changeable_features.insert(feature);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<NicSettings> ReadNicSettings(const std::string& name) {
  NicSettings settings;
  RETURN_IF_ERROR(ReadFeatures(name, settings));
  if (ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO}; RunEthtoolCommand(name, &info).ok()) {
    settings.driver = info.driver;
  }
  if (ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
      RunEthtoolCommand(name, &channels).ok()) {
    settings.channel_count = channels.combined_count;
    settings.max_channel_count = channels.max_combined;
  }
  if (ethtool_rxnfc hash{.cmd = ETHTOOL_GRXFH, .flow_type = UDP_V4_FLOW};
      RunEthtoolCommand(name, &hash).ok()) {
    settings.hashes_udp_ports = (hash.data & RXH_L4_B_0_1) != 0;
  }
  return settings;
}

absl::Status DisableFeatures(const std::string& name, const std::set<std::string>& features) {
  ASSIGN_OR_RETURN(const std::vector<std::string> known_features, ListFeatures(name));
  const uint32_t block_count = (known_features.size() + kBlockBitCount - 1) / kBlockBitCount;
  ArrayCommand<ethtool_sfeatures> changes(ETHTOOL_SFEATURES,
                                          block_count * sizeof(ethtool_set_features_block));
  changes.Get()->size = block_count;
  for (size_t index = 0; index < known_features.size(); ++index) {
    if (!features.contains(known_features[index])) continue;
    changes.Get()->features[index / kBlockBitCount].valid |= uint32_t{1} << index % kBlockBitCount;
  }
  return RunEthtoolCommand(name, changes.Get());
}

absl::Status DisableVlanStripping(const std::string& name) {
  ethtool_value flags{.cmd = ETHTOOL_GFLAGS};
  RETURN_IF_ERROR(RunEthtoolCommand(name, &flags));
  if ((flags.data & ETH_FLAG_RXVLAN) == 0) return absl::OkStatus();
  flags = {.cmd = ETHTOOL_SFLAGS, .data = flags.data & ~ETH_FLAG_RXVLAN};
  absl::Status status = RunEthtoolCommand(name, &flags);
  // A driver can also refuse by turning the feature on again.
  flags.cmd = ETHTOOL_GFLAGS;
  status.Update(RunEthtoolCommand(name, &flags));
  if (status.ok() && (flags.data & ETH_FLAG_RXVLAN) == 0) return status;
  return MakeFailedPrecondition("cannot turn off rx-vlan-offload on {}, which hides VLANs from XDP",
                                name);
}

}  // namespace shardnat::io
