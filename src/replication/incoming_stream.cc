#include "replication/incoming_stream.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "base/status.h"
#include "replication/lease.h"

namespace shardnat::replication {
namespace {

constexpr int kPreparationTimeoutsPerAckTimeout = 8;

}  // namespace

IncomingStream::IncomingStream(Time now, Context& context, ReplicatedState& state,
                               const Offer& offer, bool can_be_partial)
    : context_(context),
      state_(state),
      slice_(offer.record.id),
      owner_(offer.record.owner),
      id_(offer.stream),
      can_be_partial_(can_be_partial),
      offered_generation_(offer.record.generation),
      is_staging_(!offer.is_continuation) {
  if (!is_staging_) return;
  state_.StartStaging(now);
  preparation_deadline_ = now + context.settings.ack_timeout / kPreparationTimeoutsPerAckTimeout;
  ++context_.incoming_snapshot_count;
}

IncomingStream::~IncomingStream() {
  if (!is_staging_) return;
  state_.DiscardStaging();
  --context_.incoming_snapshot_count;
}

void IncomingStream::HandleOffer(const Offer& offer) {
  offered_generation_ = std::max(offered_generation_, offer.record.generation);
  next_ack_time_ = Time::min();
}

absl::Status IncomingStream::HandleSegment(Time now, const Segment& segment) {
  if (segment.sequence >= next_sequence_ + kExtendedWindowSegmentCount) {
    return MakeInvalidArgument("segment {} is beyond the window that starts at {}",
                               segment.sequence, next_sequence_);
  }
  next_ack_time_ = Time::min();
  highest_transmission_ = std::max(highest_transmission_, segment.transmission);
  if (segment.sequence < next_sequence_) return absl::OkStatus();
  if (segment.sequence > next_sequence_) {
    buffered_segments_[segment.sequence] = {{segment.items.begin(), segment.items.end()},
                                            segment.echoed_time};
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(ApplyNextSegment(now, segment.items, segment.echoed_time));
  while (const auto buffered = buffered_segments_.extract(next_sequence_)) {
    RETURN_IF_ERROR(ApplyNextSegment(now, buffered.mapped().items, buffered.mapped().echoed_time));
  }
  return absl::OkStatus();
}

absl::Status IncomingStream::ApplyNextSegment(Time now, Bytes items, Time echoed_time) {
  absl::InlinedVector<Bytes, 128> bodies;
  for (Bytes rest = items; const std::optional<Item> item = TakeItem(rest);)
    bodies.push_back(item->body);
  state_.PrefetchRecords(bodies);
  while (!items.empty()) {
    const std::optional<Item> item = TakeItem(items);
    if (!item) return MakeInvalidArgument("segment {} has a malformed item", next_sequence_);
    RETURN_IF_ERROR(ApplyItem(now, *item));
  }
  ++next_sequence_;
  StartDueGrant(now);
  synchronized_time_ = std::max(synchronized_time_, echoed_time);
  return absl::OkStatus();
}

absl::Status IncomingStream::ApplyItem(Time now, const Item& item) {
  if (item.kind == ItemKind::kRecord) return state_.ApplyRecord(now, item.body, next_sequence_ + 1);
  if (!is_staging_) {
    return MakeInvalidArgument("segment {} continues a finished snapshot", next_sequence_);
  }
  if (item.kind == ItemKind::kSnapshotChunk) return state_.ApplySnapshotChunk(now, item.body);
  state_.InstallStaging(now);
  is_staging_ = false;
  // The owner's first grant has followed the commit of every session that only a chunk describes.
  if (!is_activated_) snapshot_end_position_ = next_sequence_ + 1;
  --context_.incoming_snapshot_count;
  context_.counters.Add(Counter::kSnapshotInstalled);
  return absl::OkStatus();
}

void IncomingStream::HandleCommitNotice(Time now, const CommitNotice& notice) {
  if (notice.committed_sequence > next_sequence_ || notice.request_time > now) return;
  if (notice.committed_sequence > committed_sequence_) {
    committed_sequence_ = notice.committed_sequence;
    state_.HandleAppliedCommit(now, committed_sequence_);
  }
  // Behind a backlog, each later grant would replace the waiting one before it starts.
  if (notice.grant.lease <= 0s || waiting_grant_) return;
  const Duration lease = std::min(notice.grant.lease, context_.settings.lease);
  const Duration age = std::clamp(notice.grant.confirmation_age, Duration(), kMaxLease);
  // Twice the age covers any drift of the owner's clock.
  waiting_grant_ = {notice.grant_sequence, notice.request_time + lease,
                    std::max(notice.request_time, Time()) - 2 * age};
  StartDueGrant(now);
}

void IncomingStream::StartDueGrant(Time now) {
  if (!waiting_grant_ || next_sequence_ < waiting_grant_->sequence) return;
  if (is_staging_ && !can_be_partial_) return;
  if (is_staging_ && !std::exchange(is_activated_, true)) state_.ActivateStaging(now);
  granted_end_time_ = std::max(granted_end_time_, waiting_grant_->end_time);
  confirmation_time_ = std::max(confirmation_time_, waiting_grant_->confirmation_time);
  waiting_grant_.reset();
}

// The owner grants a lease only once the live table follows this stream, or in log order behind the
// item that makes it follow. A snapshot does not say which of its sessions are committed.
Time IncomingStream::GetLeaseEndTime(Time previous_end_time) const {
  if (committed_sequence_ < snapshot_end_position_) return Time::min();
  return std::max(previous_end_time, granted_end_time_);
}

Time IncomingStream::Flush(Time now) {
  const Health health = context_.environment.GetHealth();
  const bool is_preparing = now < preparation_deadline_ && is_staging_ && !state_.IsStagingReady();
  if (!is_preparing && std::exchange(preparation_deadline_, Time::min()) != Time::min()) {
    next_ack_time_ = Time::min();
  }
  if (now < next_ack_time_ && health == acked_health_) return next_ack_time_;
  uint64_t buffered_mask = 0;
  WindowExtension extension{kExtendedWindowSegmentCount - kWindowSegmentCount};
  for (const auto& [sequence, segment] : buffered_segments_) {
    const size_t offset = sequence - next_sequence_;
    extension.buffered_masks.resize(offset / kWindowSegmentCount);
    (offset < kWindowSegmentCount ? buffered_mask : extension.buffered_masks.back()) |=
        uint64_t{1} << offset % kWindowSegmentCount;
  }
  SendMessage(
      context_, slice_, owner_.shard,
      Ack{id_, offered_generation_, next_sequence_, buffered_mask, highest_transmission_, now,
          health, context_.incoming_snapshot_count, context_.environment.GetTableRoom(),
          can_be_partial_, std::move(extension), is_preparing});
  acked_health_ = health;
  // An owner that has abandoned the stream answers the repeated ack with a Release.
  next_ack_time_ = is_preparing ? preparation_deadline_ : now + context_.settings.ack_timeout;
  return next_ack_time_;
}

}  // namespace shardnat::replication
