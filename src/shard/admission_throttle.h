#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace shardnat::shard {

// Limits a worker's rate of first packets while its congested paths drop packets, so that new flows
// give way to established ones. The limit falls by a fifth in each period with drops, and otherwise
// grows ever faster until it has no effect. See journal/saturated-network.md.
class AdmissionThrottle {
 public:
  // Must be called regularly. A limit starts only if `may_be_saturated`.
  void RecordPaths(Time now, bool is_dropping, bool may_be_saturated);

  // How many first packets the worker may process now, up to `max_count`.
  size_t GetAllowedCount(Time now, size_t max_count) const;
  void RecordPackets(Time now, size_t count);

 private:
  struct Limit {
    double rate = 0;  // In packets per second, as is `min_rate`.
    double min_rate = 0;
    double growth = 0;  // The fraction by which `rate` has last grown.
    Time next_packet_time;
  };

  void EndPeriod(Time now, bool may_be_saturated);

  std::optional<Limit> limit_;
  Time period_start_time_ = kNever;
  size_t packet_count_ = 0;  // Of the period, as is `has_dropped_`.
  bool has_dropped_ = false;
};

}  // namespace shardnat::shard
