#pragma once

#include <array>
#include <cstdint>

namespace shardnat::host {

// Matches the responses of one UDP flow to its DNS queries by message ID, to tell when no response
// is outstanding. It gives up for good if it cannot tell: after a query without an ID, a repeated
// ID, whose response looks like a duplicate of the first, or more than kMaxQueryCount queries.
class DnsExchange {
 public:
  static constexpr uint8_t kMaxQueryCount = 10;

  void TrackQuery(bool has_id, uint16_t id) {
    if (!has_id || MatchId(id) != 0 || query_count_ >= kMaxQueryCount) return GiveUp();
    unanswered_mask_ |= 1U << query_count_;
    query_ids_[query_count_++] = id;
  }
  void TrackResponse(uint16_t id) { unanswered_mask_ &= ~MatchId(id); }
  void GiveUp() { has_given_up_ = true; }
  // These two are for any flow that is not TCP.
  void RecordReply() { has_reply_ = true; }
  bool has_reply() const { return has_reply_; }

  bool IsTracking() const { return query_count_ != 0 && !has_given_up_; }
  bool IsAnswered() const { return IsTracking() && unanswered_mask_ == 0; }

 private:
  // Returns the bit of the query with `id`, or 0.
  uint32_t MatchId(uint16_t id) const {
    for (uint8_t index = 0; index < kMaxQueryCount && index < query_count_; ++index) {
      if (query_ids_[index] == id) return 1U << index;
    }
    return 0;
  }

  std::array<uint16_t, kMaxQueryCount> query_ids_{};
  uint16_t unanswered_mask_ = 0;  // Bit n is for query_ids_[n].
  uint8_t query_count_ = 0;
  bool has_given_up_ = false;
  bool has_reply_ = false;
};

}  // namespace shardnat::host
