#pragma once

#include <array>
#include <cstdint>

#include "nat/tcp_tracker.h"
#include "packet/packet_view.h"

namespace shardnat::nat {

// Matches the responses of one UDP flow to its DNS queries by message ID, to tell when no response
// is outstanding. It gives up for good, and the flow is then never kAnswered again, if it cannot
// tell: after a query without an ID, a repeated ID, or more than kMaxQueryCount queries.
class DnsTracker {
 public:
  static constexpr size_t kMaxQueryCount = 10;

  // Returns the state that follows `state` after `datagram`.
  FlowState TrackDatagram(FlowState state, const packet::PacketView& datagram, Direction direction);
  // For a replica, which sees no queries.
  void GiveUp() { has_given_up_ = true; }

 private:
  std::array<uint16_t, kMaxQueryCount> query_ids_{};
  uint16_t unanswered_mask_ = 0;  // Bit n is for query_ids_[n].
  uint8_t query_count_ = 0;
  bool has_given_up_ = false;
};

}  // namespace shardnat::nat
