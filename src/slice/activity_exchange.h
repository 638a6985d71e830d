#pragma once

// A buddy translates whatever packets reach it, so the owner must not expire a session before it
// knows the buddy's activity. The owner pulls that in cycles of pages, and the buddy keeps no
// state.

#include <optional>
#include <vector>

#include "nat/session_table.h"
#include "slice/fast_table.h"
#include "store/slice_record.h"

namespace shardnat::slice {

struct ActivityRequest {
  int64_t cycle_time_ns = 0;  // When the owner started the cycle, on its clock.
  int64_t since_ns = 0;       // On the buddy's clock. Earlier packets have been reported.
  nat::SessionId cursor = 0;
  uint32_t reserved = 0;
};

// Returns the buddy's answer. `last_packet_time` is that of its fast path on the whole slice.
std::vector<uint8_t> AnswerActivityRequest(Time now, const ActivityRequest& request,
                                           const nat::SessionTable& sessions,
                                           const FastTable& fast_table, Time last_packet_time);

// The owner's side, for one ownership.
class ActivityPuller {
 public:
  // `sessions` must outlive the puller.
  explicit ActivityPuller(nat::SessionTable& sessions);

  // Returns the request to send to `buddy`, the one in the slice's record, if one is due.
  std::optional<ActivityRequest> TakeRequest(Time now, store::ReplicaId buddy);
  Time GetDeadline() const { return request_time_; }
  // Returns false if `report` is malformed.
  bool HandleReport(Time now, store::ReplicaId sender, Bytes report);

 private:
  // What the previous buddy, or its previous table, has not reported is lost.
  void Restart(Time now);

  nat::SessionTable& sessions_;
  std::optional<store::ReplicaId> buddy_;
  std::optional<fastpath::TableGeneration> generation_;
  ActivityRequest request_;
  bool is_in_cycle_ = false;
  int64_t next_since_ns_ = 0;  // The time of this cycle's first page.
  Time request_time_ = Time::min();
};

}  // namespace shardnat::slice
