#pragma once

#include <map>

#include "fastpath/slice_writer.h"
#include "fastpath/testing/test_sessions.h"
#include "fastpath/vm_writer.h"
#include "packet/testing/packet_builder.h"
#include "tunnel/datagram.h"

namespace shardnat::fastpath {

// The sender of TestFlow::EncapsulateInbound().
inline constexpr RouterId kTestRouter{9};
inline constexpr Endpoint kTestRouterEndpoint{Ipv4Address::FromOctets(10, 64, 200, 1), 50'000};

// The same in every run.
const tunnel::ClusterKey& GetTestKey();

struct TestBinding : nat::SessionHeader {
  SliceId slice{};
};

// A flow whose fields are all derived from its number, which is below 2^20.
struct TestFlow {
  // A slice has 16 addresses.
  static Ipv4Prefix GetPrefix(SliceId slice);

  TestFlow(uint32_t number, packet::Protocol protocol, SliceId slice = {},
           uint32_t vm_count = 1000);

  // These two set the protocol and the endpoints of `spec`.
  packet::PacketBuffer BuildOutboundPacket(packet::PacketSpec spec = {}) const;
  packet::PacketBuffer BuildInboundPacket(packet::PacketSpec spec = {}) const;
  // The datagram that the VM's host sends for `packet`.
  tunnel::Buffer EncapsulateOutbound(Bytes packet, CoarseTime send_time = 0,
                                     tunnel::FlowTag flow_tag = tunnel::kUnknownFlowTag) const;
  // A replayed copy of that datagram.
  tunnel::Buffer EncapsulateCopy(Bytes packet, uint32_t age_us, bool is_first_data = false) const;
  // The datagram that a router sends for `packet`.
  tunnel::Buffer EncapsulateInbound(Bytes packet) const;
  VmLocation GetLocation() const;

  tunnel::AttachmentId attachment;
  TestBinding binding;
};

// The writers of one worker, which owns the slice with the worker's index as its id. The slice's
// table is active and complete, and its lease and the worker's heartbeat never end.
class TestWorker {
 public:
  TestWorker(const TableSet& tables, uint32_t worker_index);

  // Also sets the location of the flow's VM.
  std::optional<nat::SessionId> AddSession(const TestFlow& flow,
                                           SessionMode mode = SessionMode::kTranslate);
  void SetLocation(VmId vm, const VmLocation& location);

  std::map<VmId, VmLocation> locations;
  VmWriter vms;
  nat::SessionPool pool;
  TestSessions sessions{pool};
  SliceWriter slice;
};

}  // namespace shardnat::fastpath
