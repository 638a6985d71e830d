#pragma once

#include <functional>

#include "load/record/run_record.h"
#include "load/traffic/packet_codec.h"

namespace shardnat::load {

// The ways in which the model gateway misbehaves. The default is a correct gateway.
struct GatewayDefects {
  // A crash loses the sessions that are younger than this.
  Micros replication_lag{};
  // A crashed shard's packets are dropped for this long.
  Micros failover_time{};
  // Ports are unique only for each server, as in NATs that share them between destinations.
  bool shares_ports = false;
  // TCP and UDP have separate port spaces.
  bool has_ports_per_protocol = false;
  // The flows of one inside socket share a public endpoint, as in endpoint-independent mapping.
  bool shares_ports_within_socket = false;
  // The shard that does not crash drops the first packets of new flows in this interval.
  Interval refusal_interval;
  // Any TCP segment creates a session, not only a SYN.
  bool adopts_unknown_flows = false;
  // Each packet is delayed by `delay`, and by a random time below `jitter`.
  Micros delay{};
  Micros jitter{};
  // The generator's thread spends this long on each packet that it sends.
  Micros packet_send_time{};
  // Sees each translated packet, and the VM that sends or receives it. Returns false to drop it.
  std::function<bool(Micros now, Side sender, uint32_t& vm, MutableBytes packet)> filter_packet;
};

// Runs a real generator in simulated time against a minimal NAT with one address for each of two
// shards. Of the workload's events, the model executes only a crash, which always hits shard 0.
RunRecord RunAgainstModelGateway(const Workload& workload, const GatewayDefects& defects = {});

}  // namespace shardnat::load
