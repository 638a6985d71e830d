#pragma once

#include <array>
#include <cstdint>

#include "tunnel/format.h"
#include "tunnel/shared_memory.h"

namespace shardnat::host {

// Bounds the age of a shard's datagrams from below, as tunnel::PeerClock does, on any number of
// CPUs. It keeps the clock of each recent incarnation, so that a restart revives no captured
// datagram. A race can only lower the bound. Zero bytes hold no clock.
class DeliveryClocks {
 public:
  // Takes the stamp of an authentic datagram that has arrived at `now_ns`.
  uint64_t RecordAndGetMinAgeNs(uint64_t now_ns, const tunnel::Stamp& stamp) {
    const uint64_t key =
        kUsedFlag | uint64_t{ToNumber(stamp.shard)} << 32 | stamp.incarnation_low_bits;
    ClockSet& set = tunnel::GetElement(sets_, ToNumber(stamp.shard));
#pragma GCC unroll 1
    for (uint64_t index = 0; index < kWayCount; ++index) {
      Clock& clock = tunnel::GetElement(set.clocks, index);
      if (tunnel::LoadShared(clock.key) == key) return clock.Record(now_ns, stamp.send_time);
    }
    // Shards rarely share a set, so the oldest clock is that of an ended incarnation. Otherwise its
    // next datagram adds it again.
    Clock& clock = tunnel::GetElement(set.clocks, __sync_fetch_and_add(&set.insertion_count, 1));
    const uint64_t old_key = tunnel::LoadShared(clock.key);
    if (old_key != kBusyKey &&
        __sync_val_compare_and_swap(&clock.key, old_key, kBusyKey) == old_key) {
      clock.Advance(now_ns, stamp.send_time);
      tunnel::StoreShared(clock.key, key);
    }
    return 0;
  }

 private:
  static constexpr uint64_t kWayCount = 16;
  static constexpr uint64_t kUsedFlag = uint64_t{1} << 48;
  static constexpr uint64_t kBusyKey = 1;

  struct Clock {
    void Advance(uint64_t now_ns, tunnel::CoarseTime send_time) {
      tunnel::StoreShared(first_arrival_ns, now_ns);
      tunnel::StoreShared(latest_send_time, send_time);
    }
    uint64_t Record(uint64_t now_ns, tunnel::CoarseTime send_time) {
      const int64_t lag = static_cast<int32_t>(tunnel::LoadShared(latest_send_time) - send_time);
      if (lag < 0) {
        Advance(now_ns, send_time);
        return 0;
      }
      const int64_t age_ns = static_cast<int64_t>(now_ns - tunnel::LoadShared(first_arrival_ns)) +
                             (lag - 1) * (int64_t{1} << tunnel::kCoarseTimeShift);
      return age_ns > 0 ? age_ns : 0;
    }

    uint64_t key;
    uint64_t first_arrival_ns;  // Of a datagram with `latest_send_time`.
    tunnel::CoarseTime latest_send_time;
  };
  struct ClockSet {
    std::array<Clock, kWayCount> clocks;
    uint64_t insertion_count;
  };

  std::array<ClockSet, 1024> sets_;  // By shard.
};

}  // namespace shardnat::host
