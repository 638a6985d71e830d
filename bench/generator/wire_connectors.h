#pragma once

#include <memory>

#include "bench/generator/connector.h"
#include "bench/generator/wire.h"

namespace shardnat::bench {

// The internet, as plain IP packets.
std::unique_ptr<Connector> MakePlainConnector(WireQueue queue);

// The hosts of a Linux gateway, which tunnel their VMs' packets in VXLAN to `gateway`.
std::unique_ptr<Connector> MakeVxlanConnector(WireQueue queue, Endpoint gateway);

}  // namespace shardnat::bench
