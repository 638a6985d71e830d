#pragma once

#include "absl/container/btree_set.h"
#include "tunnel/transit_history.h"

namespace shardnat::slice {

// The arrival times of the packets in a queue. The queue's own order does not give the
// earliest, because a packet may have waited elsewhere before it was added.
class ArrivalTimes {
 public:
  void AddPacket(const tunnel::TransitHistory& history) { times_.insert(history.arrival_time); }
  // `history` must equal that of an added packet.
  void RemovePacket(const tunnel::TransitHistory& history) {
    times_.erase(times_.find(history.arrival_time));
  }
  Time GetEarliestTime() const { return times_.empty() ? kNever : *times_.begin(); }

 private:
  absl::btree_multiset<Time> times_;
};

}  // namespace shardnat::slice
