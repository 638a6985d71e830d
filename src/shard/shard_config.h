#pragma once

#include <optional>
#include <vector>

#include "replication/settings.h"
#include "slice/settings.h"
#include "tunnel/slice_addresses.h"
#include "wire/keys.h"
#include "wire/link_settings.h"
#include "wire/peer.h"

namespace shardnat::shard {

struct ShardConfig {
  ShardId id{};
  int worker_count = 1;
  std::vector<wire::RouterAddress> routers;
  std::optional<tunnel::SliceAddresses>
      slice_addresses;  // On the BGP fabric, instead of `routers`.
  wire::KeyRing cluster_keys;
  std::vector<Ipv4Prefix> blocked_destinations;

  wire::LinkSettings link;
  replication::Settings replication;
  slice::Settings slice;

  // The bound on one slice's input that waits for a takeover or handoff, and on its relay's copies.
  size_t hold_queue_bytes = size_t{32} << 20;
};

absl::Status ValidateShardConfig(const ShardConfig& config);

}  // namespace shardnat::shard
