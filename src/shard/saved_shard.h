#pragma once

// What a shard's process leaves to the next one on the same machine.

#include <map>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "fastpath/table_set.h"
#include "nat/saved_tables.h"
#include "replication/saved_replica.h"
#include "store/cluster_state.h"

namespace shardnat::shard {

// Names the tables of a shard, which keep their incarnation from one process to the next.
struct TableIdentity {
  // A process resumes only tables whose Settings equal its own.
  struct Settings {
    ShardId shard{};
    uint16_t worker_count = 0;
    Endpoint endpoint;
    Ipv4Prefix prefix;
    uint16_t first_port = 0;
    uint16_t last_port = 0;

    bool operator==(const Settings&) const = default;
  };

  Settings settings;
  Incarnation incarnation = 0;
  uint32_t restart_count = 0;
};

struct SavedHostedSlice {
  replication::Resumption resumption;
  std::optional<nat::SavedTable> table;
};

// It points into the memory that it was read from.
struct SavedShard {
  // Checks all of the arrays, which are those of a fastpath::TableSet whose process has ended. They
  // may be longer, with zero bytes.
  static absl::StatusOr<SavedShard> Read(std::span<const nat::Block> blocks,
                                         std::span<const nat::Session> entries);

  // Whether a slice may still need one of the tables, according to them and to the store's `state`.
  // Otherwise the process can start as a new incarnation.
  bool IsNeeded(const store::ClusterState& state) const;
  // Removes each slice whose saved record would replace one of `state` that has been reset and
  // reopened since a restore. Returns their ids.
  std::vector<SliceId> DiscardSupersededSlices(const store::ClusterState& state);

  TableIdentity identity;
  // It lets the process start without the store, and is the seed of its watch.
  store::ClusterStatePointer cluster_state;
  std::vector<std::vector<SavedHostedSlice>> slices;  // By worker.
};

// Writes the part of a SavedShard that belongs to no worker. One thread at a time may use it.
class ShardSaver {
 public:
  ShardSaver(const fastpath::TableSet& tables, const TableIdentity& identity);

  // Saves `stored`, with the newer tenants and rules that peers have supplied to the `applied`
  // state of a worker. It appends the changed records, and rewrites all once the copy has grown by
  // half.
  void SaveClusterState(const store::ClusterStatePointer& stored,
                        const store::ClusterStatePointer& applied);
  // SavedShard::Read() then fails with `reason`. SaveClusterState() must not follow.
  void MarkObsolete(std::string_view reason);

 private:
  store::ClusterStatePointer last_stored_;
  store::ClusterStatePointer last_applied_;
  store::ClusterState saved_state_;
  nat::BlockPool blocks_;
  nat::TableStorage storage_;
  nat::RecordLog log_{storage_};
};

}  // namespace shardnat::shard
