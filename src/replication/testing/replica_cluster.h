#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "replication/replica.h"
#include "replication/testing/key_set_state.h"
#include "store/testing/memory_store.h"

namespace shardnat::replication {

// The replicas of one slice, whose native shard is shard 0, with models of the links and
// the store. Time advances in steps of 1 ms, which is also the latency of every message.
//
// Every step fails the current test unless:
// - each running replica that the stored record names holds every committed key;
// - no key is committed that was inserted after a later owner had started;
// - no owner translates for longer than the lease after a later owner has started;
// - no follower's lease outlasts every lease that an owner has had.
class ReplicaCluster {
 public:
  static constexpr SliceId kSlice{0};
  static constexpr Duration kStep = 1ms;
  static constexpr Duration kHeartbeatInterval = 15ms;
  static constexpr Duration kDetectionTime = 4 * kHeartbeatInterval;
  static constexpr Duration kTakeoverTime = kDetectionTime + 2 * kHeartbeatInterval;
  static constexpr Duration kStoreTimeout = 100ms;

  // The conditions of one shard, which a test may change at any time.
  struct Faults {
    bool is_paused = false;
    bool is_degraded = false;
    bool has_other_version = false;
    bool cannot_be_partial = false;  // Its acks are those of release 0.7.0.
    Health health = Health::kHealthy;
    UplinkReport uplink;
    // Its requests time out and go to delayed_writes(), and its watch stops.
    bool is_cut_from_store = false;
    // Its next write sets `is_cut_from_store`, and is the first request to be delayed.
    bool is_cut_at_next_write = false;
    // Its requests apply, but time out, and its watch stops.
    bool loses_store_replies = false;
    bool has_stopped_watch = false;
    std::optional<Duration> lease;     // The setting of its next process.
    std::set<int> unreachable_shards;  // What it sends to them is lost, and the links go down.
  };

  // Returns the extra delay of each copy of a message to deliver. Does not affect link states.
  using MessageFilter =
      std::function<std::vector<Duration>(int sender, int receiver, const Message& message)>;

  explicit ReplicaCluster(int shard_count, const Settings& settings = {});
  ~ReplicaCluster();

  void RunFor(Duration duration);
  // Returns whether `condition` became true within `timeout`.
  bool RunUntil(Duration timeout, const std::function<bool()>& condition);
  // Returns whether the slice became protected with these replicas within `timeout`.
  bool RunUntilProtected(int owner, int buddy, Duration timeout = 1s);

  void CrashShard(int shard);
  // Starts a new incarnation.
  void StartShard(int shard, const std::string& machine_id = "original");
  Faults& GetFaults(int shard) { return faults_.at(shard); }
  void SetMessageFilter(MessageFilter filter) { filter_ = std::move(filter); }
  void SetIntent(int shard, store::Membership membership, bool is_evacuating = false);

  // Inserts a new key at `shard`, which must be an owner, and returns it.
  KeySetState::Key InsertKey(int shard);
  void InsertKeys(int shard, int count);
  // From now on, every owner that translates and admits inserts a key in each step.
  void SetLoad(bool is_enabled) { has_load_ = is_enabled; }
  bool IsCommitted(KeySetState::Key key) const { return committed_keys_.contains(key); }

  // Each of these requires that the shard is running.
  KeySetState& GetState(int shard);
  Context& GetContext(int shard);
  store::ReplicaId GetReplicaId(int shard) const;
  // Null if the shard is not running or has no replica.
  const Replica* FindReplica(int shard) const;
  bool IsTranslating(int shard) const;
  Protection GetProtection(int shard) const;
  // The sum over the running shards.
  uint64_t GetCount(Counter counter) const;

  // Has epoch 0 if the store has lost it.
  store::SliceRecord GetStoredRecord() const;
  // Applies a swap to the store, as if an earlier request had been delayed.
  void ApplySwap();
  void WriteRecord(const store::SliceRecord& record);
  void RestoreStore(const store::MemoryStore& backup);
  store::MemoryStore& store() { return store_; }
  std::vector<store::Transaction>& delayed_writes() { return delayed_writes_; }
  Time now() const { return now_; }

 private:
  class Process;

  Settings GetSettings(int shard) const;
  bool IsActive(int shard) const;
  void Step();
  void UpdateLinks();
  void CheckOwners();
  void CheckLeases();
  void CheckRecordedReplicas();

  const Settings settings_;
  const int shard_count_;
  Time now_{1h};
  store::MemoryStore store_;
  uint64_t restore_count_ = 0;
  uint64_t last_unique_number_ = 0;
  std::vector<Faults> faults_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<store::Transaction> delayed_writes_;
  MessageFilter filter_;
  bool has_load_ = false;

  std::set<KeySetState::Key> committed_keys_;
  std::vector<KeySetState::Key> unchecked_keys_;
  store::SliceRecord checked_record_;
  store::Revision checked_revision_ = 0;
  std::map<Epoch, Time> epoch_start_times_;
  Time owner_lease_end_time_ = Time::min();
};

}  // namespace shardnat::replication
