#pragma once

#include <functional>
#include <string>

#include "load/deployment/deployment.h"
#include "load/driver/run_clock.h"
#include "load/driver/traffic_driver.h"
#include "load/record/part_group.h"
#include "load/record/trace.h"

namespace shardnat::load {

// Shows one line of progress to the user. Thread-safe.
using ProgressSink = std::function<void(const std::string&)>;

// What the threads that inject faults and observe the gateway share during a run.
struct RunContext {
  const Workload& workload;
  uint64_t seed = 0;
  const RunClock& clock;
  Deployment& deployment;
  PartGroup&
      parts;  // During the run, only the thread that resolves selectors makes collective calls.
  TrafficDriver& traffic;
  Trace& trace;
  ProgressSink report_progress;
};

}  // namespace shardnat::load
