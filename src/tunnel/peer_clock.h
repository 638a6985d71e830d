#pragma once

#include <algorithm>

#include "base/time.h"
#include "tunnel/format.h"

namespace shardnat::tunnel {

// Bounds the age of one sender's datagrams from below, by comparing its clock only with itself: a
// datagram was sent before the first one with a later send time arrived. So a captured datagram is
// useless after the maximum age, whether its sender goes on sending or is idle.
class PeerClock {
 public:
  // Both take the send time of an authentic datagram that has arrived at `arrival_time`.
  PeerClock(Time arrival_time, CoarseTime send_time)
      : latest_send_time_(send_time), first_arrival_time_(arrival_time) {}
  Duration RecordAndGetMinAge(Time arrival_time, CoarseTime send_time) {
    if (GetLag(send_time) < 0) *this = {arrival_time, send_time};
    return GetMinAge(arrival_time, send_time);
  }

  // The age that a datagram with `send_time` has certainly reached at `now`.
  Duration GetMinAge(Time now, CoarseTime send_time) const {
    constexpr Duration kTick(int64_t{1} << kCoarseTimeShift);
    const int64_t lag = GetLag(send_time);
    return lag < 0 ? Duration{}
                   : std::max(now - first_arrival_time_ + (lag - 1) * kTick, Duration{});
  }

  CoarseTime latest_send_time() const { return latest_send_time_; }
  // When the sender's clock was last seen to advance.
  Time GetAdvanceTime() const { return first_arrival_time_; }

 private:
  int64_t GetLag(CoarseTime send_time) const {
    return static_cast<int32_t>(latest_send_time_ - send_time);
  }

  CoarseTime latest_send_time_;
  Time first_arrival_time_;  // Of a datagram with `latest_send_time_`.
};

}  // namespace shardnat::tunnel
