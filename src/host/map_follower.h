#pragma once

#include <map>

#include "base/random.h"
#include "placement/map_transfer.h"

namespace shardnat::host {

// Keeps a host's placement map up to date.
class MapFollower {
 public:
  // See HostConfig::map_delay. `saved_map` serves only until the first fetch, because the store may
  // have been replaced since.
  explicit MapFollower(Duration max_delay, placement::MapPointer saved_map = nullptr)
      : max_delay_(max_delay), replaced_map_(std::move(saved_map)) {}

  // Null until the first map is complete, unless one was saved.
  const placement::MapPointer& map() const {
    return client_.map() != nullptr ? client_.map() : replaced_map_;
  }
  MapVersion GetVersion() const { return placement::GetVersion(map()); }

  MapVersion GetOfferedVersion() const { return highest_offered_version_; }

  // Schedules a fetch if a server has a `version` that no server has offered before. If all
  // servers keep offering lower versions, as after a restore of the store, it fetches theirs,
  // even if that has reached its own version by then. A server without a map offers 0.
  void HandleOffer(Time now, MapVersion version, Random& random);
  // Returns whether `chunk` completed a newer map.
  bool HandleChunk(Bytes chunk);
  // The slice that last had each prefix, in any map so far. It outlasts a store's loss of that map.
  std::map<Ipv4Prefix, SliceId> ListSeenSlices() const;

  // Returns the request to send to a server, if one is due.
  std::optional<std::string> TakeRequest(Time now);
  // The time of the next call of TakeRequest().
  Time GetDeadline() const { return std::min(GetFetchTime(), client_.GetDeadline()); }

 private:
  Time GetFetchTime() const;

  const Duration max_delay_;
  placement::MapClient client_{placement::MapDetail::kHomesOnly};
  placement::MapPointer replaced_map_;             // Serves until `client_` has a map again.
  std::map<Ipv4Prefix, SliceId> replaced_slices_;  // Of the maps before map().
  MapVersion highest_offered_version_ = 0;
  Time first_lower_offer_time_ = kNever;  // Since the last offer of the highest version.
  std::map<Time, MapVersion> scheduled_fetches_;
};

}  // namespace shardnat::host
