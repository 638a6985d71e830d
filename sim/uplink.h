#pragma once

#include <memory>
#include <span>

#include "base/packet_sink.h"
#include "sim/worker.h"

namespace shardnat::sim {

// A shard's link to the border router. See Network::IsLostAtBorder().
class Uplink final : public PacketSink {
 public:
  // The references must outlive the object.
  Uplink(Node shard, Network& network, PacketSink& internet)
      : shard_(shard), network_(network), internet_(internet) {}

  void WritePacket(Bytes packet) override {
    if (!network_.IsLostAtBorder(shard_, kUpstream)) internet_.WritePacket(packet);
  }

 private:
  Node shard_;
  Network& network_;
  PacketSink& internet_;
};

// Runs the thread that probes the uplink of the shard with `workers`, until its process ends.
void StartUplinkProber(World& world, Network& network,
                       std::span<const std::unique_ptr<Worker>> workers);

}  // namespace shardnat::sim
