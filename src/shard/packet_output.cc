#include "shard/packet_output.h"

#include "base/mix_bits.h"
#include "packet/fragmenter.h"
#include "packet/ip_header.h"
#include "packet/rewrite.h"
#include "tunnel/keys.h"
#include "tunnel/lookup_message.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::MessageType;

tunnel::HopHeader MakeHopHeader(Time now, SliceId slice, tunnel::TransitHistory history) {
  const Duration age = now - std::min(now, history.first_arrival_time);
  return {
      .flags = history.is_copy ? tunnel::HopHeader::kCopyFlag : uint8_t{0},
      .slice = slice,
      .age_us = static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(age).count())};
}

}  // namespace

bool PacketOutput::DropIfExpired(Time now, tunnel::TransitHistory history) {
  if (!history.IsExpired(now, config_.link.max_packet_age)) return false;
  drops_.Add(ShardDrop::kStalePacket);
  return true;
}

void PacketOutput::SendEgress(Time now, Bytes packet, tunnel::TransitHistory history) {
  if (!DropIfExpired(now, history)) uplink_.WritePacket(packet);
}

void PacketOutput::RelayEgress(Time now, const store::ShardRegistration& shard, Time shard_time,
                               SliceId slice, Bytes packet, tunnel::TransitHistory history) {
  if (DropIfExpired(now, history)) return;
  const Endpoint worker = GetWorkerEndpoint(
      shard.endpoint, GetWorkerIndex(slice, shard.worker_count), SocketIndex::kPrimary);
  SendSliceMessage(
      now, worker,
      {.hop = MakeHopHeader(now, slice, history), .message_type = MessageType::kEgressPacket},
      wire::EncodeRecord(fastpath::ToNanoseconds(shard_time)), packet);
}

void PacketOutput::SendDelivery(Time now, const Delivery& delivery, Bytes packet) {
  if (DropIfExpired(now, delivery.history)) return;
  const fastpath::VmLocation vm = vms_.Locate(delivery.vm);
  if (!vm.is_known || vm.attachment.tenant != delivery.tenant ||
      vm.inside_address != packet::ipv4::GetDestinationAddress(packet)) {
    return drops_.Add(ShardDrop::kUnknownVm);
  }
  hosts_.SendToHost(now, vm, MessageType::kPacket, packet,
                    MakeHopHeader(now, delivery.source, delivery.history));
}

void PacketOutput::SendMessageToVm(Time now, VmId id, MessageType type, Bytes message) {
  const fastpath::VmLocation vm = vms_.Locate(id);
  if (!vm.is_known) return drops_.Add(ShardDrop::kUnknownVm);
  hosts_.SendToHost(now, vm, type, message);
}

void PacketOutput::SendAnnouncementAck(Time now, SliceId slice,
                                       const tunnel::AttachmentMessage& location) {
  const fastpath::VmLocation vm = vms_.MakeLocation(location.attachment, location.inside_address);
  if (!vm.is_known) return drops_.Add(ShardDrop::kUnknownVm);
  hosts_.SendToHost(now, vm, MessageType::kAnnouncementAck, wire::EncodeRecord(slice));
}

std::optional<Endpoint> PacketOutput::SelectFabricEndpoint(SliceId slice) const {
  if (config_.slice_addresses) return config_.slice_addresses->GetEndpoint(slice);
  return announcer_.SelectRouter(ToNumber(config_.id) << 16 | ToNumber(slice));
}

