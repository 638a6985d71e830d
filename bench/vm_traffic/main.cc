// Sends a VM's traffic through its host's real data path, for scripts/bench. It runs in the VM's
// network namespace, with KEY=VALUE settings as arguments. It runs one lane on each CPU of `cpus`,
// and prints their sum as JSON.

#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/vm_traffic/echo_lane.h"
#include "bench/vm_traffic/flood_lane.h"
#include "config/toml_reader.h"
#include "os/parallel.h"
#include "os/scheduling.h"

namespace shardnat::bench {
namespace {

struct TrafficSettings {
  std::string kind;
  std::vector<int> cpus;  // -1 leaves a lane unpinned.
  LaneSettings lane;
};

absl::StatusOr<TrafficSettings> LoadSettings(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  TrafficSettings settings;
  LaneSettings& lane = settings.lane;
  reader.Read(reader.Require("kind"), settings.kind);
  reader.ReadArray(reader.Require("cpus"), settings.cpus, config::MakeNumberParser(-1));
  reader.Read(reader.Require("server_namespace"), lane.server_namespace);
  reader.Read(reader.Require("vm_address"), lane.vm_address, ParseIpv4Address);
  reader.Read(reader.Require("server_prefix"), lane.server_prefix, ParseIpv4Prefix);
  reader.Read(reader.Require("duration"), lane.duration);
  reader.Read("rate", lane.rate, config::MakeNumberParser(0.0));
  reader.Read("flow_count", lane.flow_count, config::MakeNumberParser(1U));
  reader.Read("opens_flows_first", lane.opens_flows_first);
  reader.Read("packet_size", lane.packet_size, config::MakeNumberParser(64, 1500));
  RETURN_IF_ERROR(reader.Finish());
  return settings;
}

absl::StatusOr<LaneResult> RunLane(const TrafficSettings& settings, size_t index) {
  if (settings.cpus[index] >= 0) RETURN_IF_ERROR(os::PinThreadToCpu(settings.cpus[index]));
  LaneSettings lane = settings.lane;
  lane.index = index;
  if (settings.kind == "echo") return RunEchoLane(lane);
  if (settings.kind == "udp_flood") return RunFloodLane(lane, FloodKind::kUdp);
  if (settings.kind == "syn_flood") return RunFloodLane(lane, FloodKind::kSyn);
  if (settings.kind == "ack_flood") return RunFloodLane(lane, FloodKind::kAck);
  return MakeInvalidArgument("kind is '{}'; expected echo, udp_flood, syn_flood or ack_flood",
                             settings.kind);
}

nlohmann::json SummarizeLanes(const std::vector<LaneResult>& results) {
  LaneResult total;
  std::vector<Duration>& round_trips = total.round_trips;
  for (const LaneResult& result : results) {
    total.sent_count += result.sent_count;
    total.returned_count += result.returned_count;
    round_trips.insert(round_trips.end(), result.round_trips.begin(), result.round_trips.end());
  }
  const auto get_percentile_ms = [&](size_t percent) {
    if (round_trips.empty()) return 0.0;
    const auto position = round_trips.begin() + (std::ssize(round_trips) - 1) * percent / 100;
    std::nth_element(round_trips.begin(), position, round_trips.end());
    return ToMilliseconds(*position);
  };
  return {{"sent_count", total.sent_count},
          {"returned_count", total.returned_count},
          {"median_round_trip_ms", get_percentile_ms(50)},
          {"p99_round_trip_ms", get_percentile_ms(99)}};
}

absl::Status RunTraffic(const config::Source& source) {
  ASSIGN_OR_RETURN(const TrafficSettings settings, LoadSettings(source));
  std::vector<LaneResult> results(settings.cpus.size());
  RETURN_IF_ERROR(os::RunInParallel(
      results.size(),
      [&](size_t index) -> absl::Status {
        ASSIGN_OR_RETURN(results[index], RunLane(settings, index));
        return absl::OkStatus();
      },
      results.size()));
  std::cout << SummarizeLanes(results) << '\n';
  return absl::OkStatus();
}

}  // namespace
}  // namespace shardnat::bench

int main(int argc, char** argv) {
  const absl::Status status = shardnat::bench::RunTraffic({.overrides = {argv + 1, argv + argc}});
  if (!status.ok()) std::cerr << "bench_vm_traffic: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
