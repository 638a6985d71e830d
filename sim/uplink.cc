#include "sim/uplink.h"

#include <algorithm>

#include "shard/measurement_requests.h"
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
    const auto is_answered = [&] {
      return !network.IsLostAtBorder(node, kUpstream) && !network.IsLostAtBorder(kUpstream, node);
    };
    const absl::Status result =
        is_answered() ? absl::OkStatus() : absl::UnavailableError("no reply");
    shard::ExtraPings extra_pings{.sent_count = monitor.GetExtraPingCount()};
    for (int count = 0; count < extra_pings.sent_count; ++count) {
      extra_pings.answered_count += is_answered() ? 1 : 0;
    }
    const bool has_changed = monitor.RecordProbe(result, /*bgp_session=*/{}, extra_pings);
    if (std::exchange(is_measurement_requested, false)) monitor.StartMeasurement();
    for (const auto& worker : workers) {
      is_measurement_requested |=
          !worker->IsPaused() &&
          IsUplinkMeasurementRequested(dynamic_cast<shard::ShardWorker&>(*worker->core()));
    }
    if (!has_changed) return;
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
  bool is_measurement_requested = false;  // As in a server, it takes effect a probe later.
};

}  // namespace

void StartUplinkProber(World& world, Network& network,
                       std::span<const std::unique_ptr<Worker>> workers) {
  // Shards that start together must not probe in phase.
  const Duration phase = UplinkMonitor::kProbeInterval * (workers.front()->node().index % 10) / 10;
  world.ScheduleAfter(UplinkMonitor::kProbeInterval + phase, ProbeTask{world, network, workers});
}

}  // namespace shardnat::sim
