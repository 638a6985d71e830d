#pragma once

#include <array>
#include <vector>

#include "base/time.h"
#include "host/flow_table.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The TCP data segments that the host has delivered last. A VM answers each replayed copy of one
// with a duplicate ACK, and three of those shorten the timeout of a conntrack to 300 s.
class DeliveryHistory {
 public:
  // `capacity` is a number of segments, and a positive multiple of 4. `hash_seed` is secret.
  DeliveryHistory(size_t capacity, uint64_t hash_seed)
      : sets_(capacity / kWayCount), hash_seed_(hash_seed) {}

  // Returns false if the VM has already got `packet`, which had spent `age` in the gateway before
  // `arrival_time`. Returns true for a retransmission, and for any packet but TCP data.
  bool RecordDelivery(Time arrival_time, Duration age, AttachmentKey attachment,
                      const packet::PacketView& packet);

 private:
  static constexpr size_t kWayCount = 4;

  struct Entry {
    uint64_t hash = 0;
    Time arrival_time;
  };
  struct alignas(kWayCount * sizeof(Entry)) Set {
    std::array<Entry, kWayCount> entries;  // The newest is the first.
  };

  std::vector<Set> sets_;
  uint64_t hash_seed_;
};

}  // namespace shardnat::host
