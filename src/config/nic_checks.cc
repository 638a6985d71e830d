#include "config/nic_checks.h"

#include <net/if.h>
// After <net/if.h>, with which it conflicts otherwise.
#include <linux/if_bonding.h>
#include <sys/sysinfo.h>

#include <array>
#include <set>

#include "base/status.h"

namespace shardnat::config {
namespace {

// What a driver of Linux 6.1 requires of a program whose frames fit in one buffer.
struct DriverLimits {
  std::string_view driver;
  size_t max_mtu = SIZE_MAX;
  bool refuses_merging = false;  // LRO or hardware GRO.
  bool needs_half_of_channels = false;
  bool needs_channel_per_cpu = false;  // To send redirected frames.
  bool refuses_redirects = false;
};

constexpr auto kDriverLimits = std::to_array<DriverLimits>({
    {.driver = "bnxt_en", .max_mtu = 3502},
    {.driver = "ena", .max_mtu = 3498, .needs_half_of_channels = true},
    {.driver = "i40e", .max_mtu = 3046, .needs_channel_per_cpu = true},
    {.driver = "ice", .max_mtu = 3046},
    {.driver = "igb", .max_mtu = 3046},
    {.driver = "ixgbe", .max_mtu = 3046, .refuses_merging = true},
    {.driver = "mlx4_en", .refuses_redirects = true},
    {.driver = "mlx5_core",
     .max_mtu = 3498,
     .refuses_merging = true,
     .needs_channel_per_cpu = true},
    {.driver = "nfp", .refuses_redirects = true},
    {.driver = "veth", .max_mtu = 3506},
    {.driver = "virtio_net", .max_mtu = 3506},
});

absl::Status CheckDriverAcceptsProgram(const io::Link& link, const io::NicSettings& settings,
                                       const DriverLimits& limits) {
  if (link.mtu > limits.max_mtu) {
    return MakeFailedPrecondition("device {} has an MTU of {}, but {} allows at most {} with XDP",
                                  link.name, link.mtu, settings.driver, limits.max_mtu);
  }
  for (const char* feature : {"rx-lro", "rx-gro-hw"}) {
    if (limits.refuses_merging && settings.active_features.contains(feature)) {
      return MakeFailedPrecondition("{} refuses XDP with {}; run `ethtool -K {} {} off`",
                                    settings.driver, feature, link.name, feature);
    }
  }
  const uint32_t max_channel_count = settings.max_channel_count / 2;
  if (limits.needs_half_of_channels && settings.channel_count > max_channel_count) {
    return MakeFailedPrecondition(
        "{} needs half of its channels for XDP; run `ethtool -L {} combined {}`", settings.driver,
        link.name, max_channel_count);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckBond(const io::Link& bond) {
  const uint8_t mode = bond.bond_mode;
  if (mode == BOND_MODE_ROUNDROBIN || mode == BOND_MODE_ACTIVEBACKUP) return absl::OkStatus();
  if ((mode == BOND_MODE_XOR || mode == BOND_MODE_8023AD) &&
      bond.bond_hash_policy != BOND_XMIT_POLICY_VLAN_SRCMAC) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition(
      "XDP needs the bond {} in mode balance-rr or active-backup, or in balance-xor or 802.3ad "
      "with an xmit_hash_policy other than vlan+srcmac",
      bond.name);
}

absl::StatusOr<Warnings> CheckNic(const io::Link& link, const io::NicSettings& settings,
                                  const NicUsage& usage) {
  const auto* entry = std::ranges::find(kDriverLimits, settings.driver, &DriverLimits::driver);
  const DriverLimits limits = entry != kDriverLimits.end() ? *entry : DriverLimits();
  RETURN_IF_ERROR(CheckDriverAcceptsProgram(link, settings, limits));
  if (usage.has_vlan && settings.active_features.contains(io::kVlanStrippingFeature) &&
      !settings.changeable_features.contains(io::kVlanStrippingFeature)) {
    return MakeFailedPrecondition("device {} always strips VLAN tags, which XDP needs", link.name);
  }
  Warnings warnings;
  if (usage.receives_redirects && limits.refuses_redirects) {
    warnings.push_back(fmt::format("{} cannot send the frames that XDP redirects to {}",
                                   settings.driver, link.name));
  }
  if (usage.receives_redirects && limits.needs_channel_per_cpu &&
      settings.channel_count < usage.cpu_count) {
    warnings.push_back(fmt::format(
        "{} has {} channels for {} CPUs, and drops the frames that XDP redirects on the others; "
        "add channels with `ethtool -L`, or keep all receive interrupts on CPUs below {}",
        link.name, settings.channel_count, usage.cpu_count, settings.channel_count));
  }
  if (usage.carries_tunnel && !settings.hashes_udp_ports && settings.channel_count > 1) {
    warnings.push_back(
        fmt::format("{} gives all datagrams of a sender to one queue; run `ethtool -N {} "
                    "rx-flow-hash udp4 sdfn`",
                    link.name, link.name));
  }
  return warnings;
}

absl::StatusOr<Warnings> CheckXdpInterfaces(const std::string& underlay_name,
                                            const std::string& uplink_name) {
  std::vector<io::LinkStack> stacks;
  ASSIGN_OR_RETURN(stacks.emplace_back(), io::FindLinkStack(underlay_name));
  if (!uplink_name.empty()) {
    ASSIGN_OR_RETURN(stacks.emplace_back(), io::FindLinkStack(uplink_name));
  }
  const bool has_two_devices = stacks.front().device.index != stacks.back().device.index;
  std::set<std::string> warnings;  // The two can share devices.
  for (const io::LinkStack& stack : stacks) {
    if (stack.device.is_bond) RETURN_IF_ERROR(CheckBond(stack.device));
    const NicUsage usage{.carries_tunnel = &stack == &stacks.front(),
                         .has_vlan = stack.vlan_id != 0,
                         .receives_redirects = has_two_devices || stack.device.is_bond,
                         .cpu_count = static_cast<uint32_t>(get_nprocs())};
    for (const io::Link& link : stack.receivers) {
      ASSIGN_OR_RETURN(const io::NicSettings settings, io::ReadNicSettings(link.name));
      ASSIGN_OR_RETURN(const Warnings nic_warnings, CheckNic(link, settings, usage));
      warnings.insert(nic_warnings.begin(), nic_warnings.end());
    }
  }
  return Warnings(warnings.begin(), warnings.end());
}

}  // namespace shardnat::config
