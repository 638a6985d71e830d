#pragma once

#include <functional>
#include <memory>
#include <span>
#include <tuple>

#include "base/time.h"
#include "host/datapath/flow_path.h"

namespace shardnat::host {

inline uint64_t ToNanoseconds(Time time) { return time.time_since_epoch().count(); }

// A process's view of a host's tables: the `Memory` of datapath/tables.h.
class HostTables {
 public:
  using Spans = std::tuple<std::span<HostEntry>, std::span<VmEntry>, std::span<FlowShare>,
                           std::span<FlowSlot>, std::span<FlowBuckets>, std::span<FlowCheckTimes>,
                           std::span<PacketCounters>>;
  using FlowCommandRunner = std::function<void(FlowCommand&)>;

  static constexpr uint32_t kDefaultFlowCapacity = 1 << 21;

  // `flow_capacity` is as in FlowTableHeader.
  template <typename Entry>
  static constexpr uint32_t GetEntryCount(uint32_t flow_capacity, uint32_t cpu_count) {
    if (std::is_same_v<Entry, HostEntry>) return 1;
    if (std::is_same_v<Entry, VmEntry>) return kVmSlotCount;
    if (std::is_same_v<Entry, FlowShare>) return FlowShare::kCount;
    if (std::is_same_v<Entry, FlowSlot>) return flow_capacity;
    if (std::is_same_v<Entry, PacketCounters>) return cpu_count + 1;  // The last is the process's.
    return flow_capacity / FlowCheckTimes::kCount;
  }

  // For a data path on the agent's thread. Only the pages that it writes take memory.
  explicit HostTables(uint32_t flow_capacity = kDefaultFlowCapacity);
  // For a data path in the kernel, where the process must not hold a lock.
  HostTables(Spans spans, FlowCommandRunner run_flow_command);

  template <typename Entry>
  std::span<Entry> GetEntries() const {
    return std::get<std::span<Entry>>(spans_);
  }
  template <typename Entry>
  Entry* GetEntry(uint32_t index) const {
    return index < GetEntries<Entry>().size() ? &GetEntries<Entry>()[index] : nullptr;
  }
  HostEntry& host() const { return GetEntries<HostEntry>().front(); }
  // For the packets that this process handles.
  PacketCounters& counters() const { return GetEntries<PacketCounters>().back(); }

  void RunFlowCommand(FlowCommand& command);

 private:
  std::shared_ptr<void> mapping_;
  Spans spans_;
  FlowCommandRunner run_flow_command_;
};

}  // namespace shardnat::host
