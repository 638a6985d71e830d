#pragma once

#include <functional>
#include <memory>

#include "host/datapath/flow_table.h"

namespace shardnat::host {

// The memory of a FlowTable. It is zeroed or from an earlier agent, and only used pages exist.
struct FlowMemory {
  std::shared_ptr<uint8_t> bytes;
  uint32_t capacity = 0;  // In entries.
  // Makes sure that the first `byte_count` bytes can be written. Returns false if memory is short.
  std::function<bool(size_t byte_count)> reserve = [](size_t) { return true; };

  FlowTable GetTable() const { return {bytes.get(), capacity}; }
};

// For an agent that shares its process with others. One VM can take half of `capacity`.
FlowMemory AllocateFlowMemory(uint32_t capacity = 1 << 21);

}  // namespace shardnat::host
