#include "shard/packet_input.h"

#include "fastpath/copy_rules.h"
#include "packet/ip_header.h"
#include "tunnel/keys.h"
#include "tunnel/lookup_message.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::AttachedHeader;
using tunnel::MessageType;
using tunnel::Type;
using Kind = SliceInput::Kind;
namespace ipv4 = packet::ipv4;

bool IsTruncated(Bytes packet) {
  return packet.size() < ipv4::kMinHeaderSize || packet.size() < ipv4::GetTotalSize(packet);
}

tunnel::TransitHistory GetHistory(const tunnel::HopHeader& hop, Time arrival_time) {
  return {arrival_time - std::chrono::microseconds(hop.age_us), hop.IsCopy(),
          hop.GetKeptCopyCount(), arrival_time};
}

}  // namespace

std::optional<SliceInput> PacketInput::DecodeDatagram(Time now, Time arrival_time, Bytes datagram) {
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (!hop) return Drop(ShardDrop::kMalformedDatagram);
  const tunnel::TransitHistory history = GetHistory(*hop, arrival_time);
  if (history.IsExpired(now, config_.link.max_packet_age)) return Drop(ShardDrop::kStalePacket);
  if (hop->type == Type::kOutbound)
    return DecodeOutbound(datagram, history, /*is_mac_checked=*/false);
  if (hop->type == Type::kSliceMessage) {
    std::optional<SliceInput> input = DecodeSliceMessage(now, arrival_time, datagram, history);
    if (input) input->relay_count = datagram[offsetof(tunnel::SliceMessageHeader, relay_count)];
    return input;
  }
  if (hop->type == Type::kHostMessage) return AnswerHostMessage(now, datagram, history);
  if (hop->type == Type::kDelivery || hop->type == Type::kShardMessage) {
    RelayToHost(now - arrival_time, datagram);
    return std::nullopt;
  }
  if (hop->type != Type::kInbound) return Drop(ShardDrop::kMalformedDatagram);
  return DecodeInbound(hop->slice, history, datagram.subspan(sizeof(*hop)));
}

std::optional<SliceInput> PacketInput::DecodeFirstPacket(Time now, Time arrival_time,
                                                         Bytes datagram) {
  const tunnel::TransitHistory history =
      GetHistory(tunnel::ReadHeader<tunnel::HopHeader>(datagram).value(), arrival_time);
  if (history.IsExpired(now, config_.link.max_packet_age)) return Drop(ShardDrop::kStalePacket);
  return DecodeOutbound(datagram, history, /*is_mac_checked=*/true);
}

std::optional<SliceInput> PacketInput::DecodePlainPacket(Time arrival_time, SliceId slice,
                                                         Bytes packet) {
  return DecodeInbound(slice, {.first_arrival_time = arrival_time, .arrival_time = arrival_time},
                       packet);
}

std::optional<SliceInput> PacketInput::DecodeInbound(SliceId slice, tunnel::TransitHistory history,
                                                     Bytes packet) {
  if (IsTruncated(packet)) return Drop(ShardDrop::kMalformedDatagram);
  // An ICMP error may come from any router on the path, also one with a private address.
  if (packet[ipv4::kProtocolOffset] != ToNumber(packet::Protocol::kIcmp) &&
      filter_.IsBlocked(ipv4::GetSourceAddress(packet))) {
    return Drop(ShardDrop::kBlockedDestination);
  }
  return SliceInput{Kind::kInboundPacket, {.slice = slice, .history = history}, packet};
}

std::optional<SliceInput> PacketInput::DecodeOutbound(Bytes datagram,
                                                      tunnel::TransitHistory history,
                                                      bool is_mac_checked) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  const Bytes packet = datagram.subspan(std::min(datagram.size(), sizeof(AttachedHeader)));
  if (!header || IsTruncated(packet)) return Drop(ShardDrop::kMalformedDatagram);
  const auto sender = Authenticate(*header, ipv4::GetSourceAddress(packet), packet, is_mac_checked);
  if (!sender) return std::nullopt;
  if (!vms_.Observe(*sender)) return Drop(ShardDrop::kSupersededAttachment);
  if (vms_.RecordAndGetMinAge(history.arrival_time, header->attachment, header->stamp.send_time) >
      config_.link.max_packet_age) {
    return Drop(ShardDrop::kStalePacket);
  }
  if (filter_.IsBlocked(ipv4::GetDestinationAddress(packet))) {
    return Drop(ShardDrop::kBlockedDestination);
  }
  tunnel::PacketMarks marks = header->GetMarks();
  marks.is_first_data =
      fastpath::HasFirstData(*header, packet.data(), std::to_address(packet.end()));
  return SliceInput{Kind::kOutboundPacket,
                    {.vm = header->attachment.vm,
                     .tenant = header->attachment.tenant,
                     .map_version = header->GetMapVersion(),
                     .slice = header->hop.slice,
                     .history = history,
                     .marks = marks,
                     .host_send_time = header->stamp.send_time},
                    packet};
}

