#include "replication/outgoing_stream.h"

#include <algorithm>
#include <array>

namespace shardnat::replication {
namespace {

// A chunk has about 50 sessions or 170 releases, which take the follower some 15 us.

// For a slice without a buddy, whose new flows wait for the snapshot.
constexpr SnapshotLimits kUrgentLimits{
    .chunks_per_flush = 32, .window = 64, .window_per_millisecond = 32, .max_queueing_delay = 10ms};
// At most 10 MB/s, in bursts that delay the packets of either shard by about 0.1 ms.
constexpr SnapshotLimits kPacedLimits{.chunks_per_flush = 4,
                                      .window = 32,
                                      .window_per_millisecond = 8,
                                      .chunk_interval = 128us,
                                      .awaits_preparation = true};

// The window of one snapshot starts with these, and with its share of 40 Mbit/s on the path.
constexpr size_t kInitialWindow = 4;
constexpr double kInitialWindowPerMillisecond = 4;
// A flush queues the chunks that are due within this time.
constexpr Duration kMaxBurstDuration = 1ms;
constexpr int kIdleRoundTripSmoothingDivisor = 16;
// For all snapshots of a saturated worker, whose other streams' acks wait behind the chunks.
constexpr size_t kLateSnapshotWindow = 24;
// Snapshots themselves delay the acks of a saturated worker, and each new start repeats their work.
// A silent follower fails earlier, with its link.
constexpr int kAckTimeoutsPerSnapshotTimeout = 4;
// About 10 MiB, the size of a large snapshot. A follower that is further behind starts again.
constexpr size_t kMaxBacklogSegmentCount = 8192;

size_t GetShare(size_t total, size_t sharing_count) {
  return std::max<size_t>(1, total / sharing_count);
}

struct WorkerCondition {
  Health GetHealthRelativeTo(const WorkerCondition& other) const {
    return uplink.IsLossierThan(other.uplink) ? std::min(health, Health::kImpaired) : health;
  }

