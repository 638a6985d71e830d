#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::cluster {

inline constexpr Ipv4Prefix kUnderlayPrefix{Ipv4Address::FromOctets(100, 64, 0, 0), 16};
// The slices' tunnel addresses on the BGP fabric.
inline constexpr Ipv4Prefix kTunnelPrefix{Ipv4Address::FromOctets(100, 65, 0, 0), 16};
inline constexpr Ipv4Prefix kPublicPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 16};
inline constexpr Ipv4Prefix kServerPrefix{Ipv4Address::FromOctets(203, 0, 113, 0), 24};
inline constexpr Ipv4Address kFirstServerAddress{kServerPrefix.base.value + 1};

struct ClusterOptions {
  // The shards announce their slices to the border router, and `router_count` is ignored.
  bool uses_bgp_fabric = false;
  int shard_count = 4;
  int host_count = 2;  // With 0, there are no VMs, and no servers in `internet`.
  int router_count = 2;
  int tenant_count = 2;
  int etcd_member_count = 1;     // 1, 3 or 5.
  int addresses_per_shard = 16;  // A power of two.
  int shard_worker_count = 1;
  int failure_domain_count = 0;  // Shard N is in domain N modulo this; 0 gives each its own.
  int underlay_mtu = 1500;
  Duration map_delay = 0s;
  Duration bfd_interval = 10ms;
  // "KEY=VALUE" for every node that knows KEY. The prefix "shard:" or "shard-1:" limits a setting
  // to one kind of node or to one node.
  std::vector<std::string> settings;
  // At creation, `settings` may also name this many shards that will be started later.
  int spare_shard_count = 0;
};

absl::Status ValidateClusterOptions(const ClusterOptions& options);

// The part of kPublicPrefix that is native to `shard`.
Ipv4Prefix GetShardPrefix(const ClusterOptions& options, ShardId shard);

}  // namespace shardnat::cluster
