#include "host/host_tables.h"

#include <sys/mman.h>

#include <bit>

#include "base/check.h"

namespace shardnat::host {

HostTables::HostTables(uint32_t flow_capacity) {
  SHARDNAT_CHECK(std::has_single_bit(flow_capacity) && flow_capacity >= FlowCheckTimes::kCount);
  const auto get_size = [&]<typename Entry>(std::span<Entry> /*entries*/) {
    return sizeof(Entry) * GetEntryCount<Entry>(flow_capacity, /*cpu_count=*/0);
  };
  // One mapping for all, because a load generator has thousands of hosts.
  const size_t size = std::apply([&](auto... spans) { return (get_size(spans) + ...); }, spans_);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SHARDNAT_CHECK(memory != MAP_FAILED);
  mapping_ = {memory, [size](void* address) { munmap(address, size); }};
  auto* next = static_cast<uint8_t*>(memory);
  const auto assign = [&]<typename Entry>(std::span<Entry>& entries) {
    entries = {reinterpret_cast<Entry*>(next), get_size(entries) / sizeof(Entry)};
    next += entries.size_bytes();
  };
  std::apply([&](auto&... spans) { (assign(spans), ...); }, spans_);
  host().flows.capacity = flow_capacity;
}

HostTables::HostTables(Spans spans, FlowCommandRunner run_flow_command)
    : spans_(std::move(spans)), run_flow_command_(std::move(run_flow_command)) {
  host().flows.capacity = GetEntries<FlowSlot>().size();
}

void HostTables::RunFlowCommand(FlowCommand& command) {
  if (run_flow_command_) return run_flow_command_(command);
  ExecuteFlowCommand(command,
                     [&]<FlowStep kStep>() { RunFlowStep<kStep>(*this, host(), command); });
}

}  // namespace shardnat::host
