#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "store/cluster_state.h"
#include "usage/file_store.h"
#include "usage/ledger_copy.h"
#include "usage/peer_channel.h"

namespace shardnat::usage {

// Keeps every usage file on two shards. A shard pushes each new file of its own to the first shard
// of RankHolders() that takes it. It pulls from other shards the files that it must hold and lacks,
// after the loss of a disk, an outage or a change of the members. Surplus copies expire with the
// rest. Thread-safe, but only one thread may pull.
class Replicator {
 public:
  using StateGetter = std::function<store::ClusterStatePointer()>;

  // `process_id` differs after a restart. `files`, `ledger` and `channel` must outlive it.
  Replicator(ShardId shard, uint64_t process_id, FileStore& files, LedgerCopy& ledger,
             const PeerChannel& channel, StateGetter get_state)
      : shard_(shard),
        process_id_(process_id),
        files_(files),
        ledger_(ledger),
        channel_(channel),
        get_state_(std::move(get_state)) {}

  // The handler of the channel.
  absl::StatusOr<nlohmann::json> HandleRequest(const nlohmann::json& request);

  // Returns OK once another shard has saved the file, or if there is no other shard.
  absl::Status PushFile(Time now, const FileName& name, const FileContent& content);
  // Pulls from the shards that are due.
  void PullFiles(Time now, const std::stop_token& stop_token);

  // The shards whose files this process has compared with those of their other holder. Until then
  // it may lack some, because its disk can be empty or old.
  std::set<ShardId> GetSynchronizedSources() const;
  // Whether some member may have a file that this shard must hold and lacks. It compares its files
  // with those of all members after its start, after it has become a holder of another source, and
  // after RepeatComparisons(). After another shard's restart it does so with that and its partners.
  bool IsCatchingUp(Time now);
  void RepeatComparisons();

 private:
  // What the members imply for this shard.
  struct Duties {
    std::set<ShardId> sources;
    std::map<ShardId, std::set<ShardId>> sources_by_partner;  // The other holder is the partner.
    std::vector<ShardId> peers;                               // All other members.
  };

  // These two need `mutex_`. The first also forgets the comparisons that new duties invalidate.
  void UpdateDuties(const store::ClusterStatePointer& state);
  void ForgetComparison(ShardId peer);
  absl::StatusOr<nlohmann::json> HandleListRequest(const nlohmann::json& request);
  absl::StatusOr<nlohmann::json> CallShard(const store::ClusterState& state, ShardId peer,
                                           nlohmann::json request, Duration timeout) const;
  absl::Status AddEncodedFile(const nlohmann::json& message);
  absl::Status PullFromShard(const store::ClusterState& state, ShardId peer,
                             const std::set<ShardId>& sources, const std::stop_token& stop_token);

  const ShardId shard_;
  const uint64_t process_id_;
  FileStore& files_;
  LedgerCopy& ledger_;
  const PeerChannel& channel_;
  const StateGetter get_state_;

  // Only for the pulling thread.
  Time next_search_time_;
  size_t search_count_ = 0;

  std::atomic<Time> fetch_start_time_ = kNever;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<ShardId, Time> push_failure_times_;
  store::ClusterStatePointer duties_state_;
  Duties duties_;
  std::map<ShardId, Time> next_pull_times_;
  std::set<ShardId> compared_peers_;
  std::set<ShardId> invalidated_peers_;  // Since the start of the last pull from them.
  std::map<ShardId, uint64_t> peer_process_ids_;
  std::set<ShardId> synchronized_sources_;
};

}  // namespace shardnat::usage
