#pragma once

#include <cstdint>
#include <vector>

#include "load/traffic/generator_config.h"
#include "load/traffic/timer_queue.h"

namespace shardnat::load {

struct FlowArrival {
  Micros time{};
  size_t flow_class = 0;
  uint32_t vm = 0;
  bool is_prefill = false;
  bool allows_port_refusal = false;
  RandomStream random;
};

// The times at which one generator's VMs open flows. Each VM has its own random stream for each
// flow class and event, so the schedule depends neither on the gateway nor on the number of
// generators.
class ArrivalSchedule {
 public:
  explicit ArrivalSchedule(const GeneratorConfig& config);

  // Replaces the contents of `arrivals` with the arrivals that are due.
  void PopArrivals(Micros now, std::vector<FlowArrival>& arrivals);
  // No arrival is due before the returned time.
  Micros GetNextArrivalTime() const { return timers_.GetNextExpiry(); }

 private:
  // Opens the flows of one class from one VM.
  struct Source {
    FlowArrival next;
    double next_time_s = 0;
    double mean_interval_s = 0;
    // A source with a count has a uniform rate. One without is a Poisson process.
    std::optional<int64_t> remaining_count;
  };

  void AddPoissonSources(size_t class_index);
  // Adds sources that open `flow_count` flows in `interval`, divided among the VMs from
  // `arrival.vm` on in proportion to `vm_shares`.
  void AddUniformSources(FlowArrival arrival, const std::vector<double>& vm_shares,
                         int64_t flow_count, Interval interval);
  void AddPrefillSources(size_t class_index);
  void AddEventSources(const WorkloadEvent& event);
  void ScheduleSource(uint32_t source_index);
  // The product of the multipliers of the scale_arrivals events that are in effect.
  double GetMultiplier(size_t class_index, Micros time) const;
  std::vector<Tenant> GetTenants(size_t class_index) const;

  const GeneratorConfig& config_;
  std::vector<bool> is_local_host_;
  std::vector<const WorkloadEvent*> scale_events_;
  std::vector<double> max_multipliers_;  // By flow class.
  std::vector<Source> sources_;
  TimerQueue<uint32_t> timers_;
  std::vector<uint32_t> due_sources_;
};

}  // namespace shardnat::load
