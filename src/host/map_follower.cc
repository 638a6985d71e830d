#include "host/map_follower.h"

namespace shardnat::host {
namespace {

// A needless rollback costs only a fetch, because a packet reaches its session under any version.
constexpr Duration kRollbackDelay = 3s;

void AddSlices(const placement::MapPointer& map, std::map<Ipv4Prefix, SliceId>& slices) {
  if (map == nullptr) return;
  for (const placement::SliceEntry& slice : map->slices()) {
    for (const Ipv4Prefix prefix : slice.ListPrefixes()) slices[prefix] = slice.id;
  }
}

}  // namespace

void MapFollower::HandleOffer(Time now, MapVersion version, Random& random) {
  if (version < highest_offered_version_) {
    first_lower_offer_time_ = std::min(first_lower_offer_time_, now);
  }
  if (version == 0) return;
  if (first_lower_offer_time_ <= now - kRollbackDelay) {
    replaced_map_ = map();
    client_ = placement::MapClient(placement::MapDetail::kHomesOnly);
    scheduled_fetches_.clear();
    highest_offered_version_ = 0;
  }
  if (version < highest_offered_version_) return;
  first_lower_offer_time_ = kNever;
  if (version == highest_offered_version_) return;
  highest_offered_version_ = version;
  if (client_.map() == nullptr) return client_.RequireVersion(version);
  scheduled_fetches_[now + Duration(random.DrawBelow(max_delay_.count() + 1))] = version;
}

bool MapFollower::HandleChunk(Bytes chunk) {
  const placement::MapPointer previous_map = map();
  if (!client_.HandleChunk(chunk)) return false;
  AddSlices(previous_map, replaced_slices_);
  return true;
}

std::map<Ipv4Prefix, SliceId> MapFollower::ListSeenSlices() const {
  std::map<Ipv4Prefix, SliceId> slices = replaced_slices_;
  AddSlices(map(), slices);
  return slices;
}

std::optional<std::string> MapFollower::TakeRequest(Time now) {
  while (GetFetchTime() <= now) {
    client_.RequireVersion(scheduled_fetches_.begin()->second);
    scheduled_fetches_.erase(scheduled_fetches_.begin());
  }
  return client_.TakeRequest(now);
}

Time MapFollower::GetFetchTime() const {
  return scheduled_fetches_.empty() ? kNever : scheduled_fetches_.begin()->first;
}

}  // namespace shardnat::host
