#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "nat/session_table.h"

namespace shardnat::nat {

// Applies an owner's records to the table of a buddy or learner.
class RecordApplier {
 public:
  explicit RecordApplier(SessionTable& table) : table_(table) {}

  // A snapshot may also use the capacity of the `session_count` sessions that it will replace.
  void SetReplacedCount(uint32_t session_count) { replaced_count_ = session_count; }

  // Applies a log record or a snapshot chunk, in the order in which the owner produced them. A
  // session that it adds is pending until the commit of `position`, or live at once if that is 0.
  absl::Status ApplyRecord(Time now, Bytes bytes, uint64_t position = 0);
  // Makes the sessions live that the records up to `position` have added.
  void CommitAppliedRecords(uint64_t position);
  // Overlaps the cache misses of applying `records`, which may be invalid.
  void PrefetchRecords(std::span<const Bytes> records) const;

 private:
  struct AppliedCreate {
    uint64_t position;
    SessionId id;
  };

  absl::Status AcceptPublicEndpoint(Endpoint endpoint);
  // Returns the session that has `binding`, or null if it can be added.
  absl::StatusOr<Session*> FindByBinding(const Binding& binding);
  absl::StatusOr<Session*> AddSession(Time now, const CreateRecord& record);
  void AwaitAppliedCommit(Session& session);
  // Reports the end or the revival that the current entry has caused.
  void ReportEndOrRevival(Time now, Session& session, bool was_end_logged);
  void PrefetchBinding(const Binding& binding) const;
  void PrefetchRelease(const QuarantineRecord& record) const;
  template <typename Entry>
  absl::Status ApplyEntry(Time now, const EntryArray<Entry>& array);
  absl::Status ApplyEntry(Time now, const CreateRecord& record);
  absl::Status ApplyEntry(Time now, const SessionRecord& record);
  absl::Status ApplyEntry(Time now, const UpdateRecord& record);
  absl::Status ApplyEntry(Time now, const DeleteRecord& record);
  absl::Status ApplyEntry(Time now, const QuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const FullQuarantineRecord& record);
  absl::Status ApplyEntry(Time now, const SnapshotStartRecord& record);

  SessionTable& table_;
  uint32_t replaced_count_ = 0;
  std::deque<AppliedCreate> applied_creates_;               // The pending sessions.
  uint64_t apply_position_ = 0;                             // Of the current ApplyRecord().
  std::optional<EndStamp> end_stamp_;                       // Of that record.
  std::vector<std::pair<SessionId, Tick>> revival_delays_;  // Of that record.
};

}  // namespace shardnat::nat
