#pragma once

// The state of the underlay's switch, which its BPF programs share with the cluster's commands.

#include <array>
#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::cluster {

// A switch port has its machine's underlay number, which is also the end of the MAC address.
inline constexpr uint32_t kSwitchPortCount = 1024;
constexpr uint32_t GetPortInterfaceIndex(uint32_t port_number) { return 1000 + port_number; }

// Takes the frames for the ports that are not on this switch. No machine has the number 0.
inline constexpr uint32_t kTrunkInterfaceIndex = GetPortInterfaceIndex(0);

enum class CutId : uint32_t {};
inline constexpr CutId kNoCut{0};
inline constexpr CutId kAllCuts{UINT32_MAX};

// TCP or UDP ports.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 65'535;

  bool Contains(uint16_t port) const { return port >= first && port <= last; }
  bool operator==(const PortRange&) const = default;
};

// See Link.
struct LinkRule {
  CutId cut = kNoCut;  // kNoCut in an unused rule.
  uint32_t destination_number = 0;
  PortRange source_ports;
  PortRange destination_ports;
  uint32_t relay_interface_index = 0;
  bool excludes_tunnel = false;
};

struct SwitchPort {
  static constexpr uint32_t kMaxRuleCount = 512;

  uint16_t is_isolated = 0;
  uint16_t is_behind_trunk = 0;
  uint32_t rule_count = 0;                    // All later rules are unused.
  std::array<LinkRule, kMaxRuleCount> rules;  // For the frames that arrive on this port.
};

}  // namespace shardnat::cluster
