#include "nat/dns_tracker.h"

#include <algorithm>
#include <span>

namespace shardnat::nat {

FlowState DnsTracker::TrackDatagram(FlowState state, const packet::PacketView& datagram,
                                    Direction direction) {
  const Bytes message = datagram.GetPayload();
  const bool has_id = message.size() >= sizeof(uint16_t);
  const uint16_t id = has_id ? Load16(message.data()) : 0;
  const auto ids = std::span(query_ids_).first(query_count_);
  const size_t index = std::ranges::find(ids, id) - ids.begin();

  if (direction == Direction::kInbound) {
    if (has_given_up_ || !has_id || index == query_count_) return state;
    unanswered_mask_ &= ~(1U << index);
    return unanswered_mask_ == 0 ? kAnswered : 0;
  }
  // The response to a repeated ID cannot be told from a duplicate of the first response.
  has_given_up_ |= !has_id || index < query_count_ || query_count_ == kMaxQueryCount;
  if (!has_given_up_) {
    unanswered_mask_ |= 1U << query_count_;
    query_ids_[query_count_++] = id;
  }
  return 0;
}

}  // namespace shardnat::nat
