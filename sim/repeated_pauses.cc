#include "sim/repeated_pauses.h"

#include <memory>

#include "sim/draw.h"

namespace shardnat::sim {
namespace {

struct PauseSchedule {
  Simulation& simulation;
  Duration min_pause;
  Duration max_pause;
  Duration run_length;
  bool is_stopped = false;
};

void RunPauseCycle(const std::shared_ptr<PauseSchedule>& schedule, Node shard) {
  if (schedule->is_stopped) return;
  Simulation& simulation = schedule->simulation;
  const Duration pause =
      DrawDuration(simulation.random(), schedule->min_pause, schedule->max_pause);
  simulation.cluster().PauseNode(shard);
  simulation.ScheduleAfter(pause, [schedule, shard] {
    if (!schedule->is_stopped) schedule->simulation.cluster().ResumeNode(shard);
  });
  simulation.ScheduleAfter(pause + schedule->run_length,
                           [schedule, shard] { RunPauseCycle(schedule, shard); });
}

}  // namespace

std::function<void()> StartRepeatedPauses(Simulation& simulation, Duration min_pause,
                                          Duration max_pause, Duration run_length) {
  const auto schedule =
      std::make_shared<PauseSchedule>(PauseSchedule{simulation, min_pause, max_pause, run_length});
  const int shard_count = simulation.cluster().GetShardCount();
  for (int index = 0; index < shard_count; ++index) RunPauseCycle(schedule, Node::Shard(index));
  return [schedule, shard_count] {
    schedule->is_stopped = true;
    for (int index = 0; index < shard_count; ++index) {
      schedule->simulation.cluster().ResumeNode(Node::Shard(index));
    }
  };
}

}  // namespace shardnat::sim
