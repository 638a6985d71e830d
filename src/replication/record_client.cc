#include "replication/record_client.h"

#include <algorithm>

#include "base/check.h"
#include "replication/events.h"
#include "store/keys.h"

namespace shardnat::replication {

store::SliceRecord MakeSwappedRecord(store::SliceRecord record) {
  ++record.generation;
  ++record.epoch;
  std::swap(record.owner, record.buddy.value());
  record.is_buddy_partial = false;
  record.outgoing_buddy.reset();
  return record;
}

// A key that does not exist has no value.
bool IsWriteProbe(const store::Transaction& transaction) {
  return std::ranges::any_of(transaction.conditions, [](const auto& condition) {
    return condition.revision == 0 && condition.value;
  });
}

RecordClient::RecordClient(Context& context, const store::SliceRecord& record) : context_(context) {
  Adopt(record);
  HandleClusterChange();
}

void RecordClient::Adopt(const store::SliceRecord& record) {
  if (record.epoch != record_.epoch || record.owner != record_.owner) {
    confirmation_time_ = Time::min();
    offered_generation_ = 0;
  }
  record_ = record;
  store::Transaction::Write encoded = store::EncodeRecord(record);
  stored_ = {std::move(encoded.key), record.revision, std::move(encoded.value)};
  repair_.reset();
}

void RecordClient::Learn(const store::SliceRecord& record) {
  if (IsLostSwap(record)) return RequestRead();
  if (IsNewer(record, record_)) Adopt(record);
}

void RecordClient::LearnFromOwner(const store::SliceRecord& record) {
  Learn(record);
  if (record.epoch == record_.epoch && record.owner == record_.owner) {
    offered_generation_ = std::max(offered_generation_, record.generation);
  }
}

bool RecordClient::IsLostSwap(const store::SliceRecord& other) const {
  // An owner that has not heard of its own write would accept `other`, and ack under it.
  const uint64_t owner_generation =
      record_.owner == context_.self ? record_.generation : offered_generation_;
  return IsRecorded() && other.epoch > record_.epoch && other.generation <= owner_generation &&
         !other.removed && other.buddy == record_.owner && other.owner != record_.buddy;
}

void RecordClient::HandleClusterChange() {
  const store::SliceRecord* watched =
      context_.environment.GetClusterState().slices.Find(record_.id);
  if (watched != nullptr) Learn(*watched);
  // Only a linearizable read can tell a lagging watch from a store that has lost data.
  if (watched == nullptr || *watched != record_) needs_read_ = true;
}

bool RecordClient::HandleResult(Time now, store::RequestId id,
                                const store::TransactionResult& result) {
  const bool is_write = write_.id == id;
  const bool is_probe = probe_.id == id;
  Request& request = is_write ? write_ : is_probe ? probe_ : read_;
  if (request.id != id) return false;
  request.id.reset();
  if (result.outcome == store::Outcome::kUnknown) {
    if (is_write) context_.counters.Add(Counter::kUnknownOutcome);
    needs_read_ = true;
  } else {
    last_answer_time_ = now;
    store_id_ = result.store_id;
    if (is_probe) last_probe_answer_time_ = now;
    HandleRead(request, result.reads.at(0));
  }
  return true;
}

void RecordClient::HandleRead(const Request& request, const store::KeyValue& entry) {
  store::SliceRecord stored;  // Older than any record if the key does not exist.
  std::optional<std::string> value;
  if (entry.revision != 0) {
    const absl::StatusOr<store::SliceRecord> decoded = store::DecodeSliceRecord(entry);
    if (!decoded.ok()) return;  // ClusterState::decode_errors reports it.
    stored = *decoded;
    value = entry.value;
  }
  if (!Supersedes(stored)) {
    Adopt(stored);
    stored_.value = value;  // Another software version may encode the same record differently.
    confirmation_time_ = std::max(confirmation_time_, request.submit_time);
  } else if (IsNewer(request.known_record, stored) || IsLostSwap(stored)) {
    stored_ = {entry.key, entry.revision, value};
    // The record is written unchanged, so that a replica with a newer one overwrites it in turn.
    // But other nodes may have accepted a lost swap, so the repair must descend from that too.
    store::SliceRecord repair = record_;
    if (IsLostSwap(stored)) {
      repair.epoch = stored.epoch + 1;
      ++repair.generation;
    }
    if (std::exchange(repair_, repair)) return;
    ReportEvent(context_, Counter::kRecordRepair, Event::Severity::kWarning, record_,
                fmt::format("the store has lost the record and is back at generation {} of {}",
                            stored.generation, record_.generation));
  }
}

bool RecordClient::IsRecorded() const {
  return !record_.removed && (record_.owner == context_.self || record_.buddy == context_.self);
}

bool RecordClient::Supersedes(const store::SliceRecord& other) const {
  if (!IsRecorded()) return store::MayDescendFrom(record_, other);
  return IsNewer(record_, other) || IsLostSwap(other);
}

Time RecordClient::Poll(Time now) {
  // Until the watch has compared the seed with the store, that may belong to a new cluster.
  if (repair_ && now >= GetNextSubmitTime(write_) &&
      !context_.environment.GetClusterState().is_seed) {
    Submit(now, write_, {.conditions = {stored_}, .writes = {store::EncodeRecord(*repair_)}});
  }
  if (needs_read_ && now >= GetNextSubmitTime(read_)) {
    needs_read_ = false;
    Submit(now, read_, {});
  }
  const Time write_time = GetNextSubmitTime(write_);
  return std::min(needs_read_ ? GetNextSubmitTime(read_) : kNever,
                  write_time > now ? write_time : kNever);
}

void RecordClient::RequestRead() {
  if (!read_.id) needs_read_ = true;
}

bool RecordClient::CanWrite(Time now) const {
  // An answer can reveal a restore before the watch does.
  const store::ClusterState& state = context_.environment.GetClusterState();
  const bool is_restored =
      state.is_seed && state.store_id != 0 && store_id_ != 0 && store_id_ != state.store_id;
  return !repair_ && now >= GetNextSubmitTime(write_) && !context_.is_awaiting_shards &&
         !is_restored;
}

bool RecordClient::HasRecentAnswer(Time now) const {
  return now <= last_answer_time_ + context_.settings.store_retry_interval;
}

void RecordClient::ProbeWriteAccess(Time now) {
  if (now < GetNextSubmitTime(probe_)) return;
  Submit(now, probe_,
         {.conditions = {{stored_.key, /*revision=*/0, /*value=*/"probe"}},
          .writes = {store::EncodeRecord(record_)}});
}

bool RecordClient::HasRecentProbeAnswer(Time now) const {
  return now <= last_probe_answer_time_ + context_.settings.store_retry_interval;
}

void RecordClient::SubmitSwap(Time now) { SubmitSuccessor(now, MakeSwappedRecord(record_)); }

void RecordClient::SubmitReplaceBuddy(Time now, store::ReplicaId buddy,
                                      std::optional<store::ReplicaId> outgoing_buddy,
                                      bool is_partial) {
  SHARDNAT_CHECK(!is_partial || (!outgoing_buddy && CanRecordPartialBuddy()));
  store::SliceRecord next = record_;
  // The learner's snapshot has ended any earlier lease of its own.
  std::erase_if(next.former_replicas, [&](const store::FormerReplica& entry) {
    return (entry.slice == next.id && entry.replica == buddy) ||
           former_replicas_.HasEnded(now, entry);
  });
  if (next.buddy) {
    store::AddFormerReplica(next, {next.id, *next.buddy, next.generation + 1,
                                   next.lease > 0s ? next.lease : GetOwnLease()});
  }
  next.lease = GetOwnLease();
  next.buddy = buddy;
  next.is_buddy_partial = is_partial;
  next.outgoing_buddy = outgoing_buddy;
  SubmitSuccessor(now, next);
}

void RecordClient::SubmitWholeBuddy(Time now) {
  store::SliceRecord next = record_;
  next.is_buddy_partial = false;
  SubmitSuccessor(now, next);
}

void RecordClient::SubmitReset(Time now) {
  SubmitSuccessor(now, store::MakeResetRecord(record_, context_.self));
}

void RecordClient::SubmitForcedWrite(Time now) {
  store::SliceRecord next = record_;
  next.outgoing_buddy.reset();
  // A shorter lease waits for the next replacement, because the buddy may have a longer one.
  if (CanRaiseLease()) next.lease = GetOwnLease();
  SubmitSuccessor(now, next);
}

Duration RecordClient::GetOwnLease() const {
  return std::chrono::ceil<std::chrono::milliseconds>(context_.settings.lease);
}

bool RecordClient::CanRaiseLease() const {
  return record_.lease > 0s && record_.lease < GetOwnLease();
}

void RecordClient::SubmitSuccessor(Time now, store::SliceRecord next) {
  SHARDNAT_CHECK(CanWrite(now));
  prepare_write_();
  next.generation = record_.generation + 1;
  std::erase_if(next.former_replicas, [&](const store::FormerReplica& entry) {
    return former_replicas_.HasEnded(now, entry);
  });
  Submit(now, write_, {.conditions = {stored_}, .writes = {store::EncodeRecord(next)}});
}

void RecordClient::Submit(Time now, Request& request, store::Transaction transaction) {
  transaction.reads = {store::GetSliceKey(record_.id)};
  request = {context_.store.Submit(std::move(transaction)), now, record_};
}

Time RecordClient::GetNextSubmitTime(const Request& request) const {
  if (request.id) return kNever;
  const bool is_retry = !IsNewer(record_, request.known_record);
  return request.submit_time + (is_retry ? context_.settings.store_retry_interval : 0s);
}

}  // namespace shardnat::replication
