#pragma once

// The boundary between replication, which knows only opaque records, and a slice's state.

#include <cstddef>
#include <cstdint>
#include <memory>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::replication {

// A position in the log of one epoch, from 1. It is local to the owner and never sent.
using LogIndex = uint64_t;

// Orders the records that a follower applies from one stream, from 1. Several can share a position.
// 0 stands for a record that is known to be committed.
using RecordPosition = uint64_t;

// The leases of the former replicas, which follow the log no more and so miss every later Delete.
struct StaleLease {
  bool operator==(const StaleLease&) const = default;

  // Both are Time::min() if all have ended.
  Time replacement_time = Time::min();  // They cover no session that was created later.
  Time end_time = Time::min();
  Time last_return_time = Time::min();  // No lease that has ended was used after it.
  Duration max_duration{};              // Of any replica's lease.
};

// The largest log record or snapshot chunk, in bytes.
inline constexpr size_t kMaxRecordSize = 1220;

// The owner's log, as the state uses it. Only Append() calls back, with SaveRecord().
class Log {
 public:
  virtual ~Log() = default;

  // Appends `record` (1 to kMaxRecordSize bytes), which describes a change that the caller has
  // already made to its own table. Never fails: a buddy that is absent or too far behind gets a
  // snapshot instead, and the index is committed after that.
  virtual LogIndex Append(Bytes record) = 0;

  // Returns an index that is committed only by an ack of something sent after this call. Its
  // commit proves that no later owner had acted at the time of the call. The calls of one poll
  // iteration share one log entry.
  virtual LogIndex AppendBarrier() = 0;

  // The records and barriers that `append` adds may wait 2 ms for a datagram that leaves anyway.
  virtual void AppendDeferrable(absl::FunctionRef<void()> append) { append(); }

  // Every replica that the slice record names, or may come to name, holds the log up to this index.
  // A partial buddy may still await the snapshot's chunks for what preceded its stream.
  virtual LogIndex GetCommitIndex() const = 0;

  // Whether a synchronized or partial buddy is answering, so that a commit can be expected in one
  // round trip. False while a handoff flushes the log.
  virtual bool HasBuddy() const = 0;

  // Whether a commit may rest on a follower that lacks older sessions. A record that gives such a
  // session to a new connection must then describe all of it.
  virtual bool HasPartialFollower() const { return false; }

  // Whether to create sessions: HasBuddy(), and the unacked backlog is short. It is false for some
  // hundred milliseconds after a failure, so a first packet should wait for it before it is
  // refused.
  virtual bool CanAdmit() const = 0;

  // Whether a new session of `tenant` fits its share of the tables of both replicas.
  virtual bool HasTableRoom(TenantId /*tenant*/) const { return true; }

  // No later owner had acted at this time. While a recent record waits for a buddy, reads of the
  // store advance it about every 50 ms.
  virtual Time GetConfirmationTime() const = 0;

  // The smoothed time in which the buddy acks, including both workers' delays. 0 if it is unknown.
  virtual Duration GetRoundTripTime() const = 0;

  // At the start of this epoch, the table held every record that earlier owners had appended more
  // than this long before. 0 unless the cause was a takeover; Duration::max() if there is no bound.
  virtual Duration GetInheritedLag() const = 0;
};

// An incremental scan of the owner's table, which keeps changing between the calls.
//
// The receiver gets every record appended since the scan began and every chunk, interleaved in the
// order in which the owner produced them. So a chunk states the current value of what it covers and
// overwrites it, and a record can refer to an entry that no chunk has covered yet. The scan covers
// pending and unconfirmed sessions too.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  virtual bool IsFinished() const = 0;

  // Writes the next chunk to `chunk` (kMaxRecordSize bytes) and returns its size. Does at most some
  // 20 us of work, so it may return 0 before the scan is finished.
  virtual size_t ReadChunk(Time now, MutableBytes chunk) = 0;
};

enum class OwnershipCause : uint8_t {
  kCreation,  // A new slice: the table is empty and every port is free.
  kHandoff,   // The table holds the whole log of the previous owner, which has stopped.
  kTakeover,  // The table holds at least every committed record.
  kReset,     // Both replicas were lost: the table is empty, and every port must be quarantined.
};

