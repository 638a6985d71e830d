#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "tunnel/transit_history.h"

namespace shardnat::slice {

// The arrival times of the packets in a queue. The queue's own order does not give the
// earliest, because a packet may have waited elsewhere before it was added.
class ArrivalTimes {
 public:
  void AddPacket(const tunnel::TransitHistory& history) { added_.push(history.arrival_time); }
  // `history` must equal that of an added packet.
  void RemovePacket(const tunnel::TransitHistory& history) {
    if (history.arrival_time != added_.top()) return removed_.push(history.arrival_time);
    added_.pop();
    for (; !removed_.empty() && removed_.top() == added_.top(); removed_.pop()) added_.pop();
  }
  Time GetEarliestTime() const { return added_.empty() ? kNever : added_.top(); }

 private:
  // Unlike a tree, a heap allocates nothing when it fills and empties with each batch.
  using MinHeap = std::priority_queue<Time, std::vector<Time>, std::greater<>>;

  MinHeap added_;
  MinHeap removed_;  // They stay in `added_` until they are its earliest.
};

}  // namespace shardnat::slice
