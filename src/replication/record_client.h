#pragma once

#include <functional>
#include <optional>

#include "replication/environment.h"
#include "replication/former_replicas.h"

namespace shardnat::replication {

using store::IsNewer;

// Returns the record that follows `record`, which must have a buddy, in a takeover or handoff.
store::SliceRecord MakeSwappedRecord(store::SliceRecord record);

// Whether `transaction` is one of RecordClient::ProbeWriteAccess(), which never applies.
bool IsWriteProbe(const store::Transaction& transaction);

// A replica's access to its slice record: keeps the newest known record, changes it by
// compare-and-swap, and writes it back to a store that has lost it. At most one read, one write and
// one probe are outstanding.
class RecordClient {
 public:
  RecordClient(Context& context, const store::SliceRecord& record);

  // `prepare_write` is called before each transition is submitted.
  void SetWriteHandler(std::function<void()> prepare_write) {
    prepare_write_ = std::move(prepare_write);
  }

  // Takes a record that the store held at some time. Ignores it unless it is newer, or if
  // Supersedes() it.
  void Learn(const store::SliceRecord& record);
  // The same for a record that its owner has offered.
  void LearnFromOwner(const store::SliceRecord& record);
  void HandleClusterChange();
  // Returns false if request `id` is not this client's.
  bool HandleResult(Time now, store::RequestId id, const store::TransactionResult& result);

  // Submits the reads and repairs that are due. Returns the time of the next call.
  Time Poll(Time now);

  // Asks for a linearizable read, unless one is outstanding.
  void RequestRead();

  bool CanWrite(Time now) const;
  // Whether the store has just answered a request, so that a write will probably have an outcome.
  bool HasRecentAnswer(Time now) const;
  // Of the last answer, or 0 if another shard has relayed it.
  store::StoreId store_id() const { return store_id_; }
  // Submits a write whose condition is always false, unless one is outstanding or recent.
  void ProbeWriteAccess(Time now);
  bool HasRecentProbeAnswer(Time now) const;

  // The transitions. Each requires CanWrite() and applies only if the store holds record(). The
  // caller sees the outcome as a change of record(), possibly much later, and otherwise tries
  // again. Each also removes the former replicas whose leases have ended.
  void SubmitSwap(Time now);
  void SubmitReplaceBuddy(Time now, store::ReplicaId buddy,
                          std::optional<store::ReplicaId> outgoing_buddy, bool is_partial = false);
  // Records that the partial buddy has installed its snapshot.
  void SubmitWholeBuddy(Time now);
  void SubmitReset(Time now);
  // Changes no replica. No earlier write can apply afterwards.
  void SubmitForcedWrite(Time now);

  // Whether record() names this replica as the owner or the buddy.
  bool IsRecorded() const;
  // Whether record() must replace `other`. If the two have forked, only a replica that may have
  // acted on record() upholds it.
  bool Supersedes(const store::SliceRecord& other) const;

  // Whether the record has room for the replaced buddy and a partial one as former replicas.
  bool CanRecordPartialBuddy() const {
    return record_.former_replicas.size() + 2 <= store::kMaxFormerReplicaCount;
  }
  // Whether SubmitForcedWrite() would record a longer lease.
  bool CanRaiseLease() const;

  FormerReplicas& former_replicas() { return former_replicas_; }
  const FormerReplicas& former_replicas() const { return former_replicas_; }
  const store::SliceRecord& record() const { return record_; }
  // The store named the owner and epoch of record() at or after this time.
  Time confirmation_time() const { return confirmation_time_; }

 private:
  struct Request {
    std::optional<store::RequestId> id;  // While it is outstanding.
    Time submit_time = Time::min();
    store::SliceRecord known_record;  // At `submit_time`.
  };

  // Whether `other` is a swap that the store lost before the owner saw it, after which the owner
  // replaced that swap's new owner as its buddy. Nothing was committed under such a record.
  bool IsLostSwap(const store::SliceRecord& other) const;
  void Adopt(const store::SliceRecord& record);
  void HandleRead(const Request& request, const store::KeyValue& entry);
  Duration GetOwnLease() const;
  void SubmitSuccessor(Time now, store::SliceRecord next);
  void Submit(Time now, Request& request, store::Transaction transaction);
  Time GetNextSubmitTime(const Request& request) const;

  Context& context_;
  std::function<void()> prepare_write_ = [] {};
  store::SliceRecord record_;
  FormerReplicas former_replicas_{context_};
  store::Transaction::Condition stored_;  // What the store is believed to hold.
  Time confirmation_time_ = Time::min();
  Time last_answer_time_ = Time::min();
  Time last_probe_answer_time_ = Time::min();
  store::StoreId store_id_ = 0;
  Request read_;
  Request write_;
  Request probe_;
  bool needs_read_ = false;
  std::optional<store::SliceRecord> repair_;  // What must overwrite `stored_`.
  uint64_t offered_generation_ = 0;           // By the owner of `record_`, in its epoch.
};

}  // namespace shardnat::replication
