#include "shard/packet_input.h"

#include "packet/ip_header.h"
#include "tunnel/keys.h"
#include "wire/frame_builder.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::AttachedHeader;
using tunnel::MessageType;
using tunnel::Type;
namespace ipv4 = packet::ipv4;

bool IsTruncated(Bytes packet) {
  return packet.size() < ipv4::kMinHeaderSize || packet.size() < ipv4::GetTotalSize(packet);
}

}  // namespace

std::optional<wire::Frame> PacketInput::DecodeDatagram(Time now, Time arrival_time,
                                                       Bytes datagram) {
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (!hop) return Drop(ShardDrop::kMalformedDatagram);
  const wire::TransitHistory history{arrival_time - std::chrono::microseconds(hop->age_us),
                                     (hop->flags & tunnel::HopHeader::kCopyFlag) != 0};
  if (history.IsExpired(now, config_.link.max_packet_age)) return Drop(ShardDrop::kStalePacket);
  if (hop->type == Type::kOutbound) return DecodeOutbound(arrival_time, datagram, history);
  if (hop->type == Type::kSliceMessage) return DecodeSliceMessage(datagram, history);
  if (hop->type == Type::kHostMessage) {
    AnswerHostMessage(now, datagram);
    return std::nullopt;
  }
  if (hop->type == Type::kDelivery || hop->type == Type::kShardMessage) {
    RelayToHost(now - arrival_time, datagram);
    return std::nullopt;
  }
  if (hop->type != Type::kInbound) return Drop(ShardDrop::kMalformedDatagram);
  return DecodeInbound({.slice = hop->slice, .history = history}, datagram.subspan(sizeof(*hop)));
}

std::optional<wire::Frame> PacketInput::DecodePlainPacket(Time arrival_time, SliceId slice,
                                                          Bytes packet) {
  return DecodeInbound({.slice = slice, .history = {arrival_time}}, packet);
}

std::optional<wire::Frame> PacketInput::DecodeInbound(const wire::InboundHeader& header,
                                                      Bytes packet) {
  if (IsTruncated(packet)) return Drop(ShardDrop::kMalformedDatagram);
  return wire::BuildFrame(header, packet, AllocateBody());
}

std::optional<wire::Frame> PacketInput::DecodeOutbound(Time arrival_time, Bytes datagram,
                                                       const wire::TransitHistory& history) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  const Bytes packet = datagram.subspan(std::min(datagram.size(), sizeof(AttachedHeader)));
  if (!header || IsTruncated(packet)) return Drop(ShardDrop::kMalformedDatagram);
  const auto sender = Authenticate(*header, ipv4::GetSourceAddress(packet), packet);
  if (!sender) return std::nullopt;
  if (!vms_.Observe(*sender)) return Drop(ShardDrop::kSupersededAttachment);
  if (vms_.RecordAndGetMinAge(arrival_time, header->attachment, header->stamp.send_time) >
      config_.link.max_packet_age) {
    return Drop(ShardDrop::kStalePacket);
  }
  if (filter_.IsBlocked(ipv4::GetDestinationAddress(packet))) {
    return Drop(ShardDrop::kBlockedDestination);
  }
  const wire::Frame frame = wire::BuildFrame(
      wire::OutboundHeader{
          .vm = header->attachment.vm,
          .tenant = header->attachment.tenant,
          .map_version = std::max<MapVersion>(1, header->stamp.map_version),
          .slice = header->hop.slice,
          .send_tick = static_cast<uint8_t>(header->stamp.send_time),
          .is_repeated_syn = header->stamp.message_type == MessageType::kRepeatedSyn,
          .history = history},
      packet, AllocateBody());
  if (history.is_replayed) wire::MarkAsCopy(frame);
  return frame;
}

