#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bench/generator/hosts_connector.h"
#include "bench/generator/traffic_source.h"
#include "bench/switch/switch.h"

namespace shardnat::bench {

struct GeneratorSettings {
  std::vector<int> lane_cpus;
  uint32_t host_count = 0;
  uint32_t long_flow_count = 0;
  // Hosts send in VXLAN to this endpoint. Without it, they send in shardnat's tunnel to `fabric`.
  std::optional<Endpoint> vxlan_endpoint;
  Fabric fabric;
};

// The network around a gateway: a switch, and one thread for the hosts and servers of each lane.
class Generator {
 public:
  // The lanes start with the first trial.
  static absl::StatusOr<std::unique_ptr<Generator>> Start(const GeneratorSettings& settings);
  ~Generator();

  Switch& GetSwitch() { return switch_; }

  // The rates of `load` are totals for all lanes, and its times are ignored.
  TrialResult RunTrial(Trial load, Duration duration);

 private:
  class Lane;

  explicit Generator(Switch network_switch);

  absl::Status AddLaneRoutes(const GeneratorSettings& settings);

  Switch switch_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace shardnat::bench
