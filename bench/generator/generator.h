#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bench/generator/hosts_connector.h"
#include "bench/generator/traffic_source.h"

namespace shardnat::bench {

enum class Attachment : uint8_t {
  kVxlan,   // A Linux gateway: VXLAN inside and plain IP outside.
  kTunnel,  // shardnat: its own tunnel inside and plain IP outside.
};

struct GeneratorSettings {
  Attachment attachment = Attachment::kTunnel;
  std::vector<int> cpus;  // Two per lane: for the inside and the outside.
  uint32_t host_count = 0;
  uint32_t long_flow_count = 0;
  Endpoint vxlan_endpoint;  // Only for kVxlan.
  Fabric fabric;            // Only for kTunnel.
};

// Runs one thread for each side of each lane, on the interfaces "inside" and "outside".
class Generator {
 public:
  static absl::StatusOr<std::unique_ptr<Generator>> Start(const GeneratorSettings& settings);
  ~Generator();

  // The rates of `load` are totals for all threads, and its times are ignored.
  TrialResult RunTrial(Trial load, Duration duration);

 private:
  class SourceThread;

  Generator();

  absl::StatusOr<std::unique_ptr<Connector>> OpenConnector(const GeneratorSettings& settings,
                                                           const Population& population, Side side,
                                                           uint32_t lane);

  std::optional<Wire> inside_;
  std::optional<Wire> outside_;
  std::vector<std::unique_ptr<SourceThread>> threads_;
};

}  // namespace shardnat::bench
