#include "replication/testing/replica_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "replication/witness.h"
#include "store/actions.h"
#include "store/cluster_state_builder.h"
#include "store/keys.h"

namespace shardnat::replication {

// One incarnation of a shard, which drives its replica as a shard worker does.
class ReplicaCluster::Process final : public Environment, public store::StoreClient, EventSink {
 public:
  struct Contact {
    Time time = Time::min();
    Incarnation incarnation = 0;
  };

  Process(ReplicaCluster& cluster, store::ReplicaId id)
      : context{id,   cluster.GetSettings(ToNumber(id.shard)), kHeartbeatInterval, *this, *this,
                *this},
        contacts(cluster.shard_count_),
        cluster_(cluster),
        index_(ToNumber(id.shard)),
        faults_(cluster.faults_[index_]) {}

  void SendToPeer(SliceId /*slice*/, ShardId shard, Bytes message) override {
    const int receiver = ToNumber(shard);
    if (!cluster_.processes_[receiver] || !CanReach(receiver)) return;
    Message parsed = ParseMessage(message).value();
    if (Ack* ack = std::get_if<Ack>(&parsed); ack != nullptr && faults_.cannot_be_partial) {
      ack->can_be_partial.reset();
      ack->window_extension = {};
      ack->is_preparing.reset();
    }
    const std::vector<Duration> delays =
        cluster_.filter_ ? cluster_.filter_(index_, receiver, parsed) : std::vector<Duration>{0s};
    for (const Duration delay : delays) {
      EncodeMessage(kSlice, parsed, [&](Bytes bytes) {
        cluster_.processes_[receiver]->inbox_.emplace(
            cluster_.now_ + kStep + delay, Envelope{context.self, {bytes.begin(), bytes.end()}});
      });
    }
  }

  PeerLink GetPeerLink(SliceId /*slice*/, ShardId shard) override {
    const Contact& contact = contacts[ToNumber(shard)];
    const Faults& peer_faults = cluster_.faults_[ToNumber(shard)];
    return {.is_up = contact.time > cluster_.now_ - kDetectionTime,
            .is_degraded = faults_.is_degraded || peer_faults.is_degraded,
            .has_version_mismatch = faults_.has_other_version != peer_faults.has_other_version,
            .incarnation = contact.incarnation,
            .uplink = peer_faults.uplink};
  }

  Health GetHealth() const override { return faults_.health; }
  UplinkReport GetUplinkReport() const override { return faults_.uplink; }
  bool MayBeCutFromHost() const override { return false; }
  const store::ClusterState& GetClusterState() const override { return *cluster_state_; }
  void ReportEvent(Event /*event*/) override {}

  store::RequestId Submit(store::Transaction transaction) override {
    const store::RequestId id{++cluster_.last_unique_number_};
    store::TransactionResult result;
    const bool is_write = !transaction.writes.empty() && !IsWriteProbe(transaction);
    if (is_write && std::exchange(faults_.is_cut_at_next_write, false)) {
      faults_.is_cut_from_store = true;
    }
    if (!faults_.is_cut_from_store) {
      result = cluster_.store_.Execute(transaction);
    } else if (is_write) {
      cluster_.delayed_writes_.push_back(std::move(transaction));
    }
    if (ReceivesFromStore()) {
      results_.emplace(cluster_.now_ + kStep, std::pair(id, result));
    } else {
      results_.emplace(cluster_.now_ + kStoreTimeout, std::pair(id, store::TransactionResult{}));
    }
    return id;
  }

  bool CanReach(int shard) const {
    return !faults_.unreachable_shards.contains(shard) &&
           faults_.has_other_version == cluster_.faults_[shard].has_other_version;
  }