std::optional<SliceInput> PacketInput::DecodeSliceMessage(Time now, Time arrival_time,
                                                          Bytes datagram,
                                                          tunnel::TransitHistory history) {
  auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram);
  if (!header) return Drop(ShardDrop::kMalformedDatagram);
  const Bytes message = datagram.subspan(sizeof(*header));
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(vms_.keys(), header->key_id);
  if (key == nullptr || !tunnel::IsAuthentic(*header, *key, message)) {
    return Drop(ShardDrop::kUnauthenticDatagram);
  }
  const MessageType type = tunnel::ClearAlternateKeyFlag(header->message_type);
  const bool has_alternate_key = std::exchange(header->message_type, type) != type;
  if (has_alternate_key && key != &vms_.keys().front()) return std::nullopt;
  tunnel::PeerClock& clock =
      shard_clocks_.try_emplace(header->sender, arrival_time, header->send_time).first->second;
  if (clock.RecordAndGetMinAge(arrival_time, header->send_time) > config_.link.max_packet_age) {
    return Drop(ShardDrop::kStalePacket);
  }

  if (header->message_type == MessageType::kAttachment) {
    const auto notice = wire::DecodeRecord<tunnel::AttachmentMessage>(message);
    if (!notice) return Drop(ShardDrop::kMalformedDatagram);
    vms_.AdoptLocation(*notice);
    return std::nullopt;
  }
  if (header->message_type == MessageType::kEgressPacket) {
    const auto send_time_ns = wire::DecodeRecord<uint64_t>(message);
    const Bytes packet = message.subspan(std::min(message.size(), sizeof(uint64_t)));
    if (!send_time_ns || IsTruncated(packet)) return Drop(ShardDrop::kMalformedDatagram);
    // No lease or session is checked here, so only its age shows that its port is not reused yet.
    if (std::chrono::abs(now - Time(Duration(*send_time_ns))) > config_.link.max_packet_age) {
      return Drop(ShardDrop::kStalePacket);
    }
    output_.SendEgress(now, packet, history);
    return std::nullopt;
  }
  if (header->message_type == MessageType::kLookup) return DecodeLookup(*header, history, message);
  if (header->message_type == MessageType::kInboundPacket) {
    return DecodeInbound(header->hop.slice, history, message);
  }
  const auto topic_header = wire::DecodeRecord<tunnel::TopicHeader>(message);
  if (header->message_type != MessageType::kSliceTopic || !topic_header) {
    return Drop(ShardDrop::kMalformedDatagram);
  }
  return SliceInput{Kind::kMessage,
                    {.slice = header->hop.slice, .history = history},
                    message.subspan(sizeof(*topic_header)),
                    *topic_header};
}

std::optional<SliceInput> PacketInput::DecodeLookup(const tunnel::SliceMessageHeader& header,
                                                    tunnel::TransitHistory history, Bytes message) {
  const auto lookup = tunnel::DecodeLookup(header, message);
  if (!lookup || IsTruncated(lookup->packet)) return Drop(ShardDrop::kMalformedDatagram);
  // The relaying shard may block less.
  if (filter_.IsBlocked(ipv4::GetDestinationAddress(lookup->packet))) {
    return Drop(ShardDrop::kBlockedDestination);
  }
  return SliceInput{Kind::kOutboundPacket,
                    {lookup->header.vm, lookup->header.tenant, lookup->header.map_version,
                     header.hop.slice, lookup->route, lookup->route_length, header.lookup_flags,
                     header.hop_count, history, lookup->marks, header.is_split != 0,
                     /*has_credit=*/false, lookup->host_send_time, lookup->group_miss},
                    lookup->packet};
}

