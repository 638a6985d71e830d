#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/prefetch.h"
#include "load/traffic/flow.h"

namespace shardnat::load {

// The inside 5-tuple of a flow.
struct InsideTuple {
  uint32_t vm = 0;
  bool is_udp = false;
  Endpoint server;
  uint16_t inside_port = 0;
};

// The flows of one generator, from their start until their inside tuple may be reused.
class FlowTable {
 public:
  static constexpr uint16_t kFirstInsidePort = 32'768;
  static constexpr uint16_t kInsidePortCount = 61'000 - kFirstInsidePort;

  // Returns a random port that makes `tuple` unique, or nothing if every port is in use.
  std::optional<uint16_t> FindFreePort(InsideTuple tuple, RandomStream random);

  // The new flow supersedes any older one with the same tuple. Its address is stable.
  Flow& AddFlow(const InsideTuple& tuple);
  void RemoveFlow(Flow& flow);

  // Each returns nullptr if there is no such flow.
  Flow* FindFlow(FlowHandle handle) {
    Flow& flow = GetSlot(handle.slot);
    return flow.handle.index == handle.index ? &flow : nullptr;
  }
  Flow* FindFlow(const InsideTuple& tuple);
  Flow* FindFlowInSlot(FlowSlot slot) {
    Flow& flow = GetSlot(slot);
    return flow.handle.index != Flow::kFreeSlot ? &flow : nullptr;
  }

  void PrefetchFlow(FlowHandle handle) { PrefetchRange(&GetSlot(handle.slot), sizeof(Flow)); }

  FlowSlot GetSlotCount() const { return slot_count_; }

 private:
  static constexpr size_t kFlowsPerChunk = 256;
  // Many small hash tables, because the rehash of one large table would delay the probes.
  static constexpr size_t kTupleTableCount = 509;

  using TupleTable = absl::flat_hash_map<uint64_t, FlowSlot>;

  Flow& GetSlot(FlowSlot slot) { return chunks_[slot / kFlowsPerChunk][slot % kFlowsPerChunk]; }
  TupleTable& GetTupleTable(uint64_t key) { return tuple_tables_[key % kTupleTableCount]; }

  std::vector<std::unique_ptr<Flow[]>> chunks_;
  std::vector<FlowSlot> free_slots_;
  std::array<TupleTable, kTupleTableCount> tuple_tables_;
  FlowSlot slot_count_ = 0;
  FlowIndex next_index_ = 0;
};

}  // namespace shardnat::load
