#pragma once

#include <map>
#include <vector>

#include "replication/messages.h"

namespace shardnat::replication {

// The follower's end of a stream: orders the segments, applies their items to the state, and acks.
// A snapshot goes to the staging table, so the live table is intact until the snapshot is complete.
// If `can_be_partial`, the live table is empty, and an earlier grant activates the staging table.
class IncomingStream {
 public:
  IncomingStream(Time now, Context& context, ReplicatedState& state, const Offer& offer,
                 bool can_be_partial);
  IncomingStream(const IncomingStream&) = delete;
  IncomingStream& operator=(const IncomingStream&) = delete;
  // Discards an incomplete snapshot.
  ~IncomingStream();

  // Takes a later offer of this stream.
  void HandleOffer(const Offer& offer);

  // After an error the stream is unusable.
  absl::Status HandleSegment(Time now, const Segment& segment);

  // Ignores a notice that refers to a future ack or commits a segment that was not applied.
  void HandleCommitNotice(Time now, const CommitNotice& notice);

  // Acks what has arrived since the last call. Returns the time of the next call.
  Time Flush(Time now);

  StreamId id() const { return id_; }
  store::ReplicaId owner() const { return owner_; }
  // Whether the live table is this stream's, and whole.
  bool IsInstalled() const { return !is_staging_; }
  // Whether the live table is this stream's, and partial.
  bool IsPartial() const { return is_staging_ && is_activated_; }
  // Returns the end of the replica's lease, which was `previous_end_time` before the last input.
  Time GetLeaseEndTime(Time previous_end_time) const;
  // Of the last grant that has started. No later owner had acted at this time.
  Time confirmation_time() const { return confirmation_time_; }
  // The stream has delivered every record that the owner had appended at this time.
  Time synchronized_time() const { return synchronized_time_; }

 private:
  struct BufferedSegment {
    std::vector<uint8_t> items;
    Time echoed_time;
  };

  struct WaitingGrant {
    uint64_t sequence = 0;  // See CommitNotice::grant_sequence.
    Time end_time;
    Time confirmation_time;
  };

  void StartDueGrant(Time now);
  absl::Status ApplyNextSegment(Time now, Bytes items, Time echoed_time);
  absl::Status ApplyItem(Time now, const Item& item);

  Context& context_;
  ReplicatedState& state_;
  const SliceId slice_;
  const store::ReplicaId owner_;
  const StreamId id_;
  const bool can_be_partial_;

  uint64_t offered_generation_;
  bool is_staging_;
  bool is_activated_ = false;
  // Until then a paced snapshot waits for the staging table to be ready.
  Time preparation_deadline_ = Time::min();
  uint64_t next_sequence_ = 0;
  uint64_t highest_transmission_ = 0;
  std::map<uint64_t, BufferedSegment> buffered_segments_;  // By sequence, within the window.
  Time synchronized_time_ = Time::min();
  uint64_t committed_sequence_ = 0;
  RecordPosition snapshot_end_position_ = 0;
  std::optional<WaitingGrant> waiting_grant_;
  Time confirmation_time_ = Time::min();
  Time granted_end_time_ = Time::min();
  Time next_ack_time_ = Time::min();
  Health acked_health_ = Health::kHealthy;
};

}  // namespace shardnat::replication
