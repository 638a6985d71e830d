#pragma once

#include <deque>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "tunnel/datagram.h"

namespace shardnat::host {

// The copies of the datagrams that a host has sent to one router, oldest first.
class CopyStore {
 public:
  // Returns how many older copies it has discarded to stay within `max_byte_count`.
  size_t AddCopy(Time send_time, Bytes datagram, size_t max_byte_count);
  void DiscardCopiesBefore(Time send_time);
  void VisitCopies(absl::FunctionRef<void(Time send_time, Bytes datagram)> visit) const;

 private:
  // Blocks are reused, so that a steady stream allocates nothing.
  static constexpr size_t kBlockSize = size_t{128} << 10;

  struct Block {
    std::vector<std::pair<Time, size_t>> entries;  // The send time and size of each datagram.
    tunnel::Buffer datagrams;
  };

  void RecycleOldestBlock();

  std::deque<Block> blocks_;
  std::vector<Block> free_blocks_;
};

}  // namespace shardnat::host
