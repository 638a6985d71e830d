#pragma once

#include "sim/simulation.h"

namespace shardnat::sim {

// Opens random TCP, UDP and ICMP flows, busy and idle, and ends them in every possible way.
class Workload {
 public:
  // Starts at once. The workload must outlive the last step of `simulation`.
  Workload(Simulation& simulation, Duration mean_flow_interval);

  // Opens several flows within the next millisecond, so that a fault finds them half admitted.
  void OpenBurst();
  void Stop() { is_stopped_ = true; }

  FlowSpec DrawFlowSpec();

 private:
  struct Script {
    FlowSpec spec;
    const Flow* flow = nullptr;
    Duration max_packet_interval{};
    Time end_time;
  };

  // Runs `task` after a random delay of up to `max_delay`, unless the workload has stopped.
  void ScheduleWithin(Duration max_delay, Scheduler::Task task);
  void ScheduleArrival();
  void StartFlow(const FlowSpec& spec);
  void ContinueFlow(const Script& script);
  void EndFlow(const Script& script);
  void FollowUpEndedFlow(const Script& script);
  Side DrawSide();

  Simulation& simulation_;
  Traffic& traffic_;
  Random random_;
  Duration mean_flow_interval_;
  int endless_flow_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace shardnat::sim
