#pragma once

#include <vector>

#include "load/traffic/generator_config.h"

namespace shardnat::load {

// Sends one generator's share of the packets of the send_invalid_packets events.
class InvalidPacketSender {
 public:
  InvalidPacketSender(const GeneratorConfig& config, PacketOutput& output);

  // Returns the time at which the next packet is due.
  Micros SendDuePackets(Micros now);

 private:
  struct Source {
    InvalidPacketKind kind = InvalidPacketKind::kUnsolicited;
    double next_time_s = 0;
    double end_time_s = 0;
    double interval_s = 0;
    RandomStream random;
  };

  void SendUnsolicitedPacket(RandomStream& random);
  void SendVmPacket(InvalidPacketKind kind, RandomStream& random);

  const GeneratorConfig& config_;
  PacketOutput& output_;
  std::vector<Source> sources_;
  PacketBuffer buffer_{};
};

}  // namespace shardnat::load
