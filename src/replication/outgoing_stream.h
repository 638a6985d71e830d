#pragma once

#include <memory>
#include <optional>

#include "replication/replica_status.h"
#include "replication/segment_sender.h"

namespace shardnat::replication {

// All snapshots that one worker sends, and all that one worker receives, share these equally.
struct SnapshotLimits {
  size_t chunks_per_flush = 0;  // Bounds the sender's work in one iteration.
  // The unacked chunks, whatever the SnapshotWindow of each snapshot allows.
  size_t window = 0;
  // Added to `window` for each millisecond of the path's round trip, because those chunks are in
  // transit and not in the queue.
  double window_per_millisecond = 0;
  // The target of each SnapshotWindow.
  Duration max_queueing_delay{};
  Duration chunk_interval{};
  bool awaits_preparation = false;  // See Ack::is_preparing.
};

// The owner's end of a stream: an offer, then a snapshot interleaved with the log, then the log.
class OutgoingStream {
 public:
  struct Urgency {
    bool is_snapshot_urgent = false;  // Otherwise it is paced.
    bool is_log_deferrable = false;
  };

  // A continuation has no snapshot, and must be opened while the log is empty.
  OutgoingStream(Time now, Context& context, ReplicatedState& state, SliceId slice,
                 store::ReplicaId follower, StreamId id, bool is_continuation);
  OutgoingStream(const OutgoingStream&) = delete;
  OutgoingStream& operator=(const OutgoingStream&) = delete;
  ~OutgoingStream() { EndSnapshot(); }

  // An empty `record` is a barrier.
  void Append(LogIndex index, Bytes record);

  void HandleAck(Time now, const Ack& ack);
  void HandleReject() { phase_ = Phase::kBroken; }

  // Whether the snapshot is in progress, the follower can be partial, and StartEarlyAcks() has not
  // been called.
  bool CanStartEarlyAcks() const {
    return phase_ == Phase::kSnapshot && can_follower_be_partial_ && !first_early_index_;
  }
  // Lets acks report the log's indexes from `last_index` on, which is its end, during the snapshot.
  void StartEarlyAcks(LogIndex last_index);

  // Advances the snapshot by a bounded amount and sends. `last_index` is the end of the log.
  // Returns the time of the next call.
  Time Flush(Time now, const store::SliceRecord& record, LogIndex last_index, Urgency urgency);

  // Follows each Flush(). Tells the follower of new commits at once, and renews its lease with each
  // keepalive. `grant` is empty unless the record names the follower as the buddy.
  void AnnounceCommit(LogIndex commit_index, Grant grant);

  // kProtected if the follower holds the table and acks in time.
  Protection GetProtection(Time now) const;

  // Nothing until the follower has installed the snapshot.
  std::optional<Progress> GetProgress() const {
    return is_installed_ ? sender_.progress() : std::nullopt;
  }
  // Also counts early acks, which prove only that the follower has the records of this stream.
  const std::optional<Progress>& GetEarlyProgress() const { return sender_.progress(); }
  // Whether StartEarlyAcks() was called and the snapshot's end is not queued yet. The follower then
  // cannot become whole without every record that the log has now.
  bool IsEarlySnapshotOpen() const { return phase_ == Phase::kSnapshot && first_early_index_; }
  bool HasEarlyAcks() const { return first_early_index_ && !is_installed_; }
  // Whether the follower has rejected the stream or fallen too far behind for it.
  bool IsBroken() const { return phase_ == Phase::kBroken; }
  // Whether the snapshot is incomplete and has not timed out, even if the link is down.
  bool IsSynchronizing(Time now) const;
  // Whether the follower would be a bad owner, because of its link or because its health is
  // below this worker's.
  bool IsImpaired() const;
  // Whether the follower must not get a role even from a shard that has to leave.
  bool IsUnusable() const;
  // These two compare the follower with this worker. A fault that both may share does not count.
  bool IsLessHealthy() const;
  bool IsHealthier() const;

  store::ReplicaId follower() const { return follower_; }
  StreamId id() const { return id_; }
  Time start_time() const { return start_time_; }
  Health health() const { return health_; }  // The follower's, as of last_ack_time().
  const TableRoom& table_room() const { return table_room_; }  // Likewise.
  Time last_ack_time() const { return last_ack_time_; }
  Duration GetRoundTripTime() const { return sender_.round_trip_time(); }
  // See Ack::offered_generation. Nothing before the first ack.
  std::optional<uint64_t> acked_generation() const { return acked_generation_; }

 private:
  enum class Phase : uint8_t { kOffering, kSnapshot, kLog, kBroken };

  // The number of snapshots that share the bounds of this worker or of the follower's.
  size_t GetSharingCount() const;
  void HandlePathSample(Time now, const PathSample& sample);
  Duration GetPathDelay() const;
  size_t GetMaxWindow() const;
  bool CanQueueSnapshotChunk() const;
  Duration GetChunkInterval() const;
  bool IsMarkingIndexes() const { return phase_ == Phase::kLog || IsEarlySnapshotOpen(); }
  void StartSnapshot(Time now);
  void EndSnapshot();
  void QueueSnapshotChunks(Time now, LogIndex last_index);
  bool IsAckOverdue(Time now) const;

  Context& context_;
  ReplicatedState& state_;
  const SliceId slice_;
  const store::ReplicaId follower_;
  const StreamId id_;
  const bool is_continuation_;
  const Time start_time_;

  Phase phase_;
  SegmentSender sender_;
  std::unique_ptr<SnapshotReader> snapshot_;
  std::optional<SnapshotWindow> window_;  // From the start of the snapshot.
  SnapshotLimits limits_;                 // As of the last Flush().
  bool is_installed_ = false;  // The follower has acked the snapshot's end, if there is one.
  bool is_follower_preparing_ = false;
  bool can_follower_be_partial_ = false;
  std::optional<LogIndex> first_early_index_;
  RetransmissionTimer offer_timer_;
  uint64_t offered_generation_ = 0;
  Time keepalive_time_;
  bool is_grant_current_ = false;  // A lease was granted since the last keepalive.
  Time next_chunk_time_ = Time::min();
  uint32_t follower_snapshot_count_ = 0;
  std::optional<uint64_t> acked_generation_;
  Time last_ack_time_ = Time::min();
  Health health_ = Health::kHealthy;
  TableRoom table_room_;
};

}  // namespace shardnat::replication
