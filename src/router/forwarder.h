#pragma once

#include <vector>

#include "base/packet_sink.h"
#include "router/destination_filter.h"
#include "router/destination_queues.h"
#include "router/payload_store.h"
#include "router/route_table.h"
#include "router/share_estimator.h"
#include "router/uplink_table.h"
#include "router/vm_directory.h"
#include "wire/router_links.h"

namespace shardnat::router {

// What a router worker's control plane maintains for its data plane.
struct ForwardingTables {
  RouteTable routes;
  DestinationFilter destination_filter;
  wire::RouterLinks peer_routers;
  wire::LinkGroup peers_with_uplink{};
  UplinkTable uplinks{};
  VmDirectory directory{};
  bool is_full_mesh = false;  // See wire::IsFullMesh().
  bool is_shutting_down = false;
};

// The data plane of a router worker. A frame goes to its next hop if there is one, otherwise to a
// peer router, and otherwise waits briefly. Every method may modify the frame's header.
class Forwarder {
 public:
  // The pointer, which may be null, and the references must outlive the forwarder.
  Forwarder(const RouterConfig& config, wire::RouterWorkerId self, Random& random,
            const ForwardingTables& tables, PacketSink* uplink_device, Counters<RouterDrop>& drops);

  // Adds a wire::IsForwarded() frame to the batch, whose table lookups overlap. `host` is the link
  // on which a kOutbound frame has arrived from a host, and null for a trusted sender. Both must
  // stay valid until ForwardBatch().
  void AddToBatch(Time now, const wire::Frame& frame, const wire::Link* host) {
    batch_[batch_size_++] = {frame, host};
    if (batch_size_ == batch_.size()) ForwardBatch(now);
  }
  void ForwardBatch(Time now);
  // Takes `bytes` from the uplink device: all of the valid `packet`, or one of its fragments.
  void ForwardFromUplink(Time now, const packet::PacketView& packet, Bytes bytes);
  // Takes a trusted wire::IsForwarded() frame.
  void ForwardFrame(Time now, const wire::Frame& frame);

  // Makes the next RunTimers() retry the held frames.
  void HandleTableChange() { retry_time_ = Time::min(); }
  void RetryHeldFrames(Time now);
  // Returns the time of the next call.
  Time RunTimers(Time now);

  const Counters<RouterCounter>& GetCounters() const { return counters_; }

 private:
  static constexpr size_t kMaxBatchSize = 32;

  struct BatchEntry {
    wire::Frame frame;
    const wire::Link* host = nullptr;
  };

  void PrefetchVms(std::span<const BatchEntry> batch) const;
  void ForwardFromHost(Time now, const wire::Link& host, const wire::Frame& frame);

  // Each Try method returns false if the frame has to wait, and true if it was sent or dropped.
  bool TryForward(Time now, const wire::Frame& frame);
  bool TryForwardToSlice(Time now, SliceId slice, const wire::Frame& frame);
  bool TryForwardOutbound(Time now, const wire::Frame& frame);
  bool TryForwardInbound(Time now, const wire::Frame& frame);
  bool TryForwardEgress(Time now, const wire::Frame& frame);
  bool TryForwardDelivery(Time now, const wire::Frame& frame);
  bool TryForwardTranslatedStub(Time now, const wire::Frame& frame);
  bool TryForwardToVm(VmId vm, wire::RouterWorkerId ingress, const wire::Frame& frame);
  bool TryPassToPeer(wire::Link* peer, const wire::Frame& frame, int max_pass_count = 1);
  bool DropFrame(RouterDrop reason);

  // Whether the result of a frame for `route` can be expected back on the link that carries it.
  bool ExpectsDirectReturn(const Route& route) const {
    return route.next_hop == route.owner && !route.owner->IsDegraded() && !tables_.is_shutting_down;
  }
  void SendToShard(Time now, const Route& route, const wire::Frame& frame);
  // Returns false if the caller has to send the whole packet.
  template <typename Header>
  bool TrySendStub(Time now, wire::Link& shard, const Header& header,
                   const packet::PacketView& packet);

  bool IsCongested(const wire::Link& shard) const {
    return shard.IsPeerOverloaded() && shard.GetUnacknowledgedByteCount() > congestion_byte_count_;
  }
  bool ShouldShed(const wire::Link& congested_shard, const wire::Frame& frame);
  void HoldFrame(Time now, const wire::Frame& frame);

  const wire::RouterWorkerId self_;
  const size_t congestion_byte_count_;
  const ForwardingTables& tables_;
  PacketSink* const uplink_device_;
  Counters<RouterDrop>& drops_;
  Counters<RouterCounter> counters_;
  std::array<BatchEntry, kMaxBatchSize> batch_;
  size_t batch_size_ = 0;
  DestinationQueues held_frames_;
  PayloadStore payloads_;
  Time retry_time_ = kNever;
  std::vector<uint8_t> inbound_body_;
  ShareEstimator share_estimator_;
};

}  // namespace shardnat::router
