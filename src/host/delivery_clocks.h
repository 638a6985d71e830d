#pragma once

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "base/time.h"
#include "tunnel/peer_clock.h"

namespace shardnat::host {

// The clock of each shard's recent incarnations, so that a restart revives no captured datagram.
class DeliveryClocks {
 public:
  // Takes the stamp of an authentic datagram that has arrived at `now`.
  Duration RecordAndGetMinAge(Time now, const tunnel::Stamp& stamp);

 private:
  static constexpr size_t kMaxIncarnationCount = 16;

  // A shard's clock can restart with its process.
  struct Entry {
    uint32_t incarnation_low_bits = 0;
    tunnel::PeerClock clock;
  };

  absl::flat_hash_map<ShardId, absl::InlinedVector<Entry, 1>> clocks_;
};

}  // namespace shardnat::host
