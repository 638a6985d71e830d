#include "replication/segment_sender.h"

#include <algorithm>
#include <utility>

namespace shardnat::replication {
namespace {

constexpr int kRoundTripSmoothingDivisor = 8;
constexpr int kRoundTripsPerTimeout = 2;

// `offset` counts from Ack::next_sequence.
bool IsBuffered(const Ack& ack, size_t offset) {
  const std::vector<uint64_t>& masks = ack.window_extension.buffered_masks;
  const size_t index = offset / kWindowSegmentCount;
  if (index > masks.size()) return false;
  const uint64_t mask = index == 0 ? ack.buffered_mask : masks[index - 1];
  return (mask >> offset % kWindowSegmentCount & 1) != 0;
}

}  // namespace

SegmentSender::SegmentSender(Context& context, SliceId slice, ShardId shard, StreamId stream)
    : context_(context), slice_(slice), shard_(shard), stream_(stream), timer_(context.settings) {}

void SegmentSender::QueueItem(const Item& item) {
  Entry& entry = GetUnsentEntry(Item::kHeaderSize + item.body.size());
  AppendItem(item, entry.items);
  if (item.kind != ItemKind::kSnapshotChunk && item.kind != ItemKind::kSnapshotEnd) return;
  ++entry.chunk_count;
  ++queued_chunk_count_;
}

void SegmentSender::MarkIndex(LogIndex index) { GetUnsentEntry(0).index = index; }

SegmentSender::Entry& SegmentSender::GetUnsentEntry(size_t required_size) {
  if (queue_.size() > sent_count_ && queue_.back().items.size() + required_size <= kMaxItemsSize) {
    return queue_.back();
  }
  queue_.push_back({});
  Entry& entry = queue_.back();
  if (!spare_buffers_.empty()) {
    entry.items = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
    entry.items.clear();
  }
  return entry;
}

bool SegmentSender::HandleAck(Time now, const Ack& ack) {
  if (ack.next_sequence < first_sequence_ || ack.next_sequence > first_sequence_ + sent_count_ ||
      ack.highest_transmission > last_transmission_) {
    return false;
  }
  while (first_sequence_ < ack.next_sequence) {
    RecordArrival(now, ack, queue_.front());
    RemoveAckedEntry(now);
  }
  for (size_t offset = 0; offset < sent_count_; ++offset) {
    if (!IsBuffered(ack, offset)) continue;
    RecordArrival(now, ack, queue_[offset]);
    queue_[offset].is_buffered = true;
  }
  window_size_ = std::min(kWindowSegmentCount + ack.window_extension.segment_count,
                          kExtendedWindowSegmentCount);
  highest_acked_transmission_ = std::max(highest_acked_transmission_, ack.highest_transmission);
  follower_time_ = std::max(follower_time_, ack.send_time);
  return true;
}

void SegmentSender::RecordArrival(Time now, const Ack& ack, const Entry& entry) {
  if (entry.is_buffered) return;
  delivered_chunk_count_ += entry.chunk_count;
  if (entry.transmission == ack.highest_transmission) {
    sampled_transmission_ = {entry.last_send_time, entry.delivered_chunk_count};
    // On a path that reorders, no segment of the first round may be acked in order.
    const Duration sample = now - entry.last_send_time;
    min_round_trip_time_ = std::min(sample, min_round_trip_time_.value_or(sample));
  }
  // An earlier ack is that of a previous transmission, which was only late.
  if (entry.is_retransmitted && now - entry.last_send_time >= GetMinRoundTripTime()) {
    ++lost_segment_count_;
  }
}

std::optional<PathSample> SegmentSender::TakePathSample() {
  const auto sampled = std::exchange(sampled_transmission_, std::nullopt);
  if (!sampled) return std::nullopt;
  return PathSample{sampled->send_time, delivered_chunk_count_ - sampled->delivered_chunk_count,
                    std::exchange(lost_segment_count_, 0)};
}

void SegmentSender::RemoveAckedEntry(Time now) {
  Entry& entry = queue_.front();
  if (entry.index) progress_ = Progress{*entry.index, entry.first_send_time};
  if (entry.index && !entry.items.empty()) {
    uncommitted_marks_.push_back({*entry.index, first_sequence_ + 1});
  }
  last_ack_delay_ = now - entry.first_send_time;
  if (!entry.is_deferrable && !entry.is_retransmitted && !entry.is_buffered) {
    const Duration sample = now - entry.first_send_time;
    round_trip_time_ += (sample - round_trip_time_) / kRoundTripSmoothingDivisor;
    timer_.Restart(now, kRoundTripsPerTimeout * std::max(round_trip_time_, sample));
  } else {
    // Karn's algorithm: the sample is ambiguous, so the increased timeout stays.
    timer_.Restart(now, timer_.timeout());
  }
  if (spare_buffers_.size() < kWindowSegmentCount) spare_buffers_.push_back(std::move(entry.items));
  queued_chunk_count_ -= entry.chunk_count;
  queue_.pop_front();
  ++first_sequence_;
  --sent_count_;
  last_advance_time_ = now;
}

bool SegmentSender::AdvanceCommittedSequence(LogIndex commit_index) {
  const uint64_t previous_sequence = committed_sequence_;
  while (!uncommitted_marks_.empty() && uncommitted_marks_.front().index <= commit_index) {
    committed_sequence_ = uncommitted_marks_.front().next_sequence;
    uncommitted_marks_.pop_front();
  }
  return committed_sequence_ != previous_sequence;
}

void SegmentSender::SendCommitNotice(Grant grant) {
  if (follower_time_ == Time::min()) return;
  SendMessage(context_, slice_, shard_,
              CommitNotice{stream_, committed_sequence_, first_sequence_ + queue_.size(),
                           follower_time_, grant});
}

Time SegmentSender::Flush(Time now, bool is_deferrable) {
  // Fast retransmission: a segment is lost if one that was transmitted later has arrived.
  for (size_t offset = 0; offset < sent_count_; ++offset) {
    const Entry& entry = queue_[offset];
    if (!entry.is_buffered && entry.transmission < highest_acked_transmission_)
      Retransmit(now, offset);
  }
  if (sent_count_ == 0) {
    timer_.Restart(now, timer_.timeout());
  } else if (now >= GetRetransmissionTime() && timer_.ConsumeExpiry(now)) {
    Retransmit(now, 0);
  }
  // Only a snapshot has congestion control. Records that wait for the window share a segment.
  const size_t window_size = queued_chunk_count_ > 0 ? window_size_ : kWindowSegmentCount;
  while (sent_count_ < std::min(queue_.size(), window_size)) {
    Entry& entry = queue_[sent_count_];
    entry.first_send_time = now;
    entry.is_deferrable = is_deferrable;
    if (sent_count_ + 1 == queue_.size()) entry.echoed_time = follower_time_;
    Transmit(now, sent_count_++);
  }
  return sent_count_ > 0 ? GetRetransmissionTime() : kNever;
}

Time SegmentSender::GetRetransmissionTime() const {
  const Entry& oldest = queue_.front();
  return timer_.deadline() + (oldest.is_deferrable && !oldest.is_retransmitted ? kMaxDeferral : 0s);
}

void SegmentSender::Transmit(Time now, size_t offset) {
  Entry& entry = queue_[offset];
  entry.last_send_time = now;
  entry.delivered_chunk_count = delivered_chunk_count_;
  entry.transmission = ++last_transmission_;
  SendMessage(context_, slice_, shard_,
              Segment{stream_, first_sequence_ + offset, entry.transmission, entry.echoed_time,
                      entry.items, entry.is_deferrable && !entry.is_retransmitted});
}

void SegmentSender::Retransmit(Time now, size_t offset) {
  queue_[offset].is_retransmitted = true;
  context_.counters.Add(Counter::kRetransmission);
  Transmit(now, offset);
}

}  // namespace shardnat::replication
