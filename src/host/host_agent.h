#pragma once

#include <map>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "base/node_core.h"
#include "base/random.h"
#include "host/flow_cache.h"
#include "host/host_status.h"
#include "host/syn_history.h"
#include "host/vm_policer.h"
#include "packet/packet_view.h"
#include "placement/map_transfer.h"
#include "wire/attachment.h"
#include "wire/device_gate.h"
#include "wire/link_set.h"
#include "wire/router_links.h"

namespace shardnat::host {

struct HostConfig {
  HostId id{};
  // Every router. The host links to one worker of each of two, chosen by `id`.
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing host_keys;  // See wire::DeriveNodeKeys().
  wire::LinkSettings link;
  // Each map but the first is fetched after a random delay of up to this duration.
  Duration map_delay = 0s;
  // The bound on cached flows. Only flows whose session is not on their home slice are cached.
  size_t flow_cache_capacity = 262'144;
};

absl::Status ValidateHostConfig(const HostConfig& config);

// The output side of the VMs' devices.
class VmPacketSink {
 public:
  virtual ~VmPacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. May call ReceiveFromVm().
  virtual void WritePacket(VmId vm, Bytes packet) = 0;
};

// Carries the packets of one host's VMs to and from the fabric.
class HostAgent final : public NodeCore, private wire::LinkHandler {
 public:
  // `config` must be valid. The references must outlive the agent.
  HostAgent(const HostConfig& config, Random random, DatagramSender& sender, EventSink& events,
            VmPacketSink& vm_sink);

  // Adds a VM, or replaces its attachment. Fails if the attachment names another host or the host
  // is full. Only routers can verify the signature: see VmStatus::state.
  absl::Status AttachVm(const wire::Attachment& attachment);
  absl::Status DetachVm(VmId vm);
  void SetKeys(wire::KeyRing host_keys) { links_.SetKeys(std::move(host_keys)); }
  void SetRouters(std::span<const wire::RouterAddress> routers);
  // Starts no fetch of a newer map before `time`.
  void HoldMapUntil(Time time) { map_hold_end_ = time; }

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with IPv4 packets from the device of `vm`. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  void ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets);
  // An input call. Returns false if the caller has to pass the segments to ReceiveFromVm().
  bool TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet);
  Time Poll(Time now, InputState input_state) override;

  HostStatus GetStatus() const;

 private:
  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;

  void SendPacket(Time now, const wire::Attachment& attachment, const packet::PacketView& packet,
                  Bytes bytes, wire::Link& router);
  wire::OutboundHeader MakeHeader(Time now, const wire::Attachment& attachment,
                                  const packet::PacketView& packet);
  SliceId SelectSlice(const wire::Attachment& attachment, const packet::PacketView& packet);
  SliceId GetHomeSlice(const packet::FlowKey& flow) const;
  void DeliverPacket(const wire::Frame& frame);
  void HandleRedirect(const wire::RedirectHeader& redirect);
  void PublishStateIfChanged();
  // Returns the time of the next call.
  Time PullMap(Time now);

  const HostId id_;
  const Duration map_delay_;
  Random random_;
  VmPacketSink& vm_sink_;
  wire::LinkSet links_;
  wire::RouterLinks routers_;
  absl::btree_map<VmId, wire::Attachment> attachments_;
  bool has_unpublished_state_ = true;
  FlowCache flow_cache_;
  SynHistory syn_history_;
  VmPolicer policer_;
  wire::DeviceGate device_gate_;

  placement::MapClient map_client_{placement::MapDetail::kHomesOnly};
  MapVersion highest_offered_version_ = 0;
  std::map<Time, MapVersion> scheduled_fetches_;
  Time map_hold_end_ = Time::min();

  Counters<HostCounter> counters_;
  Counters<HostDrop> drops_;
};

}  // namespace shardnat::host
