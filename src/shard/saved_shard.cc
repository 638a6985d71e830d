#include "shard/saved_shard.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "shard/saved_shard.pb.h"
#include "store/cluster_state_builder.h"
#include "store/queries.h"
#include "store/seed.h"

namespace shardnat::shard {
namespace {

// Within the pool that belongs to no worker.
constexpr nat::TableId kClusterStateTable = 1;

std::string EncodeIdentity(const TableIdentity& identity, const fastpath::TableSet& tables) {
  const TableIdentity::Settings& settings = identity.settings;
  proto::SavedIdentity message;
  message.set_shard(ToNumber(settings.shard));
  message.set_worker_count(settings.worker_count);
  message.set_address(settings.endpoint.address.value);
  message.set_port(settings.endpoint.port);
  message.set_prefix_base(settings.prefix.base.value);
  message.set_prefix_length(settings.prefix.length);
  message.set_first_port(settings.first_port);
  message.set_last_port(settings.last_port);
  message.set_incarnation(identity.incarnation);
  message.set_restart_count(identity.restart_count);
  message.set_blocks_per_worker(tables.GetBlockMemory(std::nullopt).blocks.size());
  message.set_entries_per_worker(tables.GetTable<nat::Session>().size() / settings.worker_count);
  return message.SerializeAsString();
}

TableIdentity DecodeIdentity(const proto::SavedIdentity& message) {
  return {{.shard = static_cast<ShardId>(message.shard()),
           .worker_count = static_cast<uint16_t>(message.worker_count()),
           .endpoint = {{message.address()}, static_cast<uint16_t>(message.port())},
           .prefix = {{message.prefix_base()}, static_cast<uint8_t>(message.prefix_length())},
           .first_port = static_cast<uint16_t>(message.first_port()),
           .last_port = static_cast<uint16_t>(message.last_port())},
          message.incarnation(),
          message.restart_count()};
}

absl::StatusOr<proto::SavedIdentity> ReadIdentity(const nat::SavedBlocks& pool) {
  for (const nat::Block* block : pool.FindBlocks(nat::BlockKind::kShard, 0)) {
    const auto bytes = block->GetBody<nat::SavedBytes>().Load();
    proto::SavedIdentity message;
    if (bytes && message.ParseFromArray(bytes->data(), bytes->size())) return message;
  }
  return MakeError(absl::StatusCode::kDataLoss, "the identity of the tables is damaged");
}

absl::StatusOr<store::ClusterStatePointer> ReadClusterState(const nat::SavedBlocks& pool) {
  ASSIGN_OR_RETURN(const nat::SavedTable table, pool.ReadTable(kClusterStateTable));
  std::string bytes;
  for (const auto& record : table.records) bytes.append(record.bytes.begin(), record.bytes.end());
  proto::SavedClusterState message;
  if (!message.ParseFromString(bytes)) {
    return MakeError(absl::StatusCode::kDataLoss, "the saved records of etcd are malformed");
  }
  if (!message.obsolescence_reason().empty()) {
    return absl::FailedPreconditionError(message.obsolescence_reason());
  }
  std::vector<store::KeyValue> entries;
  for (const auto& entry : message.entries())
    entries.push_back({entry.key(), entry.value(), entry.revision()});
  store::ClusterState state =
      *store::ClusterStateBuilder().ApplyListing(message.revision(), entries);
  state.store_id = message.store_id();
  state.is_seed = true;
  return std::make_shared<const store::ClusterState>(std::move(state));
}

absl::StatusOr<std::vector<SavedHostedSlice>> ReadWorker(std::span<const nat::Block> blocks,
                                                         std::span<const nat::Session> entries) {
  ASSIGN_OR_RETURN(const nat::SavedBlocks pool, nat::SavedBlocks::Read(blocks));
  ASSIGN_OR_RETURN(std::vector<nat::SavedSlice> saved_slices, pool.ReadSlices(entries));
  std::vector<SavedHostedSlice> slices;
  for (nat::SavedSlice& slice : saved_slices) {
    ASSIGN_OR_RETURN(const auto replica, replication::DecodeSavedReplica(slice.id, slice.replica));
    const bool has_table = slice.table.has_value();
    slices.push_back({{replica, has_table, has_table ? slice.lease_end_time : Time::min()},
                      std::move(slice.table)});
  }
  return slices;
}

template <typename Record>
void AddNewerRecords(const store::RecordTable<Record>& source, store::RecordTable<Record>& table) {
  std::vector<Record> records;
  source.VisitChangesSince(table, [&](const Record* known, const Record* record) {
    if (record != nullptr && (known == nullptr || known->generation < record->generation)) {
      records.push_back(*record);
    }
  });
  table.Put(records);
}

template <typename Record>
bool HasLostRecord(const store::RecordTable<Record>& previous,
                   const store::RecordTable<Record>& table) {
  bool has_lost_record = false;
  table.VisitChangesSince(previous, [&](const Record* /*known*/, const Record* record) {
    has_lost_record |= record == nullptr;
  });
  return has_lost_record;
}

// Encodes the records in which `state` differs from `previous`.
std::string EncodeChanges(const store::ClusterState& previous, const store::ClusterState& state) {
  proto::SavedClusterState message;
  if (state.revision != previous.revision) message.set_revision(state.revision);
  if (state.store_id != previous.store_id) message.set_store_id(state.store_id);
  const auto add_record = [&](const auto& record, store::Revision revision) {
    store::Transaction::Write write = store::EncodeRecord(record);
    proto::SavedClusterState::Entry& entry = *message.add_entries();
    entry.set_key(std::move(write.key));
    entry.set_value(std::move(write.value));
    entry.set_revision(std::max<store::Revision>(revision, 1));  // 0 would mean a missing key.
  };
  VisitTablePairs(previous, state, [&](const auto& previous_table, const auto& table) {
    table.VisitChangesSince(previous_table, [&](const auto* /*previous*/, const auto* record) {
      if (record != nullptr) add_record(*record, record->revision);
    });
  });
  if (state.map && state.map != previous.map) add_record(*state.map, state.map_revision);
  return message.SerializeAsString();
}

std::vector<Bytes> SplitIntoRecords(Bytes bytes) {
  std::vector<Bytes> records;
  for (; !bytes.empty(); bytes = bytes.subspan(records.back().size())) {
    records.push_back(bytes.first(std::min(bytes.size(), nat::RecordLog::kMaxRecordSize)));
  }
  return records;
}

}  // namespace

absl::StatusOr<SavedShard> SavedShard::Read(std::span<const nat::Block> blocks,
                                            std::span<const nat::Session> entries) {
  ASSIGN_OR_RETURN(const nat::SavedBlocks pool, nat::SavedBlocks::Read(blocks));
  ASSIGN_OR_RETURN(const proto::SavedIdentity identity, ReadIdentity(pool));
  SavedShard shard{DecodeIdentity(identity)};
  ASSIGN_OR_RETURN(shard.cluster_state, ReadClusterState(pool));
  const size_t block_count = identity.blocks_per_worker();
  const size_t entry_count = identity.entries_per_worker();
  const size_t worker_count = identity.worker_count();
  if ((worker_count + 1) * block_count > blocks.size() ||
      worker_count * entry_count > entries.size()) {
    return MakeError(absl::StatusCode::kDataLoss, "the tables of {} workers exceed their arrays",
                     worker_count);
  }
  for (size_t index = 0; index < worker_count; ++index) {
    ASSIGN_OR_RETURN(shard.slices.emplace_back(),
                     ReadWorker(blocks.subspan((index + 1) * block_count, block_count),
                                entries.subspan(index * entry_count, entry_count)));
  }
  return shard;
}

bool SavedShard::IsNeeded(const store::ClusterState& state) const {
  const store::ReplicaId self{identity.settings.shard, identity.incarnation};
  const store::ShardRegistration* registration = state.registrations.Find(self.shard);
  if (registration != nullptr && registration->incarnation > self.incarnation) return false;
  const auto is_needed = [&](const SavedHostedSlice& slice) {
    const store::SliceRecord* record = &slice.resumption.saved.record;
    const store::SliceRecord* stored = state.slices.Find(record->id);
    if (stored != nullptr && store::MayDescendFrom(*stored, *record)) record = stored;
    return slice.table && !record->removed && (record->owner == self || record->buddy == self);
  };
  return std::ranges::any_of(slices, [&](const std::vector<SavedHostedSlice>& worker_slices) {
    return std::ranges::any_of(worker_slices, is_needed);
  });
}

std::vector<SliceId> SavedShard::DiscardSupersededSlices(const store::ClusterState& state) {
  std::vector<store::SliceRecord> records;
  std::vector<SliceId> ids;
  for (std::vector<SavedHostedSlice>& worker_slices : slices) {
    std::erase_if(worker_slices, [&](const SavedHostedSlice& slice) {
      const store::SliceRecord& record = slice.resumption.saved.record;
      const store::SliceRecord* stored = state.slices.Find(record.id);
      // Without a reset, the order of the records decides, as it does for running replicas.
      if (stored == nullptr || stored->reset_count == 0 || record.removed ||
          !store::IsNewer(record, *stored) || !WasWrittenAfterSeed(*stored, *cluster_state) ||
          MayHaveLostFlows(state, *stored)) {
        return false;
      }
      records.push_back(*stored);
      ids.push_back(record.id);
      return true;
    });
  }
  // The workers may start with this state, and would write its records back too.
  auto next_state = std::make_shared<store::ClusterState>(*cluster_state);
  next_state->slices.Put(std::move(records));
  cluster_state = std::move(next_state);
  return ids;
}

ShardSaver::ShardSaver(const fastpath::TableSet& tables, const TableIdentity& identity)
    : blocks_(tables.GetBlockMemory(std::nullopt)), storage_(blocks_, kClusterStateTable) {
  nat::Block& block = blocks_.TakeBlock();
  block.GetBody<nat::SavedBytes>().Store(AsBytes(EncodeIdentity(identity, tables)));
  block.SetLabel({nat::BlockKind::kShard});
}

void ShardSaver::SaveClusterState(const store::ClusterStatePointer& stored,
                                  const store::ClusterStatePointer& applied) {
  const bool has_stored_changed = std::exchange(last_stored_, stored) != stored;
  if (std::exchange(last_applied_, applied) == applied && !has_stored_changed) return;
  store::ClusterState state = *stored;
  AddNewerRecords(applied->tenants, state.tenants);
  AddNewerRecords(applied->rules, state.rules);
  // The watch's first state lacks the grants of an unconfirmed seed, and no append removes a key.
  if (log_.IsRewriteDue() || saved_state_.revision == 0 ||
      HasLostRecord(saved_state_.tokens, state.tokens) ||
      HasLostRecord(saved_state_.rules, state.rules)) {
    const std::string encoded = EncodeChanges({}, state);
    log_.StartRewrite();
    for (const Bytes bytes : SplitIntoRecords(AsBytes(encoded)))
      log_.AppendToRewrite(Time(), bytes);
    log_.FinishRewrite();
  } else {
    log_.AppendRecords(Time(), SplitIntoRecords(AsBytes(EncodeChanges(saved_state_, state))));
  }
  saved_state_ = std::move(state);
}

void ShardSaver::MarkObsolete(std::string_view reason) {
  proto::SavedClusterState message;
  message.set_obsolescence_reason(std::string(reason));
  log_.AppendRecords(Time(), SplitIntoRecords(AsBytes(message.SerializeAsString())));
}

}  // namespace shardnat::shard
