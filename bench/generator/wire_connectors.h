#pragma once

#include <memory>

#include "bench/generator/connector.h"
#include "bench/switch/port.h"

namespace shardnat::bench {

// The internet, as plain IP packets.
std::unique_ptr<Connector> MakePlainConnector(Port& port);

// The hosts of a Linux gateway, which tunnel their VMs' packets in VXLAN to `gateway`.
std::unique_ptr<Connector> MakeVxlanConnector(Port& port, Endpoint gateway);

}  // namespace shardnat::bench
