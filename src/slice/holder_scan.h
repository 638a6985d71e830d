#pragma once

#include <optional>
#include <vector>

#include "replication/replicated_state.h"
#include "slice/replicated_table.h"
#include "slice/slice_context.h"
#include "slice/summary_source.h"

namespace shardnat::slice {

// Finds the flows in the buckets of which the slice is a previous holder. After a barrier, it
// publishes their summaries and releases the empty buckets. A slice creates no session in such a
// bucket while the map version stays the same, so an incremental scan is exact and the packet path
// keeps no counts. A referral counts as a flow. A slice that is the home of no bucket keeps one
// bucket while it has sessions of other slices' referrals, so that its drain waits for them.
class HolderScan {
 public:
  HolderScan(SliceContext& context, const ReplicatedTable& table, replication::Log& log,
             SummarySource& summary_source)
      : context_(context), table_(table), log_(log), summary_source_(summary_source) {}

  // The context must have a map. Returns the time of the next call, unless the map or the commit
  // index changes earlier.
  Time Poll(Time now);

 private:
  enum class Phase : uint8_t { kIdle, kScanning, kAwaitingBarrier };

  void StartScan(Time now);
  // Each visits a bounded number of entries, and returns whether it has visited the last one.
  bool ScanSessions();
  bool ScanReferrals();
  void RecordFlow(const packet::FlowKey& flow);
  void FinishScan();
  void PublishResults(Time now);

  SliceContext& context_;
  const ReplicatedTable& table_;
  replication::Log& log_;
  SummarySource& summary_source_;

  MapVersion version_ = 0;
  Phase phase_ = Phase::kIdle;
  Time next_scan_time_ = kNever;
  Time next_summary_time_ = kNever;
  nat::SessionId next_session_id_ = 0;
  bool has_referred_session_ = false;
  ReferralTable::Cursor referral_cursor_;
  std::vector<placement::Bucket> candidates_;
  std::vector<bool> is_bucket_occupied_;
  std::optional<SummarySource::HashesByHome> hashes_;  // Absent if this scan builds no summary.
  replication::LogIndex barrier_ = 0;
};

}  // namespace shardnat::slice
