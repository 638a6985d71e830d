// shardnat-sim-scale: counts a large simulated cluster's control traffic.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "sim/scale/scale_run.h"

namespace shardnat::sim {
namespace {

void PrintPhase(std::string_view title, const CounterMap& counters) {
  fmt::print("{}\n", title);
  for (const auto& [name, value] : counters) fmt::print("{:>14} {}\n", value, name);
}

int PrintResult(const ScaleResult& result) {
  PrintPhase("One idle second", result.idle_second);
  PrintPhase("Messages of a node in a second with 100 new VMs", result.attachment_second);
  PrintPhase("One host restarts", result.host_restart);
  PrintPhase("One shard drains", result.drain);
  PrintPhase("One failure domain crashes", result.domain_loss);
  fmt::print(
      "{} affected flows lost {} packets; longest delay {:.1f} ms; healthy after {:.0f} ms\n",
      result.affected_flow_count, result.lost_packet_count, ToMilliseconds(result.max_packet_delay),
      ToMilliseconds(result.recovery_time));
  for (const std::string& violation : result.violations) fmt::print("VIOLATION {}\n", violation);
  return result.violations.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace shardnat::sim

int main(int argc, char** argv) {
  shardnat::sim::ScaleOptions options;
  CLI::App app("Counts the control traffic of a large simulated cluster.");
  app.add_option("--shards", options.shard_count)->check(CLI::Range(24, 1024));
  app.add_option("--routers", options.router_count)->check(CLI::Range(1, 512));
  app.add_option("--hosts", options.host_count)->check(CLI::Range(1, 60'000));
  app.add_option("--vms-per-host", options.vms_per_host)->check(CLI::Range(1, 100));
  CLI11_PARSE(app, argc, argv);
  return shardnat::sim::PrintResult(shardnat::sim::RunAtScale(options));
}
