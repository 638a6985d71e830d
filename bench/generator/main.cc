// The traffic generator of scripts/bench. Its arguments are KEY=VALUE settings. Each JSON line of
// its standard input adds routes to the switch or runs one trial, and is answered with one JSON
// line.

#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "bench/generator/generator.h"
#include "config/node_config.h"

namespace shardnat::bench {
namespace {

absl::StatusOr<GeneratorSettings> LoadSettings(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  GeneratorSettings settings;
  reader.ReadArray(reader.Require("lane_cpus"), settings.lane_cpus, config::MakeNumberParser(0));
  reader.Read(reader.Require("hosts"), settings.host_count, config::MakeNumberParser(1, 20'000));
  reader.Read(reader.Require("flows"), settings.long_flow_count, config::MakeNumberParser(1000));
  reader.Read("vxlan_endpoint", settings.vxlan_endpoint, ParseEndpoint);
  if (!settings.vxlan_endpoint) {
    Fabric& fabric = settings.fabric;
    fabric.cluster_keys = config::ReadKeys(reader);
    fabric.slice_addresses = config::ReadSliceAddresses(reader);
    if (!fabric.slice_addresses) fabric.routers = config::ReadRouters(reader);
  }
  RETURN_IF_ERROR(reader.Finish());
  return settings;
}

nlohmann::json RunTrial(Generator& generator, const nlohmann::json& request) {
  const Trial load = {.open_rate = request.at("open_rate"),
                      .data_rate = request.at("data_rate"),
                      .short_flow_rate = request.at("short_flow_rate"),
                      .has_short_udp_flows = request.at("has_short_udp_flows"),
                      .packet_size = request.at("packet_size")};
  const std::chrono::duration<double> seconds(request.at("seconds").get<double>());
  const TrialResult result =
      generator.RunTrial(load, std::chrono::duration_cast<Duration>(seconds));
  return {{"sent_data_count", result.data.sent},
          {"received_data_count", result.data.received},
          {"sent_control_count", result.control.sent},
          {"received_control_count", result.control.received},
          {"started_flow_count", result.started_flow_count},
          {"completed_flow_count", result.completed_flow_count},
          {"unestablished_flow_count", result.unestablished_flow_count},
          {"wrong_packet_count", result.wrong_packet_count},
          {"median_delay_ms", ToMilliseconds(result.delays.GetQuantile(0.5))},
          {"p99_delay_ms", ToMilliseconds(result.delays.GetQuantile(0.99))}};
}

// `routes` maps prefixes to interface names.
absl::Status AddRoutes(Switch& network_switch, const nlohmann::json& routes) {
  for (const auto& route : routes.items()) {
    ASSIGN_OR_RETURN(const Ipv4Prefix prefix, ParseIpv4Prefix(route.key()));
    RETURN_IF_ERROR(network_switch.AddInterfaceRoute(prefix, route.value()));
  }
  return absl::OkStatus();
}

absl::Status ServeRequests(const config::Source& source) {
  ASSIGN_OR_RETURN(const GeneratorSettings settings, LoadSettings(source));
  ASSIGN_OR_RETURN(const std::unique_ptr<Generator> generator, Generator::Start(settings));
  for (std::string line; std::getline(std::cin, line);) {
    const nlohmann::json request = nlohmann::json::parse(line);
    if (request.contains("routes")) {
      RETURN_IF_ERROR(AddRoutes(generator->GetSwitch(), request["routes"]));
      std::cout << "{}" << std::endl;
    } else {
      std::cout << RunTrial(*generator, request) << std::endl;
    }
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace shardnat::bench

int main(int argc, char** argv) {
  const absl::Status status =
      shardnat::bench::ServeRequests({.overrides = {argv + 1, argv + argc}});
  if (!status.ok()) std::cerr << "bench_generator: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
