#pragma once

// BPF programs include this.

#include <compare>
#include <cstdint>

namespace shardnat::bpf {

// Where a frame has arrived. The program of a bond sees the index of the receiving member.
struct Ingress {
  uint32_t interface_index = 0;
  uint32_t vlan_id = 0;  // 0 for a frame without a tag.

  auto operator<=>(const Ingress&) const = default;
};

// An Ingress without an entry is kUnderlay if it has no VLAN, and otherwise kIgnored.
enum class IngressRole : uint32_t {
  kUnderlay,
  kUplink,   // Faces only the internet, and so carries no tunnel.
  kIgnored,  // Another network on the same device, or a backup member of a bond.
};

// What one CPU's runs of a node's program share with each other and with the RedirectMonitor.
struct alignas(uint64_t) InterfaceState {
  // These two describe the current frame.
  IngressRole role = IngressRole::kUnderlay;
  uint32_t output_tag = 0;  // The VLAN tag's control information, or 0 for no tag.

  // The redirects of the current poll that no tracepoint has reported yet.
  uint32_t pending_redirect_count = 0;
  uint32_t last_target_index = 0;
  uint64_t dropped_redirect_count = 0;

  // After a lasting error this CPU redirects nothing until `retry_time_ns`.
  uint32_t redirect_error = 0;  // The driver's last errno.
  uint32_t failed_target_index = 0;
  uint64_t retry_time_ns = 0;  // 0 before the first error.
  uint64_t retry_delay_ns = 0;
};

}  // namespace shardnat::bpf
