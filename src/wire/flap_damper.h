#pragma once

#include <array>

#include "base/time.h"

namespace shardnat::wire {

// Computes the hold-down of a link that has been degraded or down. A link with too little
// throughput recovers whenever its traffic leaves, so the hold-down grows with each recurrence.
class FlapDamper {
 public:
  // Every duration is a multiple of `health_period`.
  explicit FlapDamper(Duration health_period) : unit_(health_period) {}

  void RecordDegradation(Time now);
  // The link has gone down, and last worked at `time`. An isolated, brief failure causes no
  // hold-down.
  void RecordFailure(Time time);
  // The link is up and not degraded. Returns the hold-down that starts now, or zero.
  Duration RecordRecovery(Time now);

  bool IsHeldDown(Time now) const { return now < hold_down_end_; }

 private:
  Duration unit_;
  Time down_since_ = kNever;
  Duration hold_down_{};
  Time hold_down_end_ = Time::min();                             // kNever until the recovery.
  std::array<Time, 2> failure_times_{Time::min(), Time::min()};  // Oldest first.
};

}  // namespace shardnat::wire
