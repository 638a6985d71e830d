#include "host/delivery_clocks.h"

#include <algorithm>

namespace shardnat::host {

Duration DeliveryClocks::RecordAndGetMinAge(Time now, const tunnel::Stamp& stamp) {
  constexpr Duration kTick(int64_t{1} << tunnel::kCoarseTimeShift);
  auto& clocks = clocks_[stamp.shard];
  auto* clock = std::ranges::find(clocks, stamp.incarnation_low_bits, &Clock::incarnation_low_bits);
  if (clock != clocks.end()) {
    const auto lag = static_cast<int32_t>(clock->latest_send_time - stamp.send_time);
    if (lag >= 0) return std::max(now - clock->first_arrival_time + (lag - 1) * kTick, Duration{});
  } else if (clocks.size() < kMaxIncarnationCount) {
    clock = &clocks.emplace_back();
  } else {
    clock = std::ranges::min_element(clocks, {}, &Clock::first_arrival_time);
  }
  *clock = {stamp.incarnation_low_bits, stamp.send_time, now};
  return {};
}

}  // namespace shardnat::host
