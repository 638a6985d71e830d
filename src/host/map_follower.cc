#include "host/map_follower.h"

namespace shardnat::host {

void MapFollower::HandleOffer(Time now, MapVersion version, Random& random) {
  if (version <= highest_offered_version_) return;
  highest_offered_version_ = version;
  if (map() == nullptr) return client_.RequireVersion(version);
  scheduled_fetches_[now + Duration(random.DrawBelow(max_delay_.count() + 1))] = version;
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
