#include "host/host_agent.h"

#include "base/status.h"
#include "host/router_selection.h"
#include "wire/published_state.h"
#include "wire/segment_frames.h"

namespace shardnat::host {
namespace {

MapVersion GetOfferedMapVersion(const wire::Link& router) {
  if (!router.IsUp()) return 0;
  return wire::DecodeStateHeader<wire::RouterState>(router.GetPeerState()).map_version;
}

// `vms` is ordered by VM id.
void ApplyVerdicts(const wire::Link& router, std::vector<VmStatus>& vms) {
  for (const wire::AttachmentVerdict& verdict :
       wire::DecodeStateList<wire::RouterState, wire::AttachmentVerdict>(router.GetPeerState())) {
    const auto vm = std::ranges::lower_bound(
        vms, verdict.vm, {}, [](const VmStatus& status) { return status.attachment.vm; });
    if (vm != vms.end() && vm->attachment.signature == verdict.signature &&
        vm->state != AttachmentState::kAccepted) {
      vm->state =
          verdict.is_accepted != 0 ? AttachmentState::kAccepted : AttachmentState::kRejected;
    }
  }
}

}  // namespace

HostAgent::HostAgent(const HostConfig& config, Random random, DatagramSender& sender,
                     EventSink& events, VmPacketSink& vm_sink)
    : id_(config.id),
      random_(std::move(random)),
      vm_sink_(vm_sink),
      links_({.self = wire::MakePeerId(id_), .keys = config.host_keys, .settings = config.link},
             random_.Fork(), sender, events, *this),
      routers_(links_),
      maps_(config.map_delay),
      slices_(maps_, config.flow_cache_capacity),
      device_gate_(links_, config.link, wire::DeviceGate::ErrorRate::kUnlimited) {
  HostAgent::SetRouters(config.routers);
}

absl::Status HostAgent::AttachVm(const wire::Attachment& attachment) {
  RETURN_IF_ERROR(CheckAttachment(
      id_, attachment, attachments_.size() + (attachments_.contains(attachment.vm) ? 0 : 1)));
  attachments_[attachment.vm] = attachment;
  probe_responder_.HandleAttachment(attachment.vm);
  has_unpublished_state_ = true;
  return absl::OkStatus();
}

absl::Status HostAgent::DetachVm(VmId vm) {
  if (attachments_.erase(vm) == 0) return MakeNotAttachedError(id_, vm);
  has_unpublished_state_ = true;
  return absl::OkStatus();
}

void HostAgent::SetRouters(std::span<const wire::RouterAddress> routers) {
  routers_.SetWorkers(SelectRouterWorkers(id_, routers, links_.GetSettings()));
  for (wire::Link* link : routers_.GetLinks()) {
    link->SetSignal(wire::LinkSignal::kSingleHomed, routers.size() == 1);
  }
}

void HostAgent::Receive(Time now, std::span<const Datagram> datagrams) {
  links_.Receive(now, datagrams);
}

void HostAgent::ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets) {
  const auto attachment = attachments_.find(vm);
  if (attachment == attachments_.end()) return drops_.Add(HostDrop::kNotAttached, packets.size());
  // All flows of a VM use one router, because slices send replies through the one it last used.
  wire::Link* router = routers_.SelectLink(ToNumber(vm));
  if (router == nullptr) return drops_.Add(HostDrop::kNoRouter, packets.size());
  PublishStateIfChanged();  // A new VM's attachment must precede its first packet.
  device_gate_.AdmitPackets(
      now, packets,
      [&](const packet::PacketView& packet, Bytes bytes) {
        SendPacket(now, attachment->second, packet, bytes, *router);
      },
      [&](Bytes error) { vm_sink_.WritePacket(vm, error); });
}

bool HostAgent::TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet) {
  const auto attachment = attachments_.find(vm);
  wire::Link* router = routers_.SelectLink(ToNumber(vm));
  if (attachment == attachments_.end() || router == nullptr ||
      packet.view.GetSourceAddress() != attachment->second.inside_address ||
      !device_gate_.AdmitsSegments(now, packet)) {
    return false;
  }
  probe_responder_.TrackVmPacket(now, vm, packet.view);
  if (!policer_.AdmitPackets(now, *router, vm, packet.CountSegments())) {
    drops_.Add(HostDrop::kVmRateLimited, packet.CountSegments());
    return true;
  }
  PublishStateIfChanged();
  wire::SendSegments(*router, MakeHeader(now, attachment->second, packet.view), packet);
  counters_.Add(HostCounter::kPacketsToRouters, packet.CountSegments());
  return true;
}

Time HostAgent::Poll(Time now, InputState input_state) {
  links_.RunTimers(now, input_state);
  slices_.EvictIdleFlows(now);
  PublishStateIfChanged();
  const Time map_deadline = PullMap(now);
  return std::min(links_.Flush(now), map_deadline);
}

