#pragma once

#include <map>

#include "absl/functional/function_ref.h"
#include "wire/hold_queue.h"

namespace shardnat::router {

// Frames that wait for a next hop, in order for each destination.
class DestinationQueues {
 public:
  DestinationQueues(size_t max_byte_count, Duration max_age)
      : max_age_(max_age), buffer_(max_byte_count) {}

  // Stores a copy of `frame`. Frames of one type and `destination` must have the same next hops.
  // Returns false if there is no capacity for the frame's account.
  bool HoldFrame(Time now, const wire::Frame& frame, uint64_t destination);

  // Passes each frame that is too old to `expire`. Offers the others to `try_forward`, until it
  // returns false for their destination. Neither may call HoldFrame().
  void RetryFrames(Time now, absl::FunctionRef<bool(const wire::Frame&)> try_forward,
                   absl::FunctionRef<void(const wire::Frame&)> expire);

  bool IsEmpty() const { return queues_.empty(); }

 private:
  const Duration max_age_;
  wire::HoldBuffer buffer_;
  std::map<std::pair<wire::FrameType, uint64_t>, wire::HoldQueue> queues_;  // None is empty.
};

}  // namespace shardnat::router