  void RunIteration(Time now) {
    WatchStore(now);
    while (!results_.empty() && results_.begin()->first <= now) {
      const auto [id, result] = std::move(results_.extract(results_.begin()).mapped());
      if (replica) replica->HandleStoreResult(now, id, result);
    }
    while (!inbox_.empty() && inbox_.begin()->first <= now) {
      const Envelope envelope = std::move(inbox_.extract(inbox_.begin()).mapped());
      const store::SliceRecord* record = cluster_state_->slices.Find(kSlice);
      if (const std::optional<WitnessQuery> query = ParseWitnessQuery(envelope.bytes)) {
        const uint64_t generation = std::max(record != nullptr ? record->generation : 0,
                                             replica ? replica->GetRecord().generation : 0);
        SendMessage(context, kSlice, envelope.sender.shard,
                    AnswerWitnessQuery(*this, kSlice, *query, generation));
        continue;
      }
      if (record != nullptr) CreateReplica(now, *record);
      if (replica) replica->HandlePeerMessage(now, envelope.sender, envelope.bytes);
    }
    if (!replica) return;
    if (cluster_.has_load_ && cluster_.IsTranslating(index_) && state.log()->CanAdmit()) {
      cluster_.InsertKey(index_);
    }
    replica->Poll(now);
    if (replica->CanBeDestroyed(now)) {
      last_record_ = replica->GetRecord();
      replica.reset();
    }
  }

  Context context;
  KeySetState state;
  std::optional<Replica> replica;
  std::vector<Contact> contacts;
  size_t checked_key_count = 0;
  bool was_owner = false;

 private:
  struct Envelope {
    store::ReplicaId sender;
    std::vector<uint8_t> bytes;
  };

  bool ReceivesFromStore() const {
    return !faults_.is_cut_from_store && !faults_.loses_store_replies;
  }

  void WatchStore(Time now) {
    const std::pair version(cluster_.restore_count_, cluster_.store_.revision());
    const bool is_watching = ReceivesFromStore() && !faults_.has_stopped_watch;
    if (version == watched_version_ || (cluster_state_ && !is_watching)) return;
    watched_version_ = version;
    cluster_state_ = builder_.ApplyListing(version.second, cluster_.store_.ListChanges());
    for (const auto& repair : cluster_state_->repairs) cluster_.store_.Execute(*repair);
    const store::SliceRecord* record = cluster_state_->slices.Find(kSlice);
    if (record != nullptr && NeedsReplica(*record, context.self.shard)) CreateReplica(now, *record);
    if (replica) replica->HandleClusterChange(now);
  }

  void CreateReplica(Time now, const store::SliceRecord& record) {
    if (replica) return;
    replica.emplace(now, context, IsNewer(record, last_record_) ? record : last_record_, state);
  }

