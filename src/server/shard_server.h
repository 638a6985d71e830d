#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "config/shard_config.h"
#include "flowlog/flow_log.h"
#include "server/node_server.h"
#include "server/prefix_history.h"
#include "server/shard_fast_path.h"
#include "server/slice_exporter.h"
#include "server/store_bridge.h"
#include "server/table_directory.h"
#include "server/usage_collector.h"
#include "shard/shard_worker.h"
#include "usage/usage_service.h"

namespace shardnat::server {

// Runs a shard. A graceful shutdown evacuates it first. If the cluster has too few shards for
// that, it waits until a shard that keeps running owns every session.
class ShardServer final : public CoreServer<shard::ShardWorker, config::ShardConfig> {
 public:
  // Continues from the previous process's tables if a slice needs them, with or without etcd.
  // Otherwise blocks until etcd has registered a new incarnation, or until SIGTERM.
  static absl::StatusOr<std::unique_ptr<ShardServer>> Start(const config::Source& source);
  ~ShardServer() override {
    uplink_prober_ = {};
    usage_.reset();  // It takes the workers' last counts.
    StopWorkers();
    AbandonCores();  // The next process continues from their tables.
  }

  Incarnation GetIncarnation() const { return identity_.incarnation; }
  // See config::AdaptTimingToPeers().
  const std::string& GetAdaptedTiming() const { return adapted_timing_; }
  // Why workers must forward packets that XDP should, or OK.
  absl::Status GetProgramStatus() const;
  bool IsStoreOverQuota() const { return etcd_->IsOverQuota(); }
  bool HasPendingRoutes() const { return slice_exporter_ && slice_exporter_->HasPendingRoutes(); }
  const flowlog::FlowLog& GetFlowLog() const { return *flow_log_; }
  // The tenants' records and the rules that every worker has applied then outlive the process.
  absl::Status SaveAppliedRecords();
  // Fails unless the shard has a usage.directory.
  absl::StatusOr<usage::UsageService*> GetUsageService() const;
  UsageCollector::Statistics GetUsageStatistics() const {
    return usage_collector_->GetStatistics();
  }

 private:
  using CoreServer::CoreServer;

  absl::Status StartWorkers();
  absl::Status StartUsageService();
  absl::StatusOr<store::ClusterStatePointer> RegisterIncarnation();
  void RecordPrefixUse(const store::ClusterStatePointer& state);
  // Returns nullopt unless this process must continue from the previous one's tables.
  absl::StatusOr<std::optional<shard::SavedShard>> FindNeededTables();
  // Returns an error on SIGTERM.
  absl::Status WaitUntilUnneeded(shard::SavedShard& saved);
  // Returns the state of etcd, or the saved one if etcd does not answer.
  store::ClusterStatePointer ResumeIncarnation(const shard::SavedShard& saved);
  absl::Status RegisterResumption(Duration timeout);
  // Returns the watch's state with the registration that `planner` has written.
  absl::StatusOr<store::ClusterStatePointer> ApplyRegistration(const etcd::Client::Planner& planner,
                                                               Duration timeout);
  // Ends a process whose saved records contradict etcd's, and makes the next one start empty.
  void AbandonTables(const absl::Status& cause);
  // Replaces the previous process's tables and XDP program. `saved` may be null.
  absl::Status StartCores(const store::ClusterStatePointer& state, const shard::SavedShard* saved);
  absl::StatusOr<std::unique_ptr<shard::ShardWorker>> CreateCore(int index);
  void SaveClusterState();
  void MaintainSavedTables();
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;
  // With a null `new_config`, does nothing unless the machine's addresses have changed.
  absl::Status ReloadWorkers(const shard::ShardConfig* new_config);
  // Returns whether a worker has found a request for an uplink measurement since the last call.
  bool PollMeasurementRequests();
  void HandleUplinkChange(const shard::UplinkMonitor& monitor, const absl::Status& previous_status);
  absl::Status AddDeviceDropCounters(CounterMap& total) const override {
    fast_path_->AddDropCounters(total);
    return absl::OkStatus();
  }
  void RunMaintenance() override;
  bool ContinueShutdown(Duration shutdown_duration) override;
  // Returns true once other shards have every session.
  bool ContinueEvacuation();
  // Also true if a worker does not answer.
  bool HasSlice(bool (*predicate)(const shard::HostedSliceStatus&));
  absl::Status RequestEvacuation(const store::ClusterState& watched_state);
  // Whether `state` has the registration of a later process of this shard.
  bool IsReplaced(const store::ClusterState& state) const;

  std::mutex config_mutex_;  // Guards the next two, which the workers have last received.
  shard::ShardConfig core_config_;
  std::set<Ipv4Address> local_addresses_;
  std::unique_ptr<flowlog::FlowLog> flow_log_;
  std::unique_ptr<TableDirectory> table_directory_;
  std::unique_ptr<ShardFastPath> fast_path_;
  std::mutex saver_mutex_;
  // Never deleted, which would free what it has saved. Null after AbandonTables().
  shard::ShardSaver* saver_ = nullptr;
  std::atomic<store::ClusterStatePointer> applied_state_;  // Of worker 0, whose thread sets it.
  std::atomic<bool> is_applied_state_requested_ = false;
  std::optional<RouteWatchdog> watchdog_;          // Only on the BGP fabric.
  std::unique_ptr<SliceExporter> slice_exporter_;  // Null unless the fabric is BGP.
  std::optional<PrefixHistory> prefix_history_;
  store::ClusterStatePointer recorded_state_;  // The last that `prefix_history_` has seen.
  absl::Status recording_status_;
  std::atomic<bool> is_replaced_ = false;  // The shutdown then evacuates nothing.
  std::deque<StoreBridge> bridges_;
  std::atomic<store::ClusterStatePointer> watched_state_;
  std::unique_ptr<etcd::Client> etcd_;       // After the members that its callbacks use.
  std::atomic<int> pending_poll_count_ = 0;  // These two are for PollMeasurementRequests().
  std::atomic<bool> is_measurement_requested_ = false;
  std::jthread uplink_prober_;
  std::optional<UsageCollector> usage_collector_;
  std::unique_ptr<usage::UsageService> usage_;
  shard::TableIdentity identity_;
  Incarnation seed_incarnation_ = 0;  // See store::ShardRegistration.
  Time resumption_time_ = kNever;     // Until the process has run for long enough with its tables.
  bool is_registered_ = false;
  bool has_xdp_sockets_ = true;
  std::string adapted_timing_;
  absl::Status evacuation_status_ = absl::UnavailableError("not requested");
  std::optional<Duration> route_withdrawal_time_;  // From the start of the shutdown.
};

}  // namespace shardnat::server
