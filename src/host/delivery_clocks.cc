#include "host/delivery_clocks.h"

#include <algorithm>

namespace shardnat::host {

Duration DeliveryClocks::RecordAndGetMinAge(Time now, const tunnel::Stamp& stamp) {
  auto& incarnations = clocks_[stamp.shard];
  auto* found =
      std::ranges::find(incarnations, stamp.incarnation_low_bits, &Entry::incarnation_low_bits);
  if (found != incarnations.end()) return found->clock.RecordAndGetMinAge(now, stamp.send_time);
  if (incarnations.size() == kMaxIncarnationCount) {
    incarnations.erase(std::ranges::min_element(
        incarnations, {}, [](const Entry& entry) { return entry.clock.GetAdvanceTime(); }));
  }
  incarnations.push_back({stamp.incarnation_low_bits, {now, stamp.send_time}});
  return {};
}

}  // namespace shardnat::host
