#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "wire/frame.h"

namespace shardnat::shard {

// Copies of one slice's frames, in order of arrival, while this shard can neither translate them
// nor pass them to the owner.
class HoldQueue {
 public:
  explicit HoldQueue(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  bool IsEmpty() const { return entries_.empty(); }
  // The queue must not be empty.
  Time GetOldestArrival() const { return entries_.front().arrival; }

  // Both return false if the queue is full.
  bool AppendFrame(Time now, const wire::Frame& frame);
  // For a frame that arrived before all appended ones: inserts it after other returned frames only.
  bool ReturnFrame(Time now, const wire::Frame& frame);

  // Returns views of up to `max_count` of the oldest frames that arrived no later than `arrival`.
  // Each is valid until its frame is removed.
  std::vector<wire::Frame> PeekFrames(Time arrival, size_t max_count);
  void RemoveOldestFrames(size_t count);

 private:
  struct Entry {
    Time arrival;
    wire::FrameType type;
    uint8_t pass_count;
    std::vector<uint8_t> body;
  };

  bool InsertFrame(size_t index, Time arrival, const wire::Frame& frame);

  const size_t max_byte_count_;
  size_t byte_count_ = 0;
  size_t returned_count_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace shardnat::shard
