#pragma once

// The records that shards and routers publish to each other.

#include <cstdint>

#include "base/address.h"
#include "base/ids.h"

namespace shardnat::wire {

enum class RouteRole : uint8_t { kOwner, kBackup };

struct Announcement {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  RouteRole role = RouteRole::kOwner;

  bool operator==(const Announcement&) const = default;
};

}  // namespace shardnat::wire
