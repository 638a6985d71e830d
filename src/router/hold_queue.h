#pragma once

#include <deque>
#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "wire/frame.h"

namespace shardnat::router {

// Frames that wait for a next hop, in order for each destination.
class HoldQueue {
 public:
  HoldQueue(size_t max_byte_count, Duration max_age)
      : free_byte_count_(max_byte_count), max_age_(max_age) {}

  // Stores a copy of `frame`. Frames of one type and `destination` must have the same next hops.
  // Returns false if `account` would then hold more bytes than remain free, so that no account can
  // fill the queue.
  bool HoldFrame(Time now, const wire::Frame& frame, uint64_t destination, uint64_t account);

  // Passes each frame that is too old to `expire`. Offers the others to `try_forward`, until it
  // returns false for their destination. Neither may call HoldFrame().
  void RetryFrames(Time now, absl::FunctionRef<bool(const wire::Frame&)> try_forward,
                   absl::FunctionRef<void(const wire::Frame&)> expire);

  bool IsEmpty() const { return queues_.empty(); }

 private:
  struct HeldFrame {
    std::vector<uint8_t> body;
    Time arrival;
    uint64_t account = 0;
    uint8_t pass_count = 0;
  };

  void ReleaseBytes(const HeldFrame& held);

  size_t free_byte_count_;
  const Duration max_age_;
  std::map<std::pair<wire::FrameType, uint64_t>, std::deque<HeldFrame>> queues_;
  absl::flat_hash_map<uint64_t, size_t> byte_counts_;  // By account.
};

}  // namespace shardnat::router