HostStatus HostAgent::GetStatus() const {
  HostStatus status{.map_version = maps_.GetVersion(),
                    .cached_flow_count = slices_.GetCachedFlowCount(),
                    .links = links_.GetStatus()};
  for (const auto& [vm, attachment] : attachments_) status.vms.push_back({attachment});
  for (const wire::Link* router : routers_.GetLinks()) {
    if (router->IsUp()) ApplyVerdicts(*router, status.vms);
  }
  status.is_ready =
      status.map_version != 0 && routers_.HasReadyRouter() &&
      std::ranges::count(status.vms, AttachmentState::kPending, &VmStatus::state) == 0;
  counters_.AddTo(status.counters);
  drops_.AddTo(status.drops);
  device_gate_.AddDropsTo(status.drops);
  return status;
}

void HostAgent::OnFrame(Time now, wire::Link& /*link*/, const wire::Frame& frame) {
  if (frame.type == wire::FrameType::kDelivery) {
    DeliverPacket(now, frame);
  } else if (frame.type == wire::FrameType::kRedirect) {
    HandleRedirect(frame.GetHeader<wire::RedirectHeader>());
  } else if (frame.type == wire::FrameType::kMapChunk) {
    has_unpublished_state_ |= maps_.HandleChunk(frame.body);
  }
}

void HostAgent::OnLinkChange(Time now, wire::Link& link) {
  routers_.HandleLinkChange(link);
  policer_.HandleLinkChange(link);
  maps_.HandleOffer(now, GetOfferedMapVersion(link), random_);
}

void HostAgent::SendPacket(Time now, const wire::Attachment& attachment,
                           const packet::PacketView& packet, Bytes bytes, wire::Link& router) {
  if (packet.GetSourceAddress() != attachment.inside_address) {
    return drops_.Add(HostDrop::kSpoofedSource);
  }
  probe_responder_.TrackVmPacket(now, attachment.vm, packet);
  if (!policer_.AdmitPackets(now, router, attachment.vm, /*packet_count=*/1)) {
    return drops_.Add(HostDrop::kVmRateLimited);
  }
  router.SendFrame(MakeHeader(now, attachment, packet), bytes);
  counters_.Add(HostCounter::kPacketsToRouters);
}

wire::OutboundHeader HostAgent::MakeHeader(Time now, const wire::Attachment& attachment,
                                           const packet::PacketView& packet) {
  // 256 ticks must outlast the time for which a slice remembers a refused packet.
  constexpr Duration kSendTick = 64ms;
  return {.vm = attachment.vm,
          .tenant = attachment.tenant,
          .map_version = std::max<MapVersion>(1, maps_.GetVersion()),
          .slice = slices_.SelectSlice(attachment.tenant, packet),
          .send_tick = static_cast<uint8_t>(now.time_since_epoch() / kSendTick),
          .is_repeated_syn =
              packet.IsInitialSyn() && syn_history_.RecordSyn(now, attachment.vm, packet)};
}

void HostAgent::DeliverPacket(Time now, const wire::Frame& frame) {
  const auto header = frame.GetHeader<wire::DeliveryHeader>();
  const Bytes packet = frame.GetPayload<wire::DeliveryHeader>();
  const auto attachment = attachments_.find(header.vm);
  if (attachment == attachments_.end()) return drops_.Add(HostDrop::kNotAttached);
  const Ipv4Address destination = packet::ipv4::GetDestinationAddress(packet);
  if (header.tenant != attachment->second.tenant ||
      destination != attachment->second.inside_address) {
    return drops_.Add(HostDrop::kWrongRecipient);
  }
  packet::ResponseBuffer buffer;
  const Bytes answer = probe_responder_.AnswerDelivery(now, header.vm, packet, buffer);
  if (!answer.empty()) {
    // The VM's own router may have no path to the slice, although replies arrive.
    for (wire::Link* router : routers_.GetLinks()) {
      if (!router->IsUp()) continue;
      SendPacket(now, attachment->second, packet::ParsePacket(answer), answer, *router);
    }
    return;
  }
  counters_.Add(HostCounter::kPacketsToVms);
  vm_sink_.WritePacket(header.vm, packet);
}

void HostAgent::HandleRedirect(const wire::RedirectHeader& redirect) {
  const auto attachment = attachments_.find(redirect.vm);
  if (attachment == attachments_.end()) return;
  counters_.Add(HostCounter::kRedirects);
  slices_.HandleRedirect(attachment->second, redirect);
}

void HostAgent::PublishStateIfChanged() {
  if (!std::exchange(has_unpublished_state_, false)) return;
  std::vector<wire::Attachment> records;
  for (const auto& [vm, attachment] : attachments_) records.push_back(attachment);
  const wire::NodeState state{maps_.GetVersion()};
  routers_.PublishState(wire::EncodeState(state, records));
}

Time HostAgent::PullMap(Time now) {
  if (const std::optional<std::string> request = maps_.TakeRequest(now)) {
    std::vector<wire::Link*> servers;
    for (wire::Link* router : routers_.GetLinks()) {
      if (GetOfferedMapVersion(*router) > maps_.GetVersion()) {
        servers.push_back(router);
      }
    }
    if (!servers.empty()) {
      servers[random_.DrawBelow(servers.size())]->SendMessage(wire::FrameType::kMapRequest,
                                                              AsBytes(*request));
    }
  }
  return maps_.GetDeadline();
}

}  // namespace shardnat::host
