#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "base/node_core.h"
#include "usage/inventory.h"
#include "usage/recorder.h"
#include "usage/replicator.h"
#include "usage/settings.h"
#include "usage/step_detector.h"

namespace shardnat::usage {

struct ServiceStatus {
  absl::Status disk_status;
  absl::Status copy_status;     // An error if pushes keep failing.
  bool is_catching_up = false;  // It may lack a file that it must hold, or has yet to verify one.
  size_t file_count = 0;
  size_t damaged_file_count = 0;
};

// A shard's usage. One thread collects the counts and pushes them to another shard, one writes the
// disk, one verifies it, and one pulls and merges, so that neither a stalled disk nor a silent peer
// delays the other copy. Thread-safe.
class UsageService {
 public:
  // A crash loses this much, and the time of a push.
  static constexpr Duration kCollectionInterval = 4s;

  struct Options {
    Settings settings;
    ShardId shard{};
    Incarnation incarnation = 0;
    wire::KeyRing cluster_keys;
    Replicator::StateGetter get_state;
    // Returns what has been counted since the last call. Calls are serialized.
    std::function<std::vector<std::pair<VmKey, Counts>>()> collect_counts;
  };

  // Serves other shards on the TCP port of `endpoint`. `events` must outlive the service.
  static absl::StatusOr<std::unique_ptr<UsageService>> Start(Options options, Endpoint endpoint,
                                                             EventSink& events);
  // Collects, pushes and saves once more.
  ~UsageService();

  void SetKeys(wire::KeyRing keys) { channel_->SetKeys(std::move(keys)); }
  ServiceStatus GetStatus();
  // Includes the counts up to now.
  absl::StatusOr<Inventory> GetInventory(Period period);
  // These block on the disk.
  // See FileStore::RunQuery(). Saves and copies the counts before it returns them.
  absl::StatusOr<Records> RunQuery(const Query& query, std::span<const FileName> names,
                                   std::span<const Correction> corrections, Minute sealed_end);
  // See FileStore::PinFile(). With `needs_copy`, or if the write fails, pins it on another shard.
  absl::Status PinFile(const FileName& name, bool needs_copy);
  absl::Status StoreLedger(std::string text);
  std::string GetLedger() const { return ledger_.GetText(); }

 private:
  UsageService(Options options, EventSink& events);

  void CollectCounts();
  absl::Status PushFiles();
  absl::Status LoadFiles();
  absl::Status MaintainFiles();
  void VerifyFiles(const std::stop_token& stop_token);
  void MergeHours(const std::stop_token& stop_token);
  Minute GetFirstRetainedMinute() const;
  absl::Status CheckIsLoaded() const;
  // Raises an event if `status` differs from `previous`, which is guarded by `status_mutex_`.
  void UpdateStatus(absl::Status& previous, const absl::Status& status, const std::string& name);

  const Options options_;
  EventSink& events_;
  FileStore files_;
  LedgerCopy ledger_;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> is_verified_ = false;  // Whether every loaded file has been verified.
  std::mutex push_mutex_;                  // Serializes PushFiles().
  Time next_merge_time_;                   // Only for the pulling thread.
  std::mutex recorder_mutex_;
  Recorder recorder_;                // Guarded by recorder_mutex_.
  StepDetector step_detector_;       // Guarded by recorder_mutex_.
  std::atomic<Minute> open_minute_;  // A copy of Recorder::GetOpenMinute().
  std::optional<PeerChannel> channel_;
  Replicator replicator_;
  mutable std::mutex status_mutex_;
  absl::Status disk_status_;
  absl::Status copy_status_;
  Time copy_time_;  // At which nothing was left to push.
  std::vector<std::jthread> threads_;
};

}  // namespace shardnat::usage
