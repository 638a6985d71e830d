#include "sim/uplink.h"

#include <algorithm>

#include "shard/shard_worker.h"
#include "shard/uplink_monitor.h"

namespace shardnat::sim {
namespace {

using shard::UplinkMonitor;

// A task that schedules its own copy.
struct ProbeTask {
  void operator()() {
    if (workers.front()->run_number() != run_number) return;
    if (!std::ranges::all_of(workers, &Worker::IsPaused)) SendProbe();
    world.ScheduleAfter(UplinkMonitor::kProbeInterval, *this);
  }

  void SendProbe() {
    const Node node = workers.front()->node();
    const bool is_lost =
        network.IsLostAtBorder(node, kUpstream) || network.IsLostAtBorder(kUpstream, node);
    if (!monitor.RecordProbe(is_lost ? absl::UnavailableError("no reply") : absl::OkStatus()))
      return;
    for (const auto& worker : workers) {
      worker->QueueInput([&worker, monitor = monitor](Time) {
        dynamic_cast<shard::ShardWorker&>(*worker->core()).HandleUplinkChange(monitor);
      });
    }
  }

  World& world;
  Network& network;
  std::span<const std::unique_ptr<Worker>> workers;
  uint64_t run_number = workers.front()->run_number();
  UplinkMonitor monitor;
};

}  // namespace

void StartUplinkProber(World& world, Network& network,
                       std::span<const std::unique_ptr<Worker>> workers) {
  // Shards that start together must not probe in phase.
  const Duration phase = UplinkMonitor::kProbeInterval * (workers.front()->node().index % 10) / 10;
  world.ScheduleAfter(UplinkMonitor::kProbeInterval + phase, ProbeTask{world, network, workers});
}

}  // namespace shardnat::sim
