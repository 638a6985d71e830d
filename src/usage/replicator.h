#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "store/cluster_state.h"
#include "usage/file_store.h"
#include "usage/peer_channel.h"

namespace shardnat::usage {

// Keeps every usage file on two shards. A shard pushes each new file of its own to the first shard
// of RankHolders() that takes it. It pulls from other shards the files that it must hold and lacks,
// after the loss of a disk, an outage or a change of the members. Surplus copies expire with the
// rest. Thread-safe, but only one thread may push, and one pull.
class Replicator {
 public:
  using StateGetter = std::function<store::ClusterStatePointer()>;

  // `files` and `channel` must outlive it.
  Replicator(ShardId shard, FileStore& files, const PeerChannel& channel, StateGetter get_state)
      : shard_(shard), files_(files), channel_(channel), get_state_(std::move(get_state)) {}

  // The handler of the channel.
  absl::StatusOr<nlohmann::json> HandleRequest(const nlohmann::json& request);

  // Returns OK once another shard has saved the file, or if there is no other shard.
  absl::Status PushFile(Time now, const FileName& name, const FileContent& content);
  // Pulls from the shards that are due. Ignores the files that end before `first_retained_minute`.
  void PullFiles(Time now, Minute first_retained_minute, const std::stop_token& stop_token);

  // The shards whose files this process has compared with those of their other holder. Until then
  // it may lack some, because its disk can be empty or old.
  std::set<ShardId> GetSynchronizedSources() const;
  // Whether a pull has been fetching files for longer than those of one hour take.
  bool IsCatchingUp(Time now) const { return fetch_start_time_.load() < now - 3s; }

 private:
  absl::StatusOr<nlohmann::json> CallShard(const store::ClusterState& state, ShardId peer,
                                           nlohmann::json request, Duration timeout) const;
  absl::Status AddEncodedFile(const nlohmann::json& message);
  absl::Status PullFromShard(const store::ClusterState& state, ShardId peer,
                             const std::set<ShardId>& sources, Minute first_retained_minute,
                             const std::stop_token& stop_token);

  const ShardId shard_;
  FileStore& files_;
  const PeerChannel& channel_;
  const StateGetter get_state_;
  std::map<ShardId, Time> push_failure_times_;  // Only for the pushing thread.

  // Only for the pulling thread.
  std::map<ShardId, std::set<ShardId>> sources_by_partner_;  // The other holder is the partner.
  std::map<ShardId, Time> next_pull_times_;                  // By partner.
  Time next_search_time_;
  size_t search_count_ = 0;

  std::atomic<Time> fetch_start_time_ = kNever;
  mutable std::mutex mutex_;
  std::set<ShardId> synchronized_sources_;  // Guarded by mutex_.
};

}  // namespace shardnat::usage
