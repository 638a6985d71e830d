#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/node_core.h"
#include "config/shard_config.h"
#include "io/route_exporter.h"
#include "server/route_watchdog.h"
#include "wire/published_state.h"

namespace shardnat::server {

// A shard's end of the BGP fabric. It keeps a kernel route for the public prefix and the tunnel
// address of each announced slice, which a routing daemon exports with the route's metric as MED.
// The table is one that the kernel does not forward by. See journal/bgp-fabric.md.
class SliceExporter {
 public:
  // `config.core.slice_addresses` must be set. Removes the routes of an earlier process: at once,
  // or with `keeps_routes` when every worker has set its announcements.
  static absl::StatusOr<std::unique_ptr<SliceExporter>> Start(const config::ShardConfig& config,
                                                              bool keeps_routes, EventSink& events);

  // While this process is paused or dead, its XDP program still translates. So the child ranks the
  // routes below those of all running shards, and withdraws them when the lease has ended.
  static absl::StatusOr<RouteWatchdog> StartWatchdog(const config::ShardConfig& config);

  // Replaces the announcements of one worker. Thread-safe, and does not wait for the kernel.
  // The whole tunnel prefix follows the route of `first_slice`.
  void SetAnnouncements(int worker_index, std::span<const wire::Announcement> announcements,
                        std::optional<SliceId> first_slice);
  // Whether the fabric may not have the latest announcements yet. Thread-safe.
  bool HasPendingRoutes();
  // Withdraws every route, and ignores later announcements. Thread-safe. Without this call the
  // routes outlast the exporter, as they do a crash, and the watchdog ends them.
  void Stop() {
    must_withdraw_ = true;
    thread_.request_stop();
  }

 private:
  struct WorkerRoutes {
    std::map<SliceId, wire::Announcement> announcements;
    std::optional<SliceId> first_slice;
    bool is_known = true;
  };

  SliceExporter(const config::ShardConfig& config, bool keeps_routes, io::RouteExporter exporter,
                EventSink& events);

  // Requires `mutex_`.
  std::map<Ipv4Prefix, uint32_t> ComputeMetrics() const;
  void RunThread(const std::stop_token& stop_token);

  const tunnel::SliceAddresses addresses_;
  const Duration propagation_time_;
  const io::RouteExporter exporter_;
  EventSink& events_;
  std::atomic<bool> must_withdraw_ = false;
  std::mutex mutex_;
  std::condition_variable_any change_;
  bool has_change_ = false;
  Time export_time_ = Time::min();  // Of the latest metrics; kNever until the kernel has them.
  std::vector<WorkerRoutes> workers_;
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace shardnat::server
