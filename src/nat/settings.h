#pragma once

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::nat {

// The longest idle timeout or quarantine.
inline constexpr Duration kMaxTimeout = 24h * 30;
// The largest prefix that one table can serve.
inline constexpr uint8_t kMinSlicePrefixLength = 20;

// Shards apply `tcp_established`, `udp` and `icmp`, and hosts the others. See tunnel::FlowTimeouts.
struct IdleTimeouts {
  // Linux's default keepalive is due after 7,200 s, and up to 874 s late.
  Duration tcp_established = 8400s;
  Duration tcp_opening = 60s;
  Duration tcp_closed = 10s;
  Duration tcp_half_closed = 0s;  // 0 is off. Only a tenant's record sets it.
  Duration udp = 300s;
  Duration answered_dns = 10s;  // `udp` applies instead if it is shorter.
  Duration icmp = 60s;

  bool operator==(const IdleTimeouts&) const = default;
};

struct TimeoutPolicy {
  IdleTimeouts defaults;
  absl::flat_hash_map<TenantId, IdleTimeouts> by_tenant;

  bool operator==(const TimeoutPolicy&) const = default;
};

struct Settings {
  IdleTimeouts timeouts;
  // How long a freed port is withheld from any other flow.
  Duration port_quarantine = 15s;
  // How long a freed port is withheld from other flows to a remote endpoint that it served.
  Duration port_quarantine_same_remote = 65s;
  // Outages, however long or frequent, delay the expiry of a session by at most this. May be 0.
  Duration outage_extension = 60s;

  // The ports of each public address, inclusive. They must be equal on all shards.
  uint16_t first_port = 1024;
  uint16_t last_port = 65'535;
  // A tenant may take a port while it holds fewer than this many times the free ports.
  uint32_t fair_share_alpha = 8;

  // The largest IP packet that the tunnel carries. The MSS of each SYN is clamped to fit it.
  uint16_t tunnel_mtu = 1400;
};

absl::Status ValidateIdleTimeouts(const IdleTimeouts& timeouts);
absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::nat