std::optional<SliceInput> PacketInput::AnswerHostMessage(Time now, Bytes datagram,
                                                         tunnel::TransitHistory history) {
  const auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  const Bytes body = datagram.subspan(std::min(datagram.size(), sizeof(AttachedHeader)));
  if (!header || body.size() < sizeof(Ipv4Address)) return Drop(ShardDrop::kMalformedDatagram);
  // The host repeats a notice. A replay of many would delay a worker that has just taken over.
  if (history.is_copy && header->stamp.message_type == MessageType::kCloseNotices)
    return std::nullopt;
  const auto sender = Authenticate(*header, {Load32(body.data())}, body);
  if (!sender) return std::nullopt;
  if (header->stamp.message_type == MessageType::kPathEcho) {
    hosts_.HandleEcho(now, *header, body);
    return std::nullopt;
  }
  const bool is_current = vms_.Observe(*sender);
  const Duration min_age =
      is_current ? vms_.RecordAndGetMinAge(now, header->attachment, header->stamp.send_time) : 0s;
  if (min_age > config_.link.max_packet_age) {
    // Unless the message is a captured one, the host's clock was set back, and its packets are
    // dropped.
    const tunnel::CoarseTime send_clock =
        header->stamp.send_time + tunnel::ToCoarseTime(min_age.count());
    hosts_.SendToHost(now, *sender, MessageType::kAccepted, wire::EncodeRecord(send_clock));
  }
  const MessageType type = header->stamp.message_type;
  const Bytes message = body.subspan(sizeof(Ipv4Address));
  if (is_current && (type == MessageType::kAnnouncement || type == MessageType::kCloseNotices)) {
    const bool has_notices = type == MessageType::kCloseNotices;
    if (message.size() > tunnel::kMaxCloseNoticeCount * sizeof(tunnel::CloseNotice)) {
      return Drop(ShardDrop::kMalformedDatagram);
    }
    const tunnel::AttachmentMessage location{sender->attachment, sender->inside_address,
                                             header->stamp.send_time};
    const Bytes prefix = wire::EncodeRecord(location);
    slice_message_.assign(prefix.begin(), prefix.end());
    slice_message_.insert(slice_message_.end(), message.begin(), message.end());
    return SliceInput{Kind::kMessage,
                      {.slice = header->hop.slice, .history = history},
                      slice_message_,
                      {header->hop.slice,
                       has_notices ? tunnel::Topic::kCloseNotices : tunnel::Topic::kAnnouncement}};
  }
  if (type == MessageType::kMapRequest) {
    maps_.AnswerRequest(message, [&](Bytes chunk) {
      hosts_.SendToHost(now, *sender, MessageType::kMapChunk, chunk);
    });
  } else if (is_current) {
    const tunnel::FlowTimeouts timeouts =
        slice::GetFlowTimeouts(config_.slice.nat, tenants_, sender->attachment.tenant);
    hosts_.SendToHost(now, *sender, MessageType::kAccepted, wire::EncodeRecord(timeouts));
  } else {
    hosts_.SendToHost(now, *sender, MessageType::kSuperseded, {});
  }
  return std::nullopt;
}

void PacketInput::RelayToHost(Duration wait_time, Bytes datagram) {
  auto header = tunnel::ReadHeader<AttachedHeader>(datagram);
  if (!header) return drops_.Add(ShardDrop::kMalformedDatagram);
  Bytes body = datagram.subspan(sizeof(AttachedHeader));
  const bool is_packet = header->hop.type == Type::kDelivery;  // See HostOutput.
  if (is_packet ? IsTruncated(body) : body.size() < sizeof(Ipv4Address)) {
    return drops_.Add(ShardDrop::kMalformedDatagram);
  }
  if (!is_packet) body = body.first(body.size() - sizeof(Ipv4Address));
  const Ipv4Address inside_address = is_packet
                                         ? ipv4::GetDestinationAddress(body)
                                         : LoadUnaligned<Ipv4Address>(body.data() + body.size());
  if (!Authenticate(*header, inside_address, body)) return;
  header->hop.age_us += std::chrono::ceil<std::chrono::microseconds>(wait_time).count();
  hosts_.RelayToHost(*header, body);
}

std::optional<fastpath::VmLocation> PacketInput::Authenticate(const AttachedHeader& header,
                                                              Ipv4Address inside_address,
                                                              Bytes body, bool is_mac_checked) {
  const fastpath::VmLocation sender = vms_.MakeLocation(header.attachment, inside_address);
  if (sender.is_known && (is_mac_checked || tunnel::IsAuthentic(header, sender.key, body)))
    return sender;
  return Drop(ShardDrop::kUnauthenticDatagram);
}

std::nullopt_t PacketInput::Drop(ShardDrop reason) {
  drops_.Add(reason);
  return std::nullopt;
}

}  // namespace shardnat::shard
