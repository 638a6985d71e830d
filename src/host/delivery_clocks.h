#pragma once

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/time.h"
#include "tunnel/format.h"

namespace shardnat::host {

// Bounds the age of shards' datagrams from below, by comparing each shard's clock only with itself:
// a datagram was sent before the first one with a later send time arrived. So a captured datagram
// is useless after the maximum age, whether its shard goes on sending, is idle or has restarted.
class DeliveryClocks {
 public:
  // Takes the stamp of an authentic datagram that has arrived at `now`.
  Duration RecordAndGetMinAge(Time now, const tunnel::Stamp& stamp);

 private:
  static constexpr size_t kMaxIncarnationCount = 16;

  // A shard's clock can restart with its process.
  struct Clock {
    uint32_t incarnation_low_bits = 0;
    tunnel::CoarseTime latest_send_time = 0;
    Time first_arrival_time;  // Of a datagram with `latest_send_time`.
  };

  absl::flat_hash_map<ShardId, absl::InlinedVector<Clock, 1>> clocks_;
};

}  // namespace shardnat::host
