#pragma once

#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "base/node_core.h"
#include "base/random.h"
#include "host/agent.h"
#include "host/probe_responder.h"
#include "host/slice_selector.h"
#include "host/syn_history.h"
#include "host/vm_policer.h"
#include "packet/packet_view.h"
#include "wire/attachment.h"
#include "wire/device_gate.h"
#include "wire/link_set.h"
#include "wire/router_links.h"

namespace shardnat::host {

// The agent of the linked data path. Routers verify its attachments.
class HostAgent final : public Agent, private wire::LinkHandler {
 public:
  // `config` must be valid. The references must outlive the agent.
  HostAgent(const HostConfig& config, Random random, DatagramSender& sender, EventSink& events,
            VmPacketSink& vm_sink);

  absl::Status AttachVm(const tunnel::AttachmentToken& token) override {
    return AttachVm(static_cast<const wire::Attachment&>(token));
  }
  absl::Status AttachVm(const wire::Attachment& attachment);
  absl::Status DetachVm(VmId vm) override;
  void SetKeys(wire::KeyRing host_keys) override { links_.SetKeys(std::move(host_keys)); }
  void SetRouters(std::span<const wire::RouterAddress> routers) override;
  // Starts no fetch of a newer map before `time`.
  void HoldMapUntil(Time time) { maps_.HoldUntil(time); }

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  void ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets) override;
  bool TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet) override;
  Time Poll(Time now, InputState input_state) override;

  HostStatus GetStatus() const override;

 private:
  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;

  void SendPacket(Time now, const wire::Attachment& attachment, const packet::PacketView& packet,
                  Bytes bytes, wire::Link& router);
  wire::OutboundHeader MakeHeader(Time now, const wire::Attachment& attachment,
                                  const packet::PacketView& packet);
  void DeliverPacket(Time now, const wire::Frame& frame);
  void HandleRedirect(const wire::RedirectHeader& redirect);
  void PublishStateIfChanged();
  // Returns the time of the next call.
  Time PullMap(Time now);

  const HostId id_;
  Random random_;
  VmPacketSink& vm_sink_;
  wire::LinkSet links_;
  wire::RouterLinks routers_;
  absl::btree_map<VmId, wire::Attachment> attachments_;
  bool has_unpublished_state_ = true;
  MapFollower maps_;
  SliceSelector slices_;
  SynHistory syn_history_;
  ProbeResponder probe_responder_;
  VmPolicer policer_;
  wire::DeviceGate device_gate_;

  Counters<HostCounter> counters_;
  Counters<HostDrop> drops_;
};

}  // namespace shardnat::host
