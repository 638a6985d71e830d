#pragma once

// All that the checks excuse only on the routed data path. journal/routed-simulation.md has a
// failing seed for each.

#include "sim/frames.h"
#include "sim/network.h"
#include "sim/transit_checker.h"

namespace shardnat::sim {

// The tunnel has no link state and the nodes share no clock, so nothing measures the time on the
// network, or a pause of the sender between its clock reading and its send. A packet's age counts
// only its time in the nodes' queues and sockets.
inline void ExcuseTunnelDelays(Network& network, TransitChecker& checker) {
  network.SetArrivalObserver([&checker](MutableBytes datagram, Duration delay) {
    if (const Bytes packet = GetTunneledPacket(datagram); !packet.empty()) {
      checker.ExcuseDelay(packet, delay);
    }
  });
}

}  // namespace shardnat::sim
