#include "shard/packet_output.h"

#include "base/check.h"
#include "packet/ip_header.h"
#include "wire/frame_builder.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::MessageType;

tunnel::HopHeader MakeHopHeader(Time now, SliceId slice, const wire::TransitHistory& history) {
  const Duration age = now - std::min(now, history.first_arrival_time);
  return {
      .flags = history.is_replayed ? tunnel::HopHeader::kCopyFlag : uint8_t{0},
      .slice = slice,
      .age_us = static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(age).count())};
}

}  // namespace

bool PacketOutput::DropIfExpired(Time now, const wire::TransitHistory& history) {
  if (!history.IsExpired(now, config_.link.max_packet_age)) return false;
  drops_.Add(ShardDrop::kStalePacket);
  return true;
}

void PacketOutput::SendFrame(Time now, const wire::EgressHeader& header, Bytes packet) {
  if (!DropIfExpired(now, header.history)) uplink_.WritePacket(packet);
}

void PacketOutput::SendFrame(Time now, const wire::DeliveryHeader& header, Bytes packet) {
  if (DropIfExpired(now, header.history)) return;
  const fastpath::VmLocation vm = vms_.Locate(header.vm);
  if (!vm.is_known || vm.attachment.tenant != header.tenant ||
      vm.inside_address != packet::ipv4::GetDestinationAddress(packet)) {
    return drops_.Add(ShardDrop::kUnknownVm);
  }
  hosts_.SendToHost(now, vm, MessageType::kPacket, packet,
                    MakeHopHeader(now, header.slice, header.history));
}

void PacketOutput::SendFrame(Time now, const wire::LookupHeader& header, Bytes packet) {
  if (DropIfExpired(now, header.history)) return;
  if (vms_.IsAheadOfStore(header.vm)) {
    const fastpath::VmLocation vm = vms_.Locate(header.vm);
    SendToSlice({.slice = header.slice}, MessageType::kAttachment,
                wire::EncodeRecord(AttachmentMessage{vm.attachment, vm.inside_address}));
  }
  SendToSlice(MakeHopHeader(now, header.slice, header.history), MessageType::kLookup,
              wire::BuildFrame(header, packet, frame_body_).body);
}

void PacketOutput::SendFrame(Time now, const wire::RedirectHeader& header, Bytes empty) {
  const fastpath::VmLocation vm = vms_.Locate(header.vm);
  if (!vm.is_known) return drops_.Add(ShardDrop::kUnknownVm);
  hosts_.SendToHost(now, vm, MessageType::kRedirect,
                    wire::BuildFrame(header, empty, frame_body_).body);
}

void PacketOutput::SendFrame(Time /*now*/, const wire::SliceMessageHeader& header, Bytes message) {
  SendToSlice({.slice = header.slice}, MessageType::kSliceTopic,
              wire::BuildFrame(header, message, frame_body_).body);
}

void PacketOutput::SendFinishedDatagram(Endpoint destination, Bytes header, Bytes body) {
  batch_.AddDatagram(destination, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    buffer.insert(buffer.end(), header.begin(), header.end());
    buffer.insert(buffer.end(), body.begin(), body.end());
  });
}

void PacketOutput::SendToSlice(const tunnel::HopHeader& hop, MessageType type, Bytes message) {
  const wire::Link* link = announcer_.SelectLink(SliceId{ToNumber(config_.id)}, hop.slice);
  if (link == nullptr) return drops_.Add(ShardDrop::kNoRouter);
  const auto router = std::ranges::find(
      config_.routers, static_cast<RouterId>(link->GetPeer().node), &wire::RouterAddress::id);
  SHARDNAT_CHECK(router != config_.routers.end());
  // During a rotation, only the oldest key is known to be on every shard.
  batch_.AddDatagram(GetWorkerEndpoint(router->endpoint, 0, SocketIndex::kSecondary),
                     SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
                       tunnel::AppendSliceMessage(
                           {.hop = hop, .destination = hop.slice, .message_type = type},
                           vms_.keys().front(), message, buffer);
                     });
}

}  // namespace shardnat::shard
