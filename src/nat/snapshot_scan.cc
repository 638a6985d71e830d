#include "nat/snapshot_scan.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr SessionId kMaxIdsPerChunk = 1024;
constexpr SessionId kSessionPrefetchDistance = 16;

}  // namespace

SnapshotScan::SnapshotScan(const SessionReplica& replica)
    : table_(replica.table()),
      release_end_(table_.ports().GetQuarantineQueue().GetEnd()),
      session_id_end_(table_.GetIdLimit()) {
  for (const SessionLogger::UncommittedChange& change : replica.logger().uncommitted_deletes()) {
    const Session& session = *table_.GetSession(change.id);
    uncommitted_releases_.push_back(
        {session.GetPublicEndpoint(), session.tenant, session.GetRemoteEndpoint()});
  }
}

size_t SnapshotScan::ReadChunk(Time now, MutableBytes chunk) {
  const Tick tick = table_.clock().ToTick(now);
  size_t size = 0;
  // A chunk continues only with the next phase, so that a small table needs one.
  const auto is_due = [&](Phase phase) {
    return phase_ == phase && chunk.size() - size >= kMaxEncodedRecordSize;
  };
  if (is_due(Phase::kStart)) {
    size += EncodeRecord(table_.DescribeSnapshotStart(), chunk);
    phase_ = Phase::kFullQuarantine;
  }
  if (is_due(Phase::kFullQuarantine)) size += ReadFullQuarantine(tick, chunk.subspan(size));
  if (is_due(Phase::kReleases)) size += ReadReleases(tick, chunk.subspan(size));
  if (is_due(Phase::kSessions)) size += ReadSessions(now, chunk.subspan(size));
  return size;
}

template <typename Entry>
std::pair<size_t, size_t> SnapshotScan::WriteEntries(const EntryArray<Entry>& array,
                                                     MutableBytes output) {
  const auto [byte_count, entry_count, capacity] = array.Encode(output.subspan(1));
  batch_size_ = std::min(capacity + 2, array.kMaxCount);
  if (entry_count <= 1) return {EncodeRecord(array.GetEntry(0), output), 1};
  output[0] = kArrayFlag | kRecordType<Entry>;
  return {1 + byte_count, entry_count};
}

size_t SnapshotScan::ReadFullQuarantine(Tick now, MutableBytes output) {
  phase_ = Phase::kReleases;
  const Tick deadline = table_.ports().GetFullQuarantineDeadline().value_or(0);
  return deadline > now ? EncodeRecord(FullQuarantineRecord{deadline - now}, output) : 0;
}

size_t SnapshotScan::ReadReleases(Tick now, MutableBytes output) {
  const QuarantineQueue& queue = table_.ports().GetQuarantineQueue();
  EntryArray<QuarantineRecord> array;
  for (auto release = uncommitted_releases_.rbegin();
       release != uncommitted_releases_.rend() && array.size() < batch_size_; ++release) {
    array.AppendEntry(*release);
  }
  for (auto end = release_end_; end > queue.GetBegin() && array.size() < batch_size_; --end) {
    const PortRelease& release = queue.GetEntry(end - 1).release;
    array.AppendEntry({table_.GetPortSpace().ToEndpoint(release.port), release.tenant,
                       release.remote, GetMinimumAge(now, release.release_tick)});
  }
  const auto [size, count] =
      array.size() > 0 ? WriteEntries(array, output) : std::pair<size_t, size_t>();
  const size_t uncommitted_count = std::min(count, uncommitted_releases_.size());
  uncommitted_releases_.resize(uncommitted_releases_.size() - uncommitted_count);
  release_end_ -= static_cast<QuarantineQueue::Position>(count - uncommitted_count);
  if (uncommitted_releases_.empty() && release_end_ <= queue.GetBegin()) phase_ = Phase::kSessions;
  return size;
}

size_t SnapshotScan::ReadSessions(Time now, MutableBytes output) {
  EntryArray<SessionRecord> array;
  size_t revivals_size = 0;
  const SessionId lowest_id = session_id_end_ - std::min(session_id_end_, kMaxIdsPerChunk);
  while (session_id_end_ > lowest_id && array.size() < batch_size_) {
    const SessionId id = --session_id_end_;
    table_.PrefetchSession(id - std::min(id, kSessionPrefetchDistance));
    const Session* session = table_.GetSession(id);
    if (session == nullptr || session->status == SessionStatus::kDeleting) continue;
    if (session->revival_delay != 0) {
      const MutableBytes rest = output.subspan(revivals_size);
      if (rest.size() < std::max(kMinChunkSize, output.size() / 2)) {
        ++session_id_end_;
        break;
      }
      revivals_size += EncodeRecord(EncodeRevival(id, session->revival_delay), rest);
    }
    array.AppendEntry(table_.DescribeSession(now, *session));
  }
  const auto [size, count] = array.size() > 0 ? WriteEntries(array, output.subspan(revivals_size))
                                              : std::pair<size_t, size_t>();
  if (count < array.size()) session_id_end_ = array.GetEntry(count).binding.id + 1;
  if (session_id_end_ == 0) phase_ = Phase::kFinished;
  return revivals_size + size;
}

}  // namespace shardnat::nat
