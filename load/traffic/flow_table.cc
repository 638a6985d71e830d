#include "load/traffic/flow_table.h"

namespace shardnat::load {
namespace {

// All server addresses are in one /16, so their low 16 bits identify them. The ports of one address
// are consecutive, so they differ modulo kMaxServerPortCount.
uint64_t GetKey(const InsideTuple& tuple) {
  const uint64_t vm_and_server_port =
      uint64_t{tuple.vm} * kMaxServerPortCount + tuple.server.port % kMaxServerPortCount;
  return vm_and_server_port << 33 | uint64_t{tuple.is_udp} << 32 |
         (tuple.server.address.value & UINT16_MAX) << 16 | tuple.inside_port;
}

}  // namespace

std::optional<uint16_t> FlowTable::FindFreePort(InsideTuple tuple, RandomStream random) {
  // Fails for fewer than 1 in 10,000 flows while at least 1% of the ports are free.
  constexpr int kMaxAttemptCount = 1000;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    tuple.inside_port = kFirstInsidePort + random.DrawBelow(kInsidePortCount);
    const uint64_t key = GetKey(tuple);
    if (!GetTupleTable(key).contains(key)) return tuple.inside_port;
  }
  return std::nullopt;
}

Flow& FlowTable::AddFlow(const InsideTuple& tuple) {
  if (free_slots_.empty()) {
    if (slot_count_ % kFlowsPerChunk == 0)
      chunks_.push_back(std::make_unique<Flow[]>(kFlowsPerChunk));
    free_slots_.push_back(slot_count_++);
  }
  const FlowSlot slot = free_slots_.back();
  free_slots_.pop_back();
  const uint64_t key = GetKey(tuple);
  GetTupleTable(key)[key] = slot;
  return GetSlot(slot) = {.handle = {slot, next_index_++},
                          .record = {.vm = tuple.vm,
                                     .inside_port = tuple.inside_port,
                                     .server_address = tuple.server.address,
                                     .server_port = tuple.server.port,
                                     .is_udp = tuple.is_udp}};
}

void FlowTable::RemoveFlow(Flow& flow) {
  const FlowRecord& record = flow.record;
  const InsideTuple tuple{record.vm, record.is_udp, record.GetServerEndpoint(), record.inside_port};
  if (FindFlow(tuple) == &flow) GetTupleTable(GetKey(tuple)).erase(GetKey(tuple));
  free_slots_.push_back(flow.handle.slot);
  flow.handle.index = Flow::kFreeSlot;
}

Flow* FlowTable::FindFlow(const InsideTuple& tuple) {
  const uint64_t key = GetKey(tuple);
  const TupleTable& table = GetTupleTable(key);
  const auto entry = table.find(key);
  return entry == table.end() ? nullptr : &GetSlot(entry->second);
}

}  // namespace shardnat::load