// One slice's sessions, quarantine and ledgers. It has a live table, at first empty, and while a
// snapshot arrives also a staging table. Each call must return within about 1 ms.
class ReplicatedState {
 public:
  virtual ~ReplicatedState() = default;

  // As owner.

  // `epoch` orders all ownerships of the slice, also those of one record's epoch that a restart
  // separates. `log` is empty, and valid until StopOwning() returns. Sessions left unconfirmed by
  // an earlier StopOwning() are confirmed by the commit of any index of `log`, such as a barrier's.
  virtual void StartOwning(Time now, Epoch epoch, OwnershipCause cause, Log& log) = 0;

  // The commit index has risen to `commit_index`. May append.
  virtual void HandleCommit(Time now, LogIndex commit_index) = 0;

  // Follows StartOwning(), and precedes any commit that lacks a replaced buddy's ack. A deposed
  // owner counts from its replacement as the buddy, because until then each commit needs its ack.
  virtual void SetStaleLease(StaleLease lease) = 0;

  // Follows the SetStaleLease() for a replaced buddy, which may lack every uncommitted record. The
  // state must revoke its uncommitted Deletes by appending, or a flow could get a second endpoint.
  // Both calls also precede the proposal of the replacement.
  virtual void HandleBuddyReplacement(Time /*now*/) {}

  // Log::HasPartialFollower() has become true for another follower, which lacks the earlier
  // records. The state must append again each session that an uncommitted record gives to a
  // connection.
  virtual void RepeatUncommittedSessions(Time now) = 0;

  // At most two readers exist at once, and none outlives the ownership.
  virtual std::unique_ptr<SnapshotReader> StartSnapshot() = 0;

  // Appends some of the records that the state has deferred, if there are any: at most about 8 of
  // the maximum size. Returns whether none remains.
  virtual bool AppendDeferredRecords(Time now) = 0;

  // The next owner may or may not hold the records after the commit index, so sessions with such a
  // Create or Delete must be kept as unconfirmed. Must not append.
  //
  // A handoff commits the whole log first, and the next owner's records are then applied to this
  // table with no snapshot. It is lossless only if packets that still wait (for a map or a grant)
  // are passed on to the next owner.
  virtual void StopOwning(Time now) = 0;

  // As buddy or learner. After an error the replica asks the owner for a new snapshot.

  // Applies `record` to the staging table if there is one, and otherwise to the live table. A
  // session that it creates must not be translated before the commit of `position`, or before
  // StartOwning().
  virtual absl::Status ApplyRecord(Time now, Bytes record, RecordPosition position) = 0;
  // The records up to `position` are committed, in the tables that ApplyRecord() now applies to.
  // Sessions need no such call if they come from a snapshot chunk or were committed when this
  // replica was the owner: the replica has no lease while one of those is uncommitted.
  virtual void HandleAppliedCommit(Time now, RecordPosition position) = 0;
  // A hint that these records or snapshot chunks are applied next.
  virtual void PrefetchRecords(std::span<const Bytes> /*records*/) const {}

  // Creates an empty staging table; there is none yet. The live table stays as it is.
  virtual void StartStaging(Time now) = 0;
  // False while chunks would be slow to apply. The state then prepares the table in each iteration.
  virtual bool IsStagingReady() const { return true; }
  virtual absl::Status ApplySnapshotChunk(Time now, Bytes chunk) = 0;
  // Makes the incomplete staging table the live table too, in place of an empty one. It is partial:
  // it translates its sessions, proves the absence of none, and is not kept for the next process.
  virtual void ActivateStaging(Time now) = 0;
  // Replaces the live table with the staging table.
  virtual void InstallStaging(Time now) = 0;
  // After ActivateStaging(), the live table is then empty.
  virtual void DiscardStaging() = 0;

  // Empties the live table. There is no staging table.
  virtual void Clear() = 0;

  // For the shard's next process, which also gets the live table from StartOwning() or
  // InstallStaging() until Clear().
  // Replaces the EncodeSavedReplica() of this replica.
  virtual void SaveReplica(Bytes /*replica*/) {}
  // Called by Log::Append(), before any other node can learn of `record`.
  virtual void SaveRecord(Bytes /*record*/) {}
};

}  // namespace shardnat::replication
