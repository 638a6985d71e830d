#pragma once

#include <cstdint>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "wire/hold_queue.h"

namespace shardnat::router {

enum class Share : uint8_t { kBelowAverage, kAtLeastAverage, kMajority };

// Measures each sender's share of the recent frames. No two senders share a counter. Memory is
// bounded, because the counts decay and a sender whose count reaches 0 is removed.
class ShareEstimator {
 public:
  struct Sender {
    wire::Account account = 0;
    uint64_t part = 0;  // Such as a VM of a tenant. 0 if the whole account is measured.

    bool operator==(const Sender&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, Sender sender) {
      return Hash::combine(std::move(hash), sender.account, sender.part);
    }
  };

  // All counts are halved when their sum reaches this value, which thus bounds GetSenderCount().
  static constexpr uint32_t kMaxFrameCount = 16'384;

  // Counts one frame of `sender`, and returns the sender's share. Every share is kBelowAverage
  // while all senders together send under 2,500 frames/s.
  Share CountFrame(Sender sender);
  // Returns the sender's part of the recent frames, from 0 to 1.
  double GetFraction(Sender sender) const;
  size_t GetSenderCount() const { return frame_counts_.size(); }
  // Lets the counts decay. Call it at every poll; it needs no timer.
  void AdvanceTime(Time now);

 private:
  void HalveCounts();

  absl::flat_hash_map<Sender, uint32_t> frame_counts_;  // Each is positive.
  uint32_t total_frame_count_ = 0;
  Time decay_time_;
};

}  // namespace shardnat::router
