#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "tunnel/packet_marks.h"

namespace shardnat::host {

// A format version and the protocol, the ConnectionNumber, the FlowTag, and the memory of a
// TcpConnection or DnsExchange.
using SerializedFlow = std::array<uint32_t, 17>;
// With its Tuple.
using ExportedConnection = std::pair<uint64_t, SerializedFlow>;
using TaggedTuple = std::pair<uint64_t, tunnel::FlowTag>;

// What a host agent passes to the next one when a VM moves. Part of the admin API.
struct ExportedFlows {
  std::vector<TaggedTuple> admitted_tuples;  // Of UDP and ping flows that have no other state.
  std::vector<ExportedConnection> connections;
  uint32_t next_index = 0;  // The ExportPage::first_index of the next page, or 0 after the last.
};

// A part of the flow table. The default is all of it.
struct ExportPage {
  uint32_t first_index = 1;
  uint32_t max_flow_count = UINT32_MAX;
};

}  // namespace shardnat::host
