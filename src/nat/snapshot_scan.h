#pragma once

#include <utility>
#include <vector>

#include "nat/session_replica.h"

namespace shardnat::nat {

// Encodes a table's sessions and quarantines in chunks while the table keeps changing.
//
// An empty table becomes equal to the scanned one by applying the chunks and every record logged
// since the scan's construction, interleaved in the order in which they were produced. No
// quarantine ends earlier on the receiver than the settings require.
class SnapshotScan {
 public:
  // For a table with a flow log. Without one, kMaxEncodedRecordSize suffices.
  static constexpr size_t kMinChunkSize = kEncodedRecordSize<UpdateRecord> + kMaxEncodedRecordSize;

  // `replica` must outlive the scan.
  explicit SnapshotScan(const SessionReplica& replica);

  bool IsFinished() const { return phase_ == Phase::kFinished; }

  // Writes the next chunk to `chunk`, which has at least kMinChunkSize bytes, and returns
  // its size. The work is bounded, so the size may be 0 before the scan is finished.
  size_t ReadChunk(Time now, MutableBytes chunk);

 private:
  enum class Phase : uint8_t { kStart, kFullQuarantine, kReleases, kSessions, kFinished };

  // Each writes at most one entry or array to `output`, after the revivals of its sessions, and
  // returns the size.
  size_t ReadFullQuarantine(Tick now, MutableBytes output);
  size_t ReadReleases(Tick now, MutableBytes output);
  size_t ReadSessions(Time now, MutableBytes output);
  // Writes the first entries of the non-empty `array`, at least one. Returns the size of the output
  // and the number of entries.
  template <typename Entry>
  std::pair<size_t, size_t> WriteEntries(const EntryArray<Entry>& array, MutableBytes output);

  const SessionTable& table_;
  Phase phase_ = Phase::kStart;
  // The Deletes that were logged but not committed at construction: the receiver will not get
  // their records, and they were not yet in the quarantine queue.
  std::vector<QuarantineRecord> uncommitted_releases_;
  QuarantineQueue::Position release_end_;  // The releases before it have not been read.
  SessionId session_id_end_;               // The sessions below it have not been read.
  // The entries that the next array starts with. Those that do not fit are read again.
  size_t batch_size_ = EntryArray<SessionRecord>::kMaxCount;
};

}  // namespace shardnat::nat
