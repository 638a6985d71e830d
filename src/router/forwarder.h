#pragma once

#include <vector>

#include "base/packet_sink.h"
#include "packet/large_packet.h"
#include "router/destination_queues.h"
#include "router/forwarding_tables.h"
#include "router/payload_store.h"
#include "router/shard_congestion.h"

namespace shardnat::router {

// Sends each frame to its next hop if there is one, otherwise to a peer router, and otherwise holds
// it briefly. Every method may modify the frame's header.
class Forwarder {
 public:
  // The pointer, which may be null, and the references must outlive the forwarder.
  Forwarder(const RouterConfig& config, wire::RouterWorkerId self, Random& random,
            const ForwardingTables& tables, PacketSink* uplink_device, Counters<RouterDrop>& drops);

  // Takes `bytes` from the uplink device: all of the valid `packet`, or one of its fragments.
  void ForwardFromUplink(Time now, const packet::PacketView& packet, Bytes bytes);
  // Returns false if the caller has to pass the segments to ForwardFromUplink().
  bool TryForwardLargeFromUplink(Time now, const packet::LargePacket& packet);
  // Returns false if the caller has to pass the segments to ForwardFrame().
  bool TryForwardLargeOutbound(Time now, const wire::OutboundHeader& header,
                               const packet::LargePacket& packet);
  // Whether a translated large packet leaves whole. Any other next hop needs its segments.
  bool HasLargePacketUplink() const {
    return device_accepts_large_packets_ && tables_.is_uplink_device_usable &&
           !tables_.uplinks.HasLiveRoute();
  }
  // Takes a trusted wire::IsForwarded() frame.
  void ForwardFrame(Time now, const wire::Frame& frame);

  // Makes the next RunTimers() retry the held frames.
  void HandleTableChange() { retry_time_ = Time::min(); }
  void RetryHeldFrames(Time now);
  // Returns the time of the next call.
  Time RunTimers(Time now);

  const Counters<RouterCounter>& GetCounters() const { return counters_; }

 private:
  // Each Try method returns false if the frame has to wait, and true if it was sent or dropped.
  bool TryForward(Time now, const wire::Frame& frame);
  bool TryForwardToSlice(Time now, SliceId slice, const wire::Frame& frame);
  bool TryForwardOutbound(Time now, const wire::Frame& frame);
  bool TryForwardInbound(Time now, const wire::Frame& frame);
  bool TryForwardEgress(Time now, const wire::Frame& frame);
  bool TryForwardDelivery(Time now, const wire::Frame& frame);
  bool TryForwardTranslatedStub(Time now, const wire::Frame& frame, Bytes stub);
  bool TryForwardToVm(VmId vm, wire::RouterWorkerId ingress, const wire::Frame& frame);
  bool TryPassToPeer(wire::Link* peer, const wire::Frame& frame, int max_pass_count = 1);
  // Returns null unless a live peer links to the host of `vm`. `is_local` if this worker does too.
  wire::Link* SelectPeerOfVm(VmId vm, wire::RouterWorkerId ingress, bool is_local) const;
  bool DropFrame(RouterDrop reason);

  // Whether the node at the other end of `next_hop` has a better link to another router.
  static bool IsAvoided(const wire::Link& next_hop) { return next_hop.IsAvoidedByPeer(); }
  // A degraded link takes stubs too. Whole packets would keep a congested link congested.
  bool AcceptsStubs(const Route& route) const {
    return route.next_hop == route.owner && !tables_.is_shutting_down;
  }
  // Returns null unless `slice` can take a stub at once.
  wire::Link* FindDirectOwner(SliceId slice) const;
  void SendToShard(Time now, const Route& route, const wire::Frame& frame);
  // Returns false if the caller has to send the whole packet. `segment_size` is that of a large
  // packet.
  template <typename Header>
  bool TrySendStub(Time now, wire::Link& shard, const Header& header,
                   const packet::PacketView& packet, uint16_t segment_size = 0);
  // Takes a packet or its stub.
  bool IsLarge(Bytes bytes) const { return packet::ipv4::GetTotalSize(bytes) > tunnel_mtu_; }

  // In forwarder_large_packets.cc.
  template <typename Header>
  bool TrySendLargeStub(Time now, const Header& header, const packet::LargePacket& packet);
  // Takes a translated frame that has passed the fence.
  bool TryForwardLargeFrame(Time now, const wire::Frame& frame, uint16_t segment_size);

  void HoldFrame(Time now, const wire::Frame& frame);

  const wire::RouterWorkerId self_;
  const ForwardingTables& tables_;
  PacketSink* const uplink_device_;
  const bool device_accepts_large_packets_;
  const size_t tunnel_mtu_;
  const Duration max_heartbeat_gap_;  // A running shard sends at least this often.
  Counters<RouterDrop>& drops_;
  Counters<RouterCounter> counters_;
  DestinationQueues held_frames_;
  PayloadStore payloads_;
  PayloadStore large_payloads_;
  Time retry_time_ = kNever;
  // The links to the shards come up at different times. Until then, routes may be missing.
  Time route_completion_time_ = kNever;
  std::vector<uint8_t> frame_body_;
  ShardCongestion congestion_;
};

template <typename Header>
bool Forwarder::TrySendStub(Time now, wire::Link& shard, const Header& header,
                            const packet::PacketView& packet, uint16_t segment_size) {
  PayloadStore& store = segment_size == 0 ? payloads_ : large_payloads_;
  if (!store.IsEligible(packet)) return false;
  const std::optional<PayloadStore::Ticket> ticket =
      store.StorePayload(now, packet.GetPayload(), segment_size);
  counters_.Add(ticket ? RouterCounter::kPayloadsStored : RouterCounter::kPayloadStoreOverflows);
  if (!ticket) return false;
  constexpr size_t kTicketSize = PayloadStore::Ticket::kWireSize;
  const MutableBytes stub =
      shard.SendFrame(header, packet.bytes.first(packet.GetHeadersSize() + kTicketSize));
  std::memcpy(stub.last(kTicketSize).data(), &*ticket, kTicketSize);
  return true;
}

}  // namespace shardnat::router
