#include "load/faults/steal_time.h"

#include <unistd.h>

#include <fstream>

namespace shardnat::load {

uint64_t ParseStealTicks(std::istream& statistics) {
  constexpr int kStealColumn = 8;
  std::string label;
  statistics >> label;
  uint64_t tick_count = 0;
  for (int column = 1; column <= kStealColumn; ++column) statistics >> tick_count;
  return tick_count;
}

RunRecord SampleStealTime(const RunClock& clock) {
  const auto read_seconds = [] {
    std::ifstream file("/proc/stat");
    return static_cast<double>(ParseStealTicks(file)) / static_cast<double>(sysconf(_SC_CLK_TCK));
  };
  RunRecord record;
  clock.WaitUntil(0s);
  double total = read_seconds();
  while (clock.WaitUntil((record.resources.size() + 1) * 1s)) {
    const double previous_total = std::exchange(total, read_seconds());
    record.resources.push_back({.steal_seconds = total - previous_total});
  }
  return record;
}

}  // namespace shardnat::load
