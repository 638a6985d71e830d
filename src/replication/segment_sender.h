#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "replication/messages.h"
#include "replication/retransmission_timer.h"
#include "replication/snapshot_window.h"

namespace shardnat::replication {

// What a follower's acks prove.
struct Progress {
  LogIndex index = 0;  // Its live table holds the log up to here.
  Time time;           // It had not acted as a later owner at this time.
};

// The sending half of a stream: packs items into segments, and delivers them with a window,
// selective acks and retransmission. The caller bounds the queue.
class SegmentSender {
 public:
  SegmentSender(Context& context, SliceId slice, ShardId shard, StreamId stream);

  void QueueItem(const Item& item);

  // States that a follower that has applied everything queued so far holds the log up to `index`.
  // The ack of a segment that has not been sent yet, if necessary an empty one, reports it.
  void MarkIndex(LogIndex index);

  // Returns false for an ack that is older than an earlier one or acks what was never sent.
  bool HandleAck(Time now, const Ack& ack);

  // Returns what the last ack has shown, or nothing if it has acked no new transmission.
  std::optional<PathSample> TakePathSample();

  // Sends what is new or lost. Returns the time of the next retransmission.
  Time Flush(Time now, bool is_deferrable);

  // Raises the committed sequence to what `commit_index` covers. Returns whether it rose.
  bool AdvanceCommittedSequence(LogIndex commit_index);
  // Sends `grant`, which runs from the follower's latest ack, behind everything that is queued.
  // Does nothing before the first ack.
  void SendCommitNotice(Grant grant);

  // Of the last marked segment that was acked.
  const std::optional<Progress>& progress() const { return progress_; }
  // These count the segments and the snapshot's chunks, with its end, that are unsent or unacked.
  size_t GetQueueLength() const { return queue_.size(); }
  size_t queued_chunk_count() const { return queued_chunk_count_; }
  // How many chunks may be queued. If the follower's window allows it, the rest is left for
  // records, which then never wait behind a chunk.
  size_t GetMaxChunkCount() const {
    return std::max(window_size_ - kWindowSegmentCount, kWindowSegmentCount);
  }
  // When the oldest unacked segment was first sent, or kNever.
  Time GetOldestSendTime() const { return sent_count_ > 0 ? queue_[0].first_send_time : kNever; }
  Time last_advance_time() const { return last_advance_time_; }
  // From the first transmission of the last segment that was acked.
  Duration last_ack_delay() const { return last_ack_delay_; }
  // 0 before the first sample.
  Duration round_trip_time() const { return round_trip_time_; }
  Duration GetMinRoundTripTime() const { return min_round_trip_time_.value_or(0s); }

 private:
  struct Entry {
    std::vector<uint8_t> items;
    size_t chunk_count = 0;
    std::optional<LogIndex> index;
    Time first_send_time;
    Time last_send_time;
    uint64_t delivered_chunk_count = 0;  // The stream's, at `last_send_time`.
    Time echoed_time = Time::min();
    uint64_t transmission = 0;   // The latest.
    bool is_deferrable = false;  // Its first transmission may be up to kMaxDeferral late.
    bool is_retransmitted = false;
    bool is_buffered = false;  // The follower has it, but lacks an earlier one.
  };

  struct SampledTransmission {
    Time send_time;
    uint64_t delivered_chunk_count = 0;
  };

  struct AckedMark {
    LogIndex index = 0;
    uint64_t next_sequence = 0;
  };

  Entry& GetUnsentEntry(size_t required_size);
  Time GetRetransmissionTime() const;  // A segment is unacked.
  void Transmit(Time now, size_t offset);
  void Retransmit(Time now, size_t offset);
  void RecordArrival(Time now, const Ack& ack, const Entry& entry);
  void RemoveAckedEntry(Time now);

  Context& context_;
  const SliceId slice_;
  const ShardId shard_;
  const StreamId stream_;

  std::deque<Entry> queue_;
  std::vector<std::vector<uint8_t>> spare_buffers_;
  uint64_t first_sequence_ = 0;  // Of queue_[0].
  size_t sent_count_ = 0;        // The entries before this offset have been sent.
  size_t queued_chunk_count_ = 0;
  size_t window_size_ = kWindowSegmentCount;  // The follower's.
  uint64_t delivered_chunk_count_ = 0;        // Also those that the follower has only buffered.
  // These two are for the next PathSample.
  std::optional<SampledTransmission> sampled_transmission_;
  size_t lost_segment_count_ = 0;
  uint64_t last_transmission_ = 0;
  uint64_t highest_acked_transmission_ = 0;
  Time follower_time_ = Time::min();
  Time last_advance_time_ = Time::min();
  Duration last_ack_delay_{};
  Duration round_trip_time_{};
  std::optional<Duration> min_round_trip_time_;
  RetransmissionTimer timer_;
  std::optional<Progress> progress_;
  std::deque<AckedMark> uncommitted_marks_;  // Of the acked segments that had items.
  uint64_t committed_sequence_ = 0;
};

}  // namespace shardnat::replication