std::optional<wire::Frame> PacketInput::DecodeSliceMessage(Bytes datagram,
                                                           const wire::TransitHistory& history) {
  const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram);
  if (!header) return Drop(ShardDrop::kMalformedDatagram);
  const Bytes message = datagram.subspan(sizeof(*header));
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(vms_.keys(), header->key_id);
  if (key == nullptr || !tunnel::IsAuthentic(*header, *key, message)) {
    return Drop(ShardDrop::kUnauthenticDatagram);
  }
  if (header->message_type == MessageType::kAttachment) {
    const auto notice = wire::DecodeRecord<AttachmentMessage>(message);
    if (!notice) return Drop(ShardDrop::kMalformedDatagram);
    const fastpath::VmLocation vm = vms_.MakeLocation(notice->attachment, notice->inside_address);
    if (vm.is_known) vms_.Observe(vm);
    return std::nullopt;
  }

  const bool is_lookup = header->message_type == MessageType::kLookup;
  if (message.size() < (is_lookup ? wire::LookupHeader::kWireSize + ipv4::kMinHeaderSize
                                  : wire::SliceMessageHeader::kWireSize)) {
    return Drop(ShardDrop::kMalformedDatagram);
  }
  std::vector<uint8_t>& body = AllocateBody();
  body.assign(message.begin(), message.end());
  const wire::Frame frame{
      .type = is_lookup ? wire::FrameType::kLookup : wire::FrameType::kSliceMessage,
      .body = body,
      .history = history};
  if (is_lookup &&
      frame.GetHeader<wire::LookupHeader>().route_length > wire::LookupHeader::kMaxRouteLength) {
    return Drop(ShardDrop::kMalformedDatagram);
  }
  // The relaying shard may block less.
  if (is_lookup &&
      filter_.IsBlocked(ipv4::GetDestinationAddress(frame.GetPayload<wire::LookupHeader>()))) {
    return Drop(ShardDrop::kBlockedDestination);
  }
  if (history.is_replayed) wire::MarkAsCopy(frame);
  return frame;
}

void PacketInput::AnswerHostMessage(Time now, Bytes datagram) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  const Bytes body = datagram.subspan(std::min(datagram.size(), sizeof(AttachedHeader)));
  if (!header || body.size() < sizeof(Ipv4Address))
    return drops_.Add(ShardDrop::kMalformedDatagram);
  const auto sender = Authenticate(*header, {Load32(body.data())}, body);
  if (!sender) return;
  if (header->stamp.message_type == MessageType::kPathEcho) {
    return hosts_.HandleEcho(now, *header, body);
  }
  const bool is_current = vms_.Observe(*sender);
  if (is_current) vms_.RecordAndGetMinAge(now, header->attachment, header->stamp.send_time);
  if (header->stamp.message_type == MessageType::kMapRequest) {
    maps_.AnswerRequest(body.subspan(sizeof(Ipv4Address)), [&](Bytes chunk) {
      hosts_.SendToHost(now, *sender, MessageType::kMapChunk, chunk);
    });
  } else {
    hosts_.SendToHost(now, *sender, is_current ? MessageType::kAccepted : MessageType::kSuperseded,
                      {});
  }
}

void PacketInput::RelayToHost(Duration wait_time, Bytes datagram) {
  constexpr size_t kOverhead = sizeof(AttachedHeader) + sizeof(Ipv4Address);  // See HostOutput.
  auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  if (!header || datagram.size() < kOverhead) return drops_.Add(ShardDrop::kMalformedDatagram);
  const Bytes body = datagram.subspan(sizeof(AttachedHeader), datagram.size() - kOverhead);
  if (!Authenticate(*header, LoadUnaligned<Ipv4Address>(body.data() + body.size()), body)) return;
  header->hop.age_us += std::chrono::ceil<std::chrono::microseconds>(wait_time).count();
  hosts_.RelayToHost(*header, body);
}

std::optional<fastpath::VmLocation> PacketInput::Authenticate(const AttachedHeader& header,
                                                              Ipv4Address inside_address,
                                                              Bytes body) {
  const fastpath::VmLocation sender = vms_.MakeLocation(header.attachment, inside_address);
  if (sender.is_known && tunnel::IsAuthentic(header, sender.key, body)) return sender;
  return Drop(ShardDrop::kUnauthenticDatagram);
}

std::vector<uint8_t>& PacketInput::AllocateBody() {
  if (used_body_count_ == bodies_.size()) bodies_.emplace_back();
  return bodies_[used_body_count_++];
}

std::nullopt_t PacketInput::Drop(ShardDrop reason) {
  drops_.Add(reason);
  return std::nullopt;
}

}  // namespace shardnat::shard
