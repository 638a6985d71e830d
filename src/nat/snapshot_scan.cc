#include "nat/snapshot_scan.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr int kMaxEntriesPerChunk = 1024;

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
  size_t size = 0;
  for (int count = 0; count < kMaxEntriesPerChunk && !IsFinished(); ++count) {
    if (chunk.size() - size < kMaxEncodedRecordSize) break;
    if (const std::optional<Record> record = ReadEntry(now)) {
      size += EncodeRecord(*record, chunk.subspan(size));
    }
  }
  return size;
}

std::optional<Record> SnapshotScan::ReadEntry(Time now) {
  if (phase_ == Phase::kStart) {
    phase_ = Phase::kFullQuarantine;
    return table_.DescribeSnapshotStart();
  }
  if (phase_ == Phase::kFullQuarantine) return ReadFullQuarantine(table_.clock().ToTick(now));
  if (phase_ == Phase::kReleases) return ReadRelease(table_.clock().ToTick(now));
  return ReadSession(now);
}

std::optional<Record> SnapshotScan::ReadFullQuarantine(Tick now) {
  phase_ = Phase::kReleases;
  const Tick deadline = table_.ports().GetFullQuarantineDeadline().value_or(0);
  if (deadline <= now) return std::nullopt;
  return FullQuarantineRecord{deadline - now};
}

std::optional<Record> SnapshotScan::ReadRelease(Tick now) {
  if (!uncommitted_releases_.empty()) {
    const QuarantineRecord record = uncommitted_releases_.back();
    uncommitted_releases_.pop_back();
    return record;
  }
  const QuarantineQueue& queue = table_.ports().GetQuarantineQueue();
  if (release_end_ <= queue.GetBegin()) {
    phase_ = Phase::kSessions;
    return std::nullopt;
  }
  const PortRelease& release = queue.GetEntry(--release_end_).release;
  return QuarantineRecord{table_.GetPortSpace().ToEndpoint(release.port), release.tenant,
                          release.remote, GetMinimumAge(now, release.release_tick)};
}

std::optional<Record> SnapshotScan::ReadSession(Time now) {
  if (--session_id_end_ == 0) phase_ = Phase::kFinished;
  const Session* session = table_.GetSession(session_id_end_);
  if (session == nullptr || session->status == SessionStatus::kDeleting) return std::nullopt;
  return table_.DescribeSession(now, *session);
}

}  // namespace shardnat::nat
