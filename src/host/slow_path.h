#pragma once

#include <array>
#include <tuple>

#include "base/outage_history.h"
#include "host/attachment_table.h"
#include "host/packet_forwarder.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The packets that a host's data path leaves to the agent, and those that the agent originates.
class SlowPath {
 public:
  // The references must outlive the object.
  SlowPath(HostTables& tables, FlowStore& flows, PacketForwarder& forwarder, VmPacketSink& vm_sink)
      : tables_(tables), flows_(flows), forwarder_(forwarder), vm_sink_(vm_sink) {}

  // Takes the packet of a kVmPacket event of `vm`. A packet over the tunnel MTU is fragmented, or
  // answered with an ICMP error if it forbids that. Calls `report` with any further event.
  void ForwardVmPacket(Time now, const AttachedVm& vm, const AgentEvent& event, Bytes packet,
                       absl::FunctionRef<void(const AgentEvent&)> report);

  // These two send a segment without payload on the flow `id` of `vm`.
  void SendSegmentFromVm(Time now, const AttachedVm& vm, const FlowEntry& entry,
                         const TcpSegment& segment);
  void SendSegmentToVm(const AttachedVm& vm, const FlowId& id, const TcpSegment& segment);

  // Completes the answer to the query of `event`. Adds its direct copy to `batch`.
  void AnswerQuery(Time now, const AttachedVm& vm, const AgentEvent& event,
                   const OutageHistory& outages, tunnel::DatagramBatch& batch);

  // The slice to which `vm` sends the flow of `id`, whose entry has `redirect`.
  SliceId SelectSlice(const AttachedVm& vm, const FlowId& id, SliceId redirect) const;

 private:
  // The first fragment of a packet decides for its others. They must meet on one slice, also if the
  // map changes between them.
  struct FragmentedPacket {
    std::tuple<VmId, Ipv4Address, packet::Protocol, uint16_t> key;  // The last is the IP ID.
    SliceId slice = tunnel::kAnySlice;
    FlowVerdict verdict;
  };

  void ForwardSegment(Time now, Duration age, const AttachedVm& vm, Bytes bytes,
                      absl::FunctionRef<void(const AgentEvent&)> report);
  void RejectPacket(VmId vm, const packet::PacketView& packet);
  VmEntry& GetEntry(const AttachedVm& vm) const { return *tables_.GetEntry<VmEntry>(vm.slot); }
  bool AdmitPacket(Time now, const AttachedVm& vm, uint32_t segment_count);

  HostTables& tables_;
  FlowStore& flows_;
  PacketForwarder& forwarder_;
  VmPacketSink& vm_sink_;
  std::array<FragmentedPacket, 1021> recent_packets_{};  // By a hash of the key.
};

}  // namespace shardnat::host
