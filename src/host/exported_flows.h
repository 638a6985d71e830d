#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

namespace shardnat::host {

// Part of the admin API, like the tuples. See Connection::Serialize().
using SerializedConnection = std::array<uint32_t, 7>;
// With its FlowTableKey::tuple.
using ExportedConnection = std::pair<uint64_t, SerializedConnection>;

// What a host agent passes to the next one when a VM moves.
struct ExportedFlows {
  std::vector<uint64_t> admitted_tuples;  // See AdmittedFlowTable.
  std::vector<ExportedConnection> connections;
};

}  // namespace shardnat::host
