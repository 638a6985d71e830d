#pragma once

#include <optional>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "replication/replicated_state.h"
#include "slice/replicated_table.h"
#include "slice/slice_context.h"
#include "slice/summary_source.h"

namespace shardnat::slice {

// Finds the flows in the buckets of which the slice is a previous holder. After a barrier, it
// publishes their summaries and releases the empty buckets. A slice creates no session in such a
// bucket while the map version stays the same, so an incremental scan is exact and the packet path
// keeps no counts. A recently refused flow counts too, so that a copy of its packet comes here, and
// so does a referral. A slice that is the home of no bucket keeps one bucket while it has sessions
// of other slices' referrals, so that its drain waits for them.
class HolderScan {
 public:
  HolderScan(SliceContext& context, const ReplicatedTable& table, replication::Log& log,
             SummarySource& summary_source)
      : context_(context), table_(table), log_(log), summary_source_(summary_source) {}

  // The context must have a map. Returns the time of the next call, unless the map or the commit
  // index changes earlier.
  Time Poll(Time now);
  // Whether a summary or a release may have let a copy of the relayed `packet` skip this slice.
  bool CanCopySkipSlice(const TransitPacket& packet) const;
  // Whether `packet` is older than a map under which this slice has published a scan. A scan omits
  // waiting packets, and a later map no longer shows what their copies could skip.
  bool PrecedesPublishedMap(const TransitPacket& packet) const {
    return packet.header.history.first_arrival_time < published_version_start_time_;
  }

 private:
  enum class Phase : uint8_t { kIdle, kScanning, kAwaitingBarrier };

  void StartScan(Time now);
  // Each visits a bounded number of entries, and returns whether it has visited the last one.
  bool ScanSessions();
  bool ScanReferrals();
  bool ScanRefusals();
  void RecordFlow(placement::Bucket bucket, FlowHash hash);
  void RecordFlow(const packet::FlowKey& flow);
  void FinishScan();
  void PublishResults(Time now);

  SliceContext& context_;
  const ReplicatedTable& table_;
  replication::Log& log_;
  SummarySource& summary_source_;

  MapVersion version_ = 0;
  Time version_start_time_;
  Time published_version_start_time_ = Time::min();
  Phase phase_ = Phase::kIdle;
  Time next_scan_time_ = kNever;
  Time next_summary_time_ = kNever;
  nat::SessionId next_session_id_ = 0;
  bool has_referred_session_ = false;
  ReferralTable::Cursor referral_cursor_;
  RefusedPackets::Cursor refusal_cursor_;
  std::vector<placement::Bucket> candidates_;
  std::vector<bool> is_bucket_occupied_;
  absl::flat_hash_set<placement::Bucket> released_buckets_;  // Under `version_`.
  std::optional<SummarySource::HashesByHome> hashes_;  // Absent if this scan builds no summary.
  replication::LogIndex barrier_ = 0;
};

}  // namespace shardnat::slice
