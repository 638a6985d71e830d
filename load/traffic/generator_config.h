#pragma once

// The inputs and outputs of a Generator.

#include <cstdint>
#include <vector>

#include "load/traffic/packet_codec.h"
#include "load/workload/population.h"

namespace shardnat::load {

// The references must outlive the generator.
struct GeneratorConfig {
  const Workload& workload;
  const Population& population;
  const Internet& internet;
  uint64_t seed = 0;
  uint16_t id = 0;                          // Unique among the generators of all parts of a run.
  std::vector<uint32_t> hosts;              // The hosts whose VMs it simulates.
  std::vector<Ipv4Prefix> public_prefixes;  // The targets of unsolicited packets.
};

// A packet as it arrived on the servers' side.
struct ServerArrival {
  Micros time{};
  PacketFields fields;
};

class PacketOutput {
 public:
  virtual ~PacketOutput() = default;

  virtual void SendFromVm(uint32_t vm, Bytes packet) = 0;
  virtual void SendFromServer(Bytes packet) = 0;
  // Hands `arrival` to the generator that its tag names, which simulates both ends of the flow.
  virtual void ForwardArrival(const ServerArrival& arrival) = 0;
};

}  // namespace shardnat::load
