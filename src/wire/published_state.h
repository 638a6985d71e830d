#pragma once

// What shards and routers pass to Link::PublishState().

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::wire {

enum class RouteRole : uint8_t {
  kOwner,
  kBackup,  // The route in use while the owner does not answer.
};

// Orders the versions of one slice record.
struct RecordVersion {
  Epoch epoch = 0;
  uint32_t generation = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

struct Announcement {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  RouteRole role = RouteRole::kOwner;
  uint32_t generation = 0;   // Of the slice record that the announcer knows.
  bool is_confirmed = true;  // See replication::Route.
  Duration lease{};          // The longest that its fast path translates after its worker stops.
  // The further prefixes of an address group. The list of one slice only grows.
  std::vector<Ipv4Prefix> added_prefixes{};
  bool is_partial = false;  // See replication::Route.

  bool operator==(const Announcement&) const = default;
};

// From a shard worker to a router.
struct ShardState {
  MapVersion map_version = 0;
  std::vector<Announcement> announcements{};
  std::vector<SliceId> map_slices{};  // The slices of that map, in order.
};

// From a router to a shard worker. See tunnel::Probe for the fields.
struct RouterState {
  uint32_t route_count = 0;
  bool is_impaired = false;
  // To the receiving shard. Packets show a slight loss much sooner than the heartbeats of a link.
  bool is_path_degraded = false;
  // Set instead if that path is up and another shard's is degraded too, which load can explain.
  bool is_path_congested = false;
  bool is_path_dropping = false;  // See tunnel::PathQuality::IsDropping().
  bool has_full_queue = false;    // See tunnel::PathQuality::HasFullQueue().
};

std::string EncodeState(const ShardState& state);
std::string EncodeState(const RouterState& state);
// Empty `bytes` give the default state. So do malformed ones for a router, and nullopt for a shard.
std::optional<ShardState> DecodeShardState(Bytes bytes);
RouterState DecodeRouterState(Bytes bytes);

}  // namespace shardnat::wire
