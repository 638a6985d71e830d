#pragma once

#include "base/node_core.h"
#include "base/time.h"

namespace shardnat::slice {

// Gives a slice's new flows the CPU time that its worker's input leaves over. See
// journal/shard-overload.md.
class AdmissionThrottle {
 public:
  static constexpr int kMaxBudget = 64;

  explicit AdmissionThrottle(Duration overload_threshold)
      : overload_threshold_(overload_threshold) {}

  // Returns how many waiting packets this poll may retry.
  int StartPoll(Time now, InputState input_state);
  void FinishPoll(Time now, bool is_budget_exhausted, size_t waiting_count);

  // Whether every new flow must wait for its turn in a poll.
  bool IsActive() const { return is_overloaded_ || is_saturated_; }
  // Whether new flows have exceeded the budget for so long that a deep queue would only delay them.
  bool IsSaturated() const { return is_saturated_; }

 private:
  const Duration overload_threshold_;
  Time backlog_start_time_ = kNever;
  Time exhaustion_start_time_ = kNever;  // Every poll since then has used its whole budget.
  size_t initial_waiting_count_ = 0;     // At `exhaustion_start_time_`.
  Time saturation_end_time_ = Time::min();
  bool is_overloaded_ = false;
  bool is_saturated_ = false;
};

}  // namespace shardnat::slice