  Health health;
  UplinkReport uplink;
};

bool IsWorse(const WorkerCondition& worker, const WorkerCondition& other) {
  return worker.GetHealthRelativeTo(other) < other.GetHealthRelativeTo(worker) &&
         !worker.uplink.MayShareBgpOutageWith(other.uplink);
}

}  // namespace

OutgoingStream::OutgoingStream(Time now, Context& context, ReplicatedState& state, SliceId slice,
                               store::ReplicaId follower, StreamId id, bool is_continuation)
    : context_(context),
      state_(state),
      slice_(slice),
      follower_(follower),
      id_(id),
      is_continuation_(is_continuation),
      start_time_(now),
      phase_(is_continuation ? Phase::kLog : Phase::kOffering),
      sender_(context, slice, follower.shard, id),
      offer_timer_(context.settings),
      keepalive_time_(now) {}

void OutgoingStream::Append(LogIndex index, Bytes record) {
  if (IsBroken() || phase_ == Phase::kOffering) return;
  if (!record.empty()) sender_.QueueItem({ItemKind::kRecord, record});
  if (IsMarkingIndexes()) sender_.MarkIndex(index);
  if (sender_.GetQueueLength() >= kMaxBacklogSegmentCount) phase_ = Phase::kBroken;
}

void OutgoingStream::HandleAck(Time now, const Ack& ack) {
  if (!sender_.HandleAck(now, ack)) return;
  acked_generation_ = std::max(acked_generation_.value_or(0), ack.offered_generation);
  health_ = ack.health;
  table_room_ = ack.table_room;
  last_ack_time_ = now;
  follower_snapshot_count_ = ack.snapshot_count;
  is_follower_preparing_ = ack.is_preparing.value_or(false);
  can_follower_be_partial_ = ack.can_be_partial.value_or(false);
  is_installed_ |= phase_ == Phase::kLog && sender_.queued_chunk_count() == 0;
  if (phase_ == Phase::kOffering) StartSnapshot(now);
  if (const std::optional<PathSample> sample = sender_.TakePathSample()) {
    HandlePathSample(now, *sample);
  }
}

void OutgoingStream::HandlePathSample(Time now, const PathSample& sample) {
  if (snapshot_) window_->HandleSample(now, sample, GetPathDelay(), limits_.max_queueing_delay);
  if (!is_installed_ || context_.outgoing_snapshot_count + context_.incoming_snapshot_count > 0) {
    return;
  }
  // The bound keeps one stall of a follower from raising it much.
  Duration& idle_time = context_.idle_round_trip_time;
  idle_time += (std::min(now - sample.send_time, 2 * idle_time + 1ms) - idle_time) /
               kIdleRoundTripSmoothingDivisor;
}

// On a network with jitter the minimum alone would make every usual round trip look like a queue.
Duration OutgoingStream::GetPathDelay() const {
  return std::max(sender_.GetMinRoundTripTime(), context_.idle_round_trip_time);
}

void OutgoingStream::StartEarlyAcks(LogIndex last_index) {
  first_early_index_ = last_index;
  sender_.MarkIndex(last_index);
}

void OutgoingStream::StartSnapshot(Time now) {
  phase_ = Phase::kSnapshot;
  snapshot_ = state_.StartSnapshot();
  ++context_.outgoing_snapshot_count;
  const auto transit_count =
      static_cast<size_t>(kInitialWindowPerMillisecond * ToMilliseconds(GetPathDelay()));
  window_.emplace(
      now, kInitialWindow + std::min(transit_count / GetSharingCount(), kWindowSegmentCount));
  context_.counters.Add(Counter::kSnapshotStarted);
}

Time OutgoingStream::Flush(Time now, const store::SliceRecord& record, LogIndex last_index,
                           Urgency urgency) {
  if (IsBroken()) return kNever;
  Time deadline = kNever;
  if (acked_generation_ < record.generation) {
    // Commits wait for this ack, and not for the backoff of an earlier offer.
    if (std::exchange(offered_generation_, record.generation) != record.generation) {
      offer_timer_.Reset();
    }
    if (offer_timer_.ConsumeExpiry(now)) {
      SendMessage(context_, slice_, follower_.shard,
                  Offer{id_, follower_.incarnation, is_continuation_, record});
    }
    deadline = offer_timer_.deadline();
  }
  limits_ = urgency.is_snapshot_urgent ? kUrgentLimits : kPacedLimits;
  if (phase_ == Phase::kOffering) return deadline;
  if (now >= next_chunk_time_) QueueSnapshotChunks(now, last_index);
  if (IsMarkingIndexes()) {
    if (now >= keepalive_time_) {
      sender_.MarkIndex(last_index);
      keepalive_time_ = now + context_.settings.keepalive_interval;
      is_grant_current_ = false;
    }
    deadline = std::min(deadline, keepalive_time_);
  }
  deadline = std::min(deadline, sender_.Flush(now, urgency.is_log_deferrable && GetProgress()));
  return CanQueueSnapshotChunk() ? std::min(deadline, next_chunk_time_) : deadline;
}

void OutgoingStream::AnnounceCommit(LogIndex commit_index, Grant grant) {
  if (!IsMarkingIndexes()) return;
  // A chunk does not say which of its sessions are committed. Later ones arrive in the log first.
  if (commit_index < first_early_index_) grant = {};
  const bool has_new_commit = sender_.AdvanceCommittedSequence(commit_index);
  if (!has_new_commit && (is_grant_current_ || grant.lease == 0s)) return;
  sender_.SendCommitNotice(grant);
  is_grant_current_ = grant.lease > 0s;
}

size_t OutgoingStream::GetSharingCount() const {
  return std::max({1U, context_.outgoing_snapshot_count, follower_snapshot_count_});
}

void OutgoingStream::EndSnapshot() {
  if (std::exchange(snapshot_, nullptr)) --context_.outgoing_snapshot_count;
}

size_t OutgoingStream::GetMaxWindow() const {
  const auto transit_count =
      static_cast<size_t>(limits_.window_per_millisecond * ToMilliseconds(GetPathDelay()));
  // A link takes a growing burst that is reordered for loss, which ends a planned snapshot.
  const size_t max_count =
      limits_.max_queueing_delay > 0s ? sender_.GetMaxChunkCount() : kWindowSegmentCount / 2;
  return std::min(max_count, GetShare(limits_.window + transit_count, GetSharingCount()));
}

bool OutgoingStream::CanQueueSnapshotChunk() const {
  if (phase_ != Phase::kSnapshot || (is_follower_preparing_ && limits_.awaits_preparation)) {
    return false;
  }
  const Duration timeout = context_.settings.ack_timeout;
  const bool are_acks_late =
      sender_.last_ack_delay() >
      std::min(2 * sender_.GetMinRoundTripTime() + timeout / 4, timeout * 3 / 4);
  const size_t max_window =
      are_acks_late ? GetShare(kLateSnapshotWindow, GetSharingCount()) : GetMaxWindow();
  return sender_.queued_chunk_count() < std::min(window_->GetSize(), max_window);
}

// A whole window in one burst would overflow a short queue, and delay all else in a long one.
Duration OutgoingStream::GetChunkInterval() const {
  return std::max(limits_.chunk_interval * static_cast<int64_t>(GetSharingCount()),
                  GetPathDelay() / static_cast<int64_t>(window_->GetSize()));
}

void OutgoingStream::QueueSnapshotChunks(Time now, LogIndex last_index) {
  if (phase_ != Phase::kSnapshot) return;
  const Duration interval = GetChunkInterval();
  const size_t max_count = GetShare(limits_.chunks_per_flush, GetSharingCount());
  // A worker with long iterations makes up for them, or its window would never fill and grow.
  next_chunk_time_ = std::max(next_chunk_time_, now - limits_.max_queueing_delay / 2);
  for (size_t count = 0; count < max_count && !snapshot_->IsFinished() &&
                         next_chunk_time_ <= now + kMaxBurstDuration && CanQueueSnapshotChunk();
       ++count) {
    std::array<uint8_t, kMaxRecordSize> chunk;
    const size_t size = snapshot_->ReadChunk(now, chunk);
    if (size == 0) continue;
    sender_.QueueItem({ItemKind::kSnapshotChunk, Bytes(chunk).first(size)});
    next_chunk_time_ += interval;
    if (const Duration interval = context_.settings.min_snapshot_chunk_interval; interval > 0s) {
      next_chunk_time_ = now + interval;
      return;
    }
  }
  // The end is not paced, because a table that grows could have another chunk by then.
  if (!snapshot_->IsFinished()) return;
  sender_.QueueItem({ItemKind::kSnapshotEnd, {}});
  sender_.MarkIndex(last_index);
  EndSnapshot();
  phase_ = Phase::kLog;
}

bool OutgoingStream::IsAckOverdue(Time now) const {
  Time wait_start = phase_ == Phase::kOffering ? start_time_ : sender_.GetOldestSendTime();
  Duration timeout = context_.settings.ack_timeout;
  if (!GetProgress()) {
    // A snapshot keeps the window full, so there only a lack of progress counts.
    wait_start = std::max(wait_start, sender_.last_advance_time());
    timeout *= kAckTimeoutsPerSnapshotTimeout;
  }
  return wait_start <= now - timeout;
}

Protection OutgoingStream::GetProtection(Time now) const {
  const PeerLink link = context_.environment.GetPeerLink(slice_, follower_.shard);
  if (!link.is_up && link.has_version_mismatch) return Protection::kBuddyVersionMismatch;
  if (link.incarnation > follower_.incarnation) return Protection::kBuddyRestarted;
  if (!link.is_up) return Protection::kBuddyUnreachable;
  if (IsBroken() || IsAckOverdue(now)) return Protection::kBuddySlow;
  return GetProgress() || is_continuation_ ? Protection::kProtected
                                           : Protection::kBuddySynchronizing;
}

bool OutgoingStream::IsSynchronizing(Time now) const {
  const Protection protection = GetProtection(now);
  return protection == Protection::kBuddySynchronizing ||
         (protection == Protection::kBuddyUnreachable && !GetProgress() && !IsBroken() &&
          !IsAckOverdue(now));
}

bool OutgoingStream::IsImpaired() const {
  return context_.environment.GetPeerLink(slice_, follower_.shard).is_degraded || IsLessHealthy();
}

bool OutgoingStream::IsUnusable() const {
  return context_.environment.GetPeerLink(slice_, follower_.shard).is_degraded ||
         (health_ == Health::kUnusable && context_.environment.GetHealth() != Health::kUnusable);
}

bool OutgoingStream::IsLessHealthy() const {
  Environment& environment = context_.environment;
  return IsWorse({health_, environment.GetPeerLink(slice_, follower_.shard).uplink},
                 {environment.GetHealth(), environment.GetUplinkReport()});
}

bool OutgoingStream::IsHealthier() const {
  Environment& environment = context_.environment;
  return IsWorse({environment.GetHealth(), environment.GetUplinkReport()},
                 {health_, environment.GetPeerLink(slice_, follower_.shard).uplink});
}

}  // namespace shardnat::replication
