#pragma once

// The messages between the replicas of a slice. Any of them may be lost, delayed or duplicated.

#include <optional>
#include <variant>
#include <vector>

#include "absl/functional/function_ref.h"
#include "replication/environment.h"
#include "replication/replicated_state.h"

namespace shardnat::replication {

// A stream carries an owner's log to one follower (buddy or learner). Later streams have greater
// ids.
struct StreamId {
  Epoch epoch = 0;
  uint32_t number = 0;

  auto operator<=>(const StreamId&) const = default;
};

// Owner to follower: opens a stream, or reports a change of the record on an open one.
struct Offer {
  StreamId stream;
  // An offer to a buddy that has restarted reaches its successor, which must not accept it.
  Incarnation follower_incarnation = 0;
  // The stream has no snapshot: it extends the table that the follower has just handed off.
  bool is_continuation = false;
  store::SliceRecord record;
};

// Owner to follower: consecutive items of a stream.
struct Segment {
  StreamId stream;
  uint64_t sequence = 0;      // From 0.
  uint64_t transmission = 0;  // From 1; a retransmission gets a new value.
  // The stream up to here has every record appended before the ack with this `send_time` was sent.
  Time echoed_time = Time::min();
  Bytes items;
  bool is_deferrable = false;  // See IsDeferrable().
};

// The segments that every follower accepts before it has applied the first: the width of
// Ack::buffered_mask.
inline constexpr size_t kWindowSegmentCount = 64;
// The same for a follower that sends a WindowExtension.
inline constexpr size_t kExtendedWindowSegmentCount = 512;

// The part of a follower's window beyond kWindowSegmentCount. An ack of 0.7.0 ends before it.
struct WindowExtension {
  uint16_t segment_count = 0;
  // They continue Ack::buffered_mask. Missing ones are 0.
  std::vector<uint64_t> buffered_masks;
};

// Follower to owner.
struct Ack {
  StreamId stream;
  // The follower keeps its table until it knows the outcome of a write to the record that has this
  // generation, or until a Release.
  uint64_t offered_generation = 0;
  uint64_t next_sequence = 0;  // All earlier segments have been applied.
  uint64_t buffered_mask = 0;  // Bit n: segment next_sequence + n has arrived.
  uint64_t highest_transmission = 0;
  Time send_time;  // On the follower's clock.
  Health health = Health::kUnusable;
  uint32_t snapshot_count = 0;  // That the follower's worker is receiving, for all of its slices.
  TableRoom table_room{};
  // The follower has no table but this stream's, so it cannot take over without what it acks.
  // Release 0.7.0 does not send it.
  std::optional<bool> can_be_partial{};
  WindowExtension window_extension{};
  // Chunks would still be slow to apply, so only an urgent snapshot should send any. Release 0.7.0
  // delays its first ack instead.
  std::optional<bool> is_preparing{};
};

struct Grant {
  Duration lease{};             // 0 for a learner.
  Duration confirmation_age{};  // Of the owner's Log::GetConfirmationTime().
};

// Owner to follower: reports commits at once, and answers the request for a lease that each Ack is.
struct CommitNotice {
  StreamId stream;
  uint64_t committed_sequence = 0;  // The earlier segments are committed.
  // The follower may translate until `request_time` + the lease, once it has applied the segments
  // before `grant_sequence`. Those hold everything that the owner has logged so far.
  uint64_t grant_sequence = 0;
  Time request_time;  // An Ack::send_time.
  Grant grant;
};

// Owner of `asking_slice` to a former replica of the slice of `record`.
struct LeaseQuery {
  SliceId asking_slice{};
  store::SliceRecord record;
};

// The answer, to `asking_slice`: under the record of `generation`, the sender has no lease on
// `slice`.
struct LeaseReturn {
  SliceId slice{};
  uint64_t generation = 0;
};

// Follower to owner: the follower cannot use the stream and needs a new one with a snapshot.
struct Reject {
  StreamId stream;
};

// Owner to learner: the owner will never propose the table of this stream.
struct Release {
  StreamId stream;
};

// To a peer that acts on an older record.
struct RecordNotice {
  store::SliceRecord record;
};

// Previous owner to next owner: the previous owner has stopped.
struct StepDown {
  bool is_log_complete = false;  // The next owner has acked every record of the previous epoch.
  Duration stale_lease{};        // What remains of the sender's StaleLease.
  store::SliceRecord record;
};

// To any shard, before a takeover or a reset under the record of `generation`.
struct WitnessQuery {
  uint64_t generation = 0;
  store::ReplicaId owner;
};

struct WitnessReport {
  uint64_t generation = 0;  // Of the query.
  bool hears_owner = false;
  bool knows_later_record = false;
};

// The order of the alternatives is part of the wire format.
using Message = std::variant<Offer, Segment, Ack, Reject, Release, RecordNotice, StepDown,
                             CommitNotice, LeaseReturn, WitnessQuery, WitnessReport, LeaseQuery>;

// The bytes are valid only during the call of `send`.
void EncodeMessage(SliceId slice, const Message& message, absl::FunctionRef<void(Bytes)> send);
void SendMessage(Context& context, SliceId slice, ShardId shard, const Message& message);

// The result refers to `bytes`. Returns nothing if they are malformed.
std::optional<Message> ParseMessage(Bytes bytes);
// Returns nothing for any other message. The worker answers a query without a Replica.
std::optional<WitnessQuery> ParseWitnessQuery(Bytes bytes);

// Whether no packet waits for `message`, so that it can leave with the worker's next message to the
// same peer, of any slice, up to kMaxDeferral later.
bool IsDeferrable(Bytes message);
inline constexpr Duration kMaxDeferral = 2ms;

// The slice whose Replica takes `message`, or nothing if it is truncated.
std::optional<SliceId> ParseSliceId(Bytes message);

enum class ItemKind : uint8_t { kRecord, kSnapshotChunk, kSnapshotEnd };

struct Item {
  static constexpr size_t kHeaderSize = 3;

  ItemKind kind = ItemKind::kRecord;
  Bytes body;
};

// The bound on Segment::items, in bytes.
inline constexpr size_t kMaxItemsSize = Item::kHeaderSize + kMaxRecordSize;

void AppendItem(const Item& item, std::vector<uint8_t>& items);

// Removes the first item from `items`. Returns nothing if it is malformed.
std::optional<Item> TakeItem(Bytes& items);

}  // namespace shardnat::replication
