#pragma once

#include <fmt/core.h>

#include <iostream>
#include <string>
#include <vector>

#include "base/counters.h"
#include "base/random.h"
#include "sim/scheduler.h"

namespace shardnat::sim {

// Each level includes the ones before it.
enum class TraceLevel : uint8_t {
  kNone,
  kEvents,   // Faults, store writes, the nodes' events and violations.
  kPackets,  // What VMs and servers send and receive.
  kFrames,   // Every frame between two nodes, and every store result.
};

// What all parts of one simulation share: time, randomness, the trace and the findings.
class World : public Scheduler {
 public:
  explicit World(uint64_t seed, TraceLevel trace_level = TraceLevel::kNone,
                 std::ostream& trace_output = std::cout)
      : random_(seed), trace_level_(trace_level), trace_output_(trace_output) {}

  Random& random() { return random_; }

  bool IsTracing(TraceLevel level) const { return trace_level_ >= level; }
  template <typename... Arguments>
  void WriteTrace(TraceLevel level, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
    if (!IsTracing(level)) return;
    trace_output_ << AddTimestamp(fmt::format(format, std::forward<Arguments>(arguments)...))
                  << std::endl;
  }

  // Records that a promise or invariant is broken. Only the first few are kept.
  void ReportViolation(const std::string& description);
  const std::vector<std::string>& violations() const { return violations_; }

  // How often the simulator's own paths ran, by name.
  CounterMap& counters() { return counters_; }

 private:
  std::string AddTimestamp(const std::string& text) const;

  Random random_;
  TraceLevel trace_level_;
  std::ostream& trace_output_;
  std::vector<std::string> violations_;
  CounterMap counters_;
};

// In seconds since the start of the simulation, as the trace shows it.
std::string FormatTime(Time time);

}  // namespace shardnat::sim
