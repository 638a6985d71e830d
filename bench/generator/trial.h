#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace shardnat::bench {

// One interval of open-loop load. Rates are per second, for one thread.
struct Trial {
  Time start_time;
  Time end_time;
  double open_rate = 0;        // Long-lived flows, until each has been tried once.
  double data_rate = 0;        // Packets of the long-lived flows, which must all be established.
  double short_flow_rate = 0;  // Flows that open and close at once.
  bool has_short_udp_flows = false;
  size_t packet_size = 0;  // 0 for the realistic mix.
};

class DelayHistogram {
 public:
  void AddDelay(Duration delay);
  void AddHistogram(const DelayHistogram& other);
  // An upper bound, with a resolution of 5 us and a maximum of 100 ms. 0 without samples.
  Duration GetQuantile(double fraction) const;

 private:
  static constexpr Duration kBucketWidth = 5us;

  std::vector<uint64_t> counts_ = std::vector<uint64_t>(100ms / kBucketWidth);
};

struct PacketCounts {
  uint64_t sent = 0;
  uint64_t received = 0;  // And verified.
};

struct TrialResult {
  void AddResult(const TrialResult& other);

  PacketCounts data;
  PacketCounts control;  // Every step but Step::kData.
  uint64_t started_flow_count = 0;
  uint64_t completed_flow_count = 0;  // Short flows whose last packet arrived.
  uint64_t unestablished_flow_count = 0;
  uint64_t wrong_packet_count = 0;  // Corrupt, misdelivered or wrongly translated.
  DelayHistogram delays;
};

}  // namespace shardnat::bench
