// shardnat-sim: runs a range of simulator seeds, or replays one with a trace.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <mutex>
#include <thread>

#include "os/parallel.h"
#include "sim/seeds/seed_run.h"

namespace shardnat::sim {
namespace {

// A smaller run may miss a rare path by chance.
constexpr uint64_t kMinSeedCountForCoverage = 200;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  int trace_level = 0;
  bool prints_all_counters = false;
};

thread_local uint64_t current_seed = 0;

// A failed check in a core aborts the process, so the seed must be printed from the handler.
void ReportCrashedSeed(int /*signal*/) {
  std::array<char, 64> line{};
  const auto result =
      fmt::format_to_n(line.data(), line.size(), "seed {}: crashed\n", current_seed);
  std::ignore = write(STDOUT_FILENO, line.data(), result.size);
  _exit(EXIT_FAILURE);
}

int RunSeeds(const Arguments& arguments) {
  std::mutex mutex;
  CounterMap counters;
  uint64_t failure_count = 0;
  const auto run_seed = [&](size_t index) {
    current_seed = arguments.first_seed + index;
    const SeedResult result = RunSeed(current_seed, static_cast<TraceLevel>(arguments.trace_level));
    const std::lock_guard lock(mutex);
    AddCounters(result.counters, counters);
    if (!result.violations.empty()) {
      ++failure_count;
      std::cout << "seed " << current_seed << ": " << result.violations.front() << std::endl;
    }
    return absl::OkStatus();
  };
  os::RunInParallel(arguments.seed_count, run_seed, arguments.job_count).IgnoreError();

  const CounterMap rare_paths = SelectRarePaths(counters, arguments.first_seed);
  for (const auto& [name, value] : arguments.prints_all_counters ? counters : rare_paths) {
    if (value > 0) fmt::print("{:>14} {}\n", value, name);
  }
  bool has_coverage = true;
  for (const auto& [name, value] : rare_paths) {
    if (value > 0 || arguments.seed_count < kMinSeedCountForCoverage) continue;
    fmt::print("no seed reached {}\n", name);
    has_coverage = false;
  }
  fmt::print("{} of {} seeds failed\n", failure_count, arguments.seed_count);
  return failure_count == 0 && has_coverage ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace shardnat::sim

int main(int argc, char** argv) {
  shardnat::sim::Arguments arguments;
  CLI::App app("Runs shardnat's protocol cores under random, reproducible faults.");
  app.add_option("--seed", arguments.first_seed, "The first seed");
  auto* count_option = app.add_option("--count", arguments.seed_count, "The number of seeds")
                           ->check(CLI::PositiveNumber);
  app.add_option("--jobs", arguments.job_count, "The number of threads")
      ->check(CLI::PositiveNumber);
  app.add_option("--trace", arguments.trace_level, "Print events (1), packets (2) or frames (3)")
      ->check(CLI::Range(1, 3))
      ->excludes(count_option);
  app.add_flag("--all-counters", arguments.prints_all_counters, "Print every nonzero counter");
  CLI11_PARSE(app, argc, argv);

  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, shardnat::sim::ReportCrashedSeed);
  return shardnat::sim::RunSeeds(arguments);
}
