#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/time.h"

namespace shardnat::wire {

// Copies of the bundles that were sent on a link and are not yet acknowledged. Memory grows on
// demand, in blocks that are reused.
class ReplayRing {
 public:
  explicit ReplayRing(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Counters must increase. Returns false if older bundles were discarded to stay within the bound.
  bool Append(uint64_t counter, Time open_time, Bytes frames);
  // Discards the bundles up to and including `counter`.
  void Acknowledge(uint64_t counter);
  // Empties the ring, and passes each bundle to `consume`, oldest first. `consume` may call
  // Append().
  void Drain(absl::FunctionRef<void(Time open_time, MutableBytes frames)> consume);

  // Includes the acknowledged part of the oldest block.
  size_t GetByteCount() const { return byte_count_; }

 private:
  struct Block {
    std::vector<uint8_t> entries;
    uint64_t last_counter = 0;
  };

  void RecycleOldestBlock();

  size_t max_byte_count_;
  size_t byte_count_ = 0;
  uint64_t acknowledged_counter_ = 0;
  std::list<Block> blocks_;
  std::list<Block> free_blocks_;
};

}  // namespace shardnat::wire
