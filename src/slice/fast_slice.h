#pragma once

#include <memory>
#include <optional>

#include "absl/functional/function_ref.h"
#include "fastpath/slice_writer.h"
#include "slice/activity_exchange.h"

namespace shardnat::slice {

class ReplicatedTable;

// One replica's presence in the fast path: its lease, the choice of its table, and what the table
// must learn of the packets that either replica's fast path translates.
class FastSlice {
 public:
  using MessageSender = absl::FunctionRef<void(Bytes message)>;

  // `pool` must outlive the object.
  FastSlice(const fastpath::TableSet& tables, nat::SessionPool& pool, SliceId id, Ipv4Prefix prefix)
      : tables_(tables),
        pool_(pool),
        id_(id),
        slice_writer_(tables, id, prefix),
        header_(pool.blocks().GetSliceHeader(id)) {}

  // For the Slice.

  nat::SessionPool& pool() const { return pool_; }
  uint32_t GetSessionCount() const;  // Of the slice's table.
  // Must precede any change of the role, and any replacement of the table. Nothing is
  // translated until the next SetLease(). `table` must stay valid until the next call.
  void PrepareChange(ReplicatedTable& table, bool is_owner);
  // `table` was the slice's before the current one, and can still report its activity. May be null.
  void SetPreviousTable(const ReplicatedTable* table) { previous_table_ = table; }
  bool AwaitsLastReport() const { return activity_puller_ && activity_puller_->AwaitsLastReport(); }
  // See nat::SessionPublisher::RecordCommitTimes().
  void RecordCommitTimes(Time now);
  void SaveReplica(Bytes replica) { header_.replica.Store(replica); }
  void SetSoleHolderVersion(MapVersion version) { slice_writer_.SetSoleHolderVersion(version); }
  uint16_t AllocateIpId(Ipv4Address public_address, Ipv4Address remote_address) const;

  // For the worker.

  void AddPrefix(Ipv4Prefix prefix) { slice_writer_.AddPrefix(prefix); }
  // See replication::Replica::GetTranslationEndTime(). The replicas' `ip_id_parity` must differ.
  void SetLease(Time end_time, bool ip_id_parity);

  // `message` is from another replica. Returns false if it is malformed.
  bool HandleMessage(Time now, store::ReplicaId sender, Bytes message, MessageSender reply);
  // `buddy` is that of the slice's record. Returns the time of the next call.
  Time Poll(Time now, std::optional<store::ReplicaId> buddy, MessageSender send_request);
  // Only during `send_request`: the buddy, or the previous one until it has made its last report.
  ShardId GetRequestDestination() const { return activity_puller_.value().source().shard; }

  // Returns nullopt if `message` is too short.
  static std::optional<SliceId> ParseSliceId(Bytes message);

 private:
  void PublishLeaseEnd(Time end_time);
  void SaveCommitTime(uint64_t time_ns);
  std::vector<uint8_t> AnswerRequest(Time now, const ActivityRequest& request) const;
  std::vector<uint8_t> BuildMessage(bool is_report, Bytes body) const;

  const fastpath::TableSet tables_;
  nat::SessionPool& pool_;
  const SliceId id_;
  fastpath::SliceWriter slice_writer_;
  nat::SliceHeader& header_;
  ReplicatedTable* table_ = nullptr;
  const ReplicatedTable* previous_table_ = nullptr;
  std::optional<ActivityPuller> activity_puller_;  // Only as owner.

  Time lease_end_time_ = Time::min();
  std::optional<uint64_t> saved_commit_time_ns_;
  bool ip_id_parity_ = false;
};

}  // namespace shardnat::slice
