#include "shard/saved_shard.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "shard/saved_shard.pb.h"
#include "store/cluster_state_builder.h"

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
    const std::optional<Bytes> bytes = block->GetBody<nat::SavedBytes>().Load();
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
  std::vector<store::KeyValue> entries;
  for (const auto& entry : message.entries())
    entries.push_back({entry.key(), entry.value(), entry.revision()});
  return store::ClusterStateBuilder().ApplyListing(message.revision(), entries);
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

// Returns whether `source` had such a record.
template <typename Record>
bool AddNewerRecords(const store::RecordTable<Record>& source, store::RecordTable<Record>& table) {
  std::vector<Record> records;
  source.VisitChangesSince(table, [&](const Record* known, const Record* record) {
    if (record != nullptr && (known == nullptr || known->generation < record->generation)) {
      records.push_back(*record);
    }
  });
  table.Put(records);
  return !records.empty();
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
  return std::ranges::any_of(
      slices, [&](const auto& list) { return std::ranges::any_of(list, is_needed); });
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
  const bool has_newer_tenant = AddNewerRecords(applied->tenants, state.tenants);
  const bool has_newer_rule = AddNewerRecords(applied->rules, state.rules);
  if (has_stored_changed || has_newer_tenant || has_newer_rule) WriteClusterState(state);
}

void ShardSaver::WriteClusterState(const store::ClusterState& state) {
  proto::SavedClusterState message;
  message.set_revision(state.revision);
  const auto add_record = [&](const auto& record, store::Revision revision) {
    store::Transaction::Write write = store::EncodeRecord(record);
    proto::SavedClusterState::Entry& entry = *message.add_entries();
    entry.set_key(std::move(write.key));
    entry.set_value(std::move(write.value));
    entry.set_revision(std::max<store::Revision>(revision, 1));  // 0 would mean a missing key.
  };
  const auto add_table = [&](const auto& table) {
    for (const auto& [id, record] : table) add_record(record, record.revision);
  };
  add_table(state.registrations);
  add_table(state.intents);
  add_table(state.slices);
  add_table(state.tenants);
  add_table(state.address_pools);
  add_table(state.addresses);
  add_table(state.vms);
  add_table(state.rules);
  if (state.map) add_record(*state.map, state.map_revision);
  const std::string encoded = message.SerializeAsString();
  log_.StartRewrite();
  for (Bytes rest = AsBytes(encoded); !rest.empty();) {
    const size_t size = std::min(rest.size(), nat::RecordLog::kMaxRecordSize);
    log_.AppendToRewrite(Time(), rest.first(size));
    rest = rest.subspan(size);
  }
  log_.FinishRewrite();
}

}  // namespace shardnat::shard
