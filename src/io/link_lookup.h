#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"

namespace shardnat::io {

// A network device as rtnetlink describes it.
struct Link {
  uint32_t index = 0;
  std::string name;
  size_t mtu = 0;
  uint32_t xdp_program_id = 0;  // 0 without a program.
  bool has_generic_xdp = false;
  bool is_tap_or_veth = false;
  uint32_t peer_index = 0;   // Of a veth device, in the peer's network namespace.
  bool has_carrier = false;  // Only if it is up.
  bool has_master = false;   // Such as a bridge.

  // Set for an IEEE 802.1Q VLAN whose parent is in the same network namespace.
  uint16_t vlan_id = 0;
  uint32_t vlan_parent_index = 0;

  bool is_bond = false;
  uint8_t bond_mode = 0;         // Such as BOND_MODE_8023AD.
  uint8_t bond_hash_policy = 0;  // Such as BOND_XMIT_POLICY_LAYER34.
  bool accepts_backup_members = false;
  bool is_backup_member = false;
};

// The devices beneath a configured interface.
struct LinkStack {
  Link device;           // The interface itself, or the parent of a VLAN.
  uint16_t vlan_id = 0;  // 0 if the interface's frames on `device` have no tag.
  // The devices whose drivers receive its frames: the members of a bond, or else `device`.
  std::vector<Link> receivers;
};

// These act on the current network namespace.
absl::StatusOr<Link> FindLink(uint32_t index);
// Unlike getifaddrs(), it lists no devices, of which a host may have thousands.
absl::StatusOr<bool> HasAddress(uint32_t index, Ipv4Address address);
absl::Status SetLinkState(uint32_t index, bool is_up);
absl::StatusOr<LinkStack> FindLinkStack(const std::string& name);

}  // namespace shardnat::io
