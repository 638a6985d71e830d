#pragma once

#include <deque>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "tunnel/datagram.h"

namespace shardnat::host {

// The copies of the datagrams that a host has sent to one router, oldest first.
class CopyStore {
 public:
  struct Header {
    Time send_time;
    uint64_t flow_hash = 0;
    tunnel::Round round = 0;
  };

  // Returns how many older copies it has discarded to stay within `max_byte_count`.
  size_t AddCopy(const Header& header, Bytes datagram, size_t max_byte_count);
  void DiscardCopiesBefore(Time send_time);
  void VisitRound(tunnel::Round round, absl::FunctionRef<void(const Header&, Bytes)> visit) const;

 private:
  // Blocks are reused, so that a steady stream allocates nothing.
  static constexpr size_t kBlockSize = size_t{128} << 10;

  struct Block {
    std::vector<std::pair<Header, size_t>> entries;  // With the size of each datagram.
    tunnel::Buffer datagrams;
  };

  void RecycleOldestBlock();

  std::deque<Block> blocks_;
  std::vector<Block> free_blocks_;
};

}  // namespace shardnat::host