void PacketOutput::SendToSlice(Time now, const SliceInput& input, std::optional<Endpoint> worker) {
  const slice::PacketHeader& packet = input.header;
  if (DropIfExpired(now, packet.history)) return;
  const std::optional<Endpoint> next_hop = worker ? worker : SelectFabricEndpoint(packet.slice);
  if (!next_hop) return drops_.Add(ShardDrop::kNoRouter);
  tunnel::SliceMessageHeader header{.hop = MakeHopHeader(now, packet.slice, packet.history),
                                    .relay_count = input.relay_count};
  header.hop.flags += packet.history.kept_copy_count * tunnel::HopHeader::kKeptCopyUnit;

  if (input.kind == SliceInput::Kind::kMessage) {
    header.message_type = MessageType::kSliceTopic;
    return SendSliceMessage(now, *next_hop, header, wire::EncodeRecord(input.topic_header),
                            input.bytes);
  }
  if (input.kind == SliceInput::Kind::kInboundPacket) {
    header.message_type = MessageType::kInboundPacket;
    // Unlike a router, a BGP fabric delivers packets that exceed the tunnel's MTU.
    return SendPacketMessage(now, *next_hop, header, {}, input.bytes, config_.slice.nat.tunnel_mtu);
  }
  SendAttachmentIfNeeded(now, *next_hop, input);
  header.message_type = MessageType::kLookup;
  header.lookup_flags = packet.flags;
  header.hop_count = packet.hop_count;
  const tunnel::Buffer prefix =
      tunnel::EncodeLookupPrefix({{packet.vm, packet.tenant, packet.map_version},
                                  packet.route,
                                  packet.route_length,
                                  packet.marks,
                                  packet.host_send_time,
                                  packet.group_miss},
                                 header);
  // A connection number, a referral or a long route can leave less room than the tunnel's MTU.
  const size_t mtu =
      config_.slice.nat.tunnel_mtu + tunnel::kMaxHeaderSize - sizeof(header) - prefix.size();
  header.is_split =
      packet.is_split || (input.bytes.size() > mtu &&
                          packet::ParsePacket(input.bytes).kind != packet::PacketKind::kFragment);
  SendPacketMessage(now, *next_hop, header, prefix, input.bytes, mtu);
}

void PacketOutput::SendPacketMessage(Time now, Endpoint next_hop,
                                     const tunnel::SliceMessageHeader& header, Bytes prefix,
                                     Bytes packet, size_t mtu) {
  const auto send = [&](Bytes bytes) { SendSliceMessage(now, next_hop, header, prefix, bytes); };
  if (packet.size() <= mtu) return send(packet);
  const packet::PacketView view = packet::ParsePacket(packet);
  if (view.kind == packet::PacketKind::kFragment) {
    return packet::SplitIntoFragments(view.bytes, mtu, send);
  }
  if (!view.IsValid()) return send(packet);
  // A sender's IDs need not be distinct if it does not fragment (RFC 6864).
  std::vector<uint8_t> bytes(view.bytes.begin(), view.bytes.end());
  packet::ReplaceIpId(bytes.data(), ++last_relayed_ip_id_);
  packet::SplitIntoFragments(bytes, mtu, send);
}

void PacketOutput::SendAttachmentIfNeeded(Time now, Endpoint next_hop, const SliceInput& lookup) {
  const slice::PacketHeader& header = lookup.header;
  if (!vms_.IsAheadOfStore(header.vm)) {
    // The receiver may be cut from the store. It has the location if it has a session of the VM.
    if (!packet::ParsePacket(lookup.bytes).CanOpenSession()) return;
    const tunnel::CoarseTime time = tunnel::ToCoarseTime(fastpath::ToNanoseconds(now));
    if (std::exchange(notice_time_, time) != time) recent_notices_.clear();
    if (!recent_notices_.emplace(header.vm, header.slice).second) return;
  }
  const fastpath::VmLocation vm = vms_.Locate(header.vm);
  if (!vm.is_known) return;
  SendSliceMessage(now, next_hop,
                   {.hop = {.slice = header.slice}, .message_type = MessageType::kAttachment}, {},
                   wire::EncodeRecord(tunnel::AttachmentMessage{vm.attachment, vm.inside_address}));
}

void PacketOutput::SendSliceMessage(Time now, Endpoint next_hop, tunnel::SliceMessageHeader header,
                                    Bytes prefix, Bytes body) {
  header.send_time = tunnel::ToCoarseTime(fastpath::ToNanoseconds(now));
  header.sender = MixBits(MixBits(incarnation_) + ToNumber(config_.id)) >> 32;
  message_.assign(prefix.begin(), prefix.end());
  message_.insert(message_.end(), body.begin(), body.end());
  for (const tunnel::ClusterKey& key : vms_.keys()) {
    if (tunnel::FindClusterKey(vms_.keys(), key.id) != &key) continue;  // It is listed twice.
    batch_.AddDatagram(next_hop, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
      tunnel::AppendSliceMessage(header, key, message_, buffer);
    });
    header.message_type =
        static_cast<MessageType>(ToNumber(header.message_type) | tunnel::kAlternateKeyFlag);
  }
}

void PacketOutput::SendFinishedDatagram(Endpoint destination, Bytes header, Bytes body) {
  batch_.AddDatagram(destination, SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
    buffer.insert(buffer.end(), header.begin(), header.end());
    buffer.insert(buffer.end(), body.begin(), body.end());
  });
}

}  // namespace shardnat::shard