  ReplicaCluster& cluster_;
  const int index_;
  Faults& faults_;
  store::ClusterStateBuilder builder_;
  store::ClusterStatePointer cluster_state_;
  std::pair<uint64_t, store::Revision> watched_version_;
  store::SliceRecord last_record_;
  std::multimap<Time, Envelope> inbox_;
  std::multimap<Time, std::pair<store::RequestId, store::TransactionResult>> results_;
};

ReplicaCluster::ReplicaCluster(int shard_count, const Settings& settings)
    : settings_(settings),
      shard_count_(shard_count),
      faults_(shard_count),
      processes_(shard_count) {
  for (int shard = 0; shard < shard_count; ++shard) {
    StartShard(shard);
    SetIntent(shard, store::Membership::kActive);
  }
  WriteRecord({.id = kSlice,
               .prefix = {Ipv4Address::FromOctets(198, 18, 0, 0), 32},
               .generation = 1,
               .epoch = 1,
               .owner = GetReplicaId(0),
               .initial_epoch = 1});
}

ReplicaCluster::~ReplicaCluster() = default;

void ReplicaCluster::RunFor(Duration duration) {
  for (const Time end = now_ + duration; now_ < end;) Step();
}

bool ReplicaCluster::RunUntil(Duration timeout, const std::function<bool()>& condition) {
  for (const Time end = now_ + timeout; !condition(); Step()) {
    if (now_ >= end) return false;
  }
  return true;
}

bool ReplicaCluster::RunUntilProtected(int owner, int buddy, Duration timeout) {
  return RunUntil(timeout, [&] {
    return IsTranslating(owner) && GetProtection(owner) == Protection::kProtected &&
           FindReplica(owner)->GetRecord().buddy == GetReplicaId(buddy) &&
           FindReplica(owner)->GetRecord() == GetStoredRecord();
  });
}

void ReplicaCluster::CrashShard(int shard) { processes_.at(shard).reset(); }

void ReplicaCluster::StartShard(int shard, const std::string& machine_id) {
  store::ShardRegistration registration{
      .id = static_cast<ShardId>(shard),
      .incarnation = ++last_unique_number_,
      .endpoint = {Ipv4Address::FromOctets(10, 0, 0, shard), 7000},
      .prefix = {Ipv4Address::FromOctets(198, 18, 0, shard), 32},
      .machine_id = machine_id};
  const store::ClusterStatePointer state =
      store::ClusterStateBuilder().ApplyListing(store_.revision(), store_.ListChanges());
  store_.Execute(store::PlanRegistration(*state, registration).value());
  processes_.at(shard) =
      std::make_unique<Process>(*this, store::ReplicaId{registration.id, registration.incarnation});
}

void ReplicaCluster::SetIntent(int shard, store::Membership membership, bool is_evacuating) {
  const store::ShardIntent intent{
      .id = static_cast<ShardId>(shard),
      .generation = ++last_unique_number_,
      .membership = membership,
      .evacuated_incarnation = is_evacuating ? GetReplicaId(shard).incarnation : 0};
  store_.Execute({.writes = {store::EncodeRecord(intent)}});
}

KeySetState::Key ReplicaCluster::InsertKey(int shard) {
  GetState(shard).Insert(now_, ++last_unique_number_);
  return last_unique_number_;
}

void ReplicaCluster::InsertKeys(int shard, int count) {
  for (int index = 0; index < count; ++index) InsertKey(shard);
}

Settings ReplicaCluster::GetSettings(int shard) const {
  Settings settings = settings_;
  settings.lease = faults_.at(shard).lease.value_or(settings.lease);
  return settings;
}

KeySetState& ReplicaCluster::GetState(int shard) { return processes_.at(shard)->state; }

Context& ReplicaCluster::GetContext(int shard) { return processes_.at(shard)->context; }

store::ReplicaId ReplicaCluster::GetReplicaId(int shard) const {
  return processes_.at(shard)->context.self;
}

const Replica* ReplicaCluster::FindReplica(int shard) const {
  const std::unique_ptr<Process>& process = processes_.at(shard);
  return process && process->replica ? &*process->replica : nullptr;
}

bool ReplicaCluster::IsTranslating(int shard) const {
  const Replica* replica = FindReplica(shard);
  return replica != nullptr && replica->GetDisposition(now_) == Disposition::kTranslate;
}

Protection ReplicaCluster::GetProtection(int shard) const {
  const Replica* replica = FindReplica(shard);
  return replica != nullptr ? replica->GetStatus(now_).protection : Protection::kNotOwner;
}

uint64_t ReplicaCluster::GetCount(Counter counter) const {
  uint64_t count = 0;
  for (const auto& process : processes_) {
    count += process ? process->context.counters.Get(counter) : 0;
  }
  return count;
}

store::SliceRecord ReplicaCluster::GetStoredRecord() const {
  const store::KeyValue entry = store_.ReadKey(store::GetSliceKey(kSlice));
  return entry.revision == 0 ? store::SliceRecord{} : store::DecodeSliceRecord(entry).value();
}

void ReplicaCluster::ApplySwap() { WriteRecord(MakeSwappedRecord(GetStoredRecord())); }

void ReplicaCluster::WriteRecord(const store::SliceRecord& record) {
  store_.Execute({.writes = {store::EncodeRecord(record)}});
}

void ReplicaCluster::RestoreStore(const store::MemoryStore& backup) {
  store_ = backup;
  ++restore_count_;
}

bool ReplicaCluster::IsActive(int shard) const {
  return processes_[shard] && !faults_[shard].is_paused;
}

void ReplicaCluster::Step() {
  now_ += kStep;
  UpdateLinks();
  for (int shard = 0; shard < shard_count_; ++shard) {
    if (IsActive(shard)) processes_[shard]->RunIteration(now_);
  }
  if (::testing::Test::HasFailure()) return;
  CheckOwners();
  CheckLeases();
  CheckRecordedReplicas();
}

void ReplicaCluster::UpdateLinks() {
  for (int shard = 0; shard < shard_count_; ++shard) {
    for (int peer = 0; peer < shard_count_; ++peer) {
      if (IsActive(shard) && IsActive(peer) && processes_[shard]->CanReach(peer) &&
          processes_[peer]->CanReach(shard)) {
        processes_[shard]->contacts[peer] = {now_, GetReplicaId(peer).incarnation};
      }
    }
  }
}

void ReplicaCluster::CheckOwners() {
  const auto get_successor_start = [&](Epoch epoch) {
    const auto successor = epoch_start_times_.upper_bound(epoch);
    return successor == epoch_start_times_.end() ? kNever : successor->second;
  };
  for (int shard = 0; shard < shard_count_; ++shard) {
    if (!processes_[shard]) continue;
    const KeySetState::Ownership& ownership = GetState(shard).last_ownership();
    epoch_start_times_.emplace(ownership.epoch, ownership.start_time);
    EXPECT_FALSE(IsTranslating(shard) &&
                 get_successor_start(ownership.epoch) < now_ - GetContext(shard).settings.lease)
        << "shard " << shard << " translates after the end of its lease";
    for (const KeySetState::Insertion& insertion : GetState(shard).TakeCommittedInsertions()) {
      EXPECT_LE(insertion.time, get_successor_start(insertion.epoch))
          << "shard " << shard << " committed key " << insertion.key << " after it was deposed";
      committed_keys_.insert(insertion.key);
      unchecked_keys_.push_back(insertion.key);
    }
  }
}

void ReplicaCluster::CheckLeases() {
  for (int shard = 0; shard < shard_count_; ++shard) {
    const Replica* replica = FindReplica(shard);
    if (replica == nullptr) continue;
    const Time end_time = replica->GetTranslationEndTime();
    // An ack can renew the lease in the step in which the owner steps down.
    const bool is_owner = replica->GetRole() == Role::kOwner;
    if (std::exchange(processes_[shard]->was_owner, is_owner) || is_owner) {
      owner_lease_end_time_ = std::max(owner_lease_end_time_, end_time);
    }
    EXPECT_LE(end_time, owner_lease_end_time_)
        << "the lease of shard " << shard << " outlasts the owner's";
  }
}

void ReplicaCluster::CheckRecordedReplicas() {
  bool is_record_new = false;
  if (std::exchange(checked_revision_, store_.revision()) != store_.revision()) {
    const store::SliceRecord record = GetStoredRecord();
    is_record_new = IsNewer(record, checked_record_);
    if (record.removed || record.initial_epoch > checked_record_.initial_epoch) {
      committed_keys_.clear();
    }
    if (is_record_new) checked_record_ = record;
  }
  for (const auto& process : processes_) {
    if (!process) continue;
    const store::ReplicaId id = process->context.self;
    if (id != checked_record_.owner && id != checked_record_.buddy) continue;
    if (id == checked_record_.buddy && checked_record_.is_buddy_partial &&
        !(process->replica && process->replica->GetRole() == Role::kBuddy)) {
      continue;  // It cannot take over.
    }
    const std::set<KeySetState::Key>& keys = process->state.keys();
    const auto is_held = [&](KeySetState::Key key) { return keys.contains(key); };
    const bool has_shrunk = std::exchange(process->checked_key_count, keys.size()) > keys.size();
    EXPECT_TRUE(is_record_new || has_shrunk
                    ? std::all_of(committed_keys_.begin(), committed_keys_.end(), is_held)
                    : std::all_of(unchecked_keys_.begin(), unchecked_keys_.end(), is_held))
        << "the recorded replica " << ToString(id.shard) << " lacks a committed key";
  }
  unchecked_keys_.clear();
}

}  // namespace shardnat::replication
