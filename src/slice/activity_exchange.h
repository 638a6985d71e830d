#pragma once

// A buddy translates whatever packets reach it, so the owner must not expire a session before it
// knows the buddy's activity. The owner pulls that in cycles of pages, and the buddy keeps no state
// about a cycle.

#include <optional>
#include <vector>

#include "nat/session_replica.h"
#include "store/slice_record.h"

namespace shardnat::slice {

// For this long after its replacement, a buddy can still make its last report.
inline constexpr Duration kLastReportTimeout = 500ms;

struct ActivityRequest {
  int64_t cycle_time_ns = 0;  // When the owner started the cycle, on its clock.
  int64_t since_ns = 0;       // On the buddy's clock. Earlier packets have been reported.
  nat::SessionId cursor = 0;
  // Of the table that has made the previous reports, and of one that has made its last. Both may be
  // 0.
  nat::TableId table = 0;
  nat::TableId finished_table = 0;
};

struct ActivitySource {
  const nat::SessionTable& sessions;

  Time last_packet_time;  // Of the fast path, on the whole slice.
  bool is_retired;        // The table will translate no further packet.
};

std::vector<uint8_t> AnswerActivityRequest(Time now, const ActivityRequest& request,
                                           const ActivitySource& source);

// The owner's side, for one ownership.
class ActivityPuller {
 public:
  // `sessions` must outlive the puller.
  explicit ActivityPuller(nat::SessionReplica& sessions) : sessions_(sessions) {}

  // Returns the request to send to source(), if one is due. `buddy` is that of the slice's record.
  std::optional<ActivityRequest> TakeRequest(Time now, store::ReplicaId buddy);
  // The buddy, or the previous one until it has made its last report.
  store::ReplicaId source() const { return source_.value(); }
  Time GetDeadline() const { return request_time_; }
  // Returns false if `report` is malformed.
  bool HandleReport(Time now, store::ReplicaId sender, Bytes report);
  bool AwaitsLastReport() const { return replacement_time_ != kNever; }
  // Gives up a previous buddy's last report, if one is outstanding.
  void AbandonLastReport();

 private:
  void ApplyEntries(Time now, Bytes entries);
  void FinishCycle(Time now);
  void ForgetSource();

  nat::SessionReplica& sessions_;
  std::optional<store::ReplicaId> buddy_;
  std::optional<store::ReplicaId> source_;
  Time replacement_time_ = kNever;          // Of `source_`.
  bool has_active_table_reported_ = false;  // Of `source_`.
  int64_t unseen_packets_time_ns_ = 0;
  ActivityRequest request_;
  Time request_time_ = Time::min();

  // As of the start of the current cycle.
  struct Cycle {
    uint64_t commit_index;
    int64_t source_time_ns;
    bool is_source_retired;
  };
  std::optional<Cycle> cycle_;
};

}  // namespace shardnat::slice
