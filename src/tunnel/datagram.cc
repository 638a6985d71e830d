#include "tunnel/datagram.h"

#include "base/check.h"

namespace shardnat::tunnel {
namespace {

template <typename Header>
const uint8_t* GetWireForm(const Header& header) {
  return reinterpret_cast<const uint8_t*>(&header);
}

template <typename Header>
void AppendDatagram(const Header& header, Bytes body, Buffer& buffer) {
  buffer.insert(buffer.end(), GetWireForm(header), GetWireForm(header) + sizeof(header));
  buffer.insert(buffer.end(), body.begin(), body.end());
}

bool HasPacket(Type type) { return type == Type::kOutbound || type == Type::kDelivery; }

Mac ComputeMac(const Stamp& stamp, const MacKey& key, Bytes body) {
  if (!HasPacket(stamp.type)) return ComputeMessageMac(key, stamp, body);
  if (!stamp.HasRange())
    return ComputePacketMac(key, stamp, body.data(), body.data() + body.size());
  SHARDNAT_CHECK(body.size() >= kRangeHeadersSize);
  return ComputeRangeMac(key, stamp, body.data());
}

}  // namespace

void AddWaitTimeToAge(const Datagram& datagram) {
  std::optional<HopHeader> hop = ReadHeader<HopHeader>(datagram.bytes);
  if (!hop) return;
  const int64_t wait_us = std::chrono::ceil<std::chrono::microseconds>(datagram.wait_time).count();
  hop->age_us = std::min<int64_t>(hop->age_us + wait_us, UINT32_MAX);
  StoreUnaligned(datagram.bytes.data(), *hop);
}

std::optional<SequenceRange> GetSequenceRange(const packet::PacketView& large_packet) {
  if (large_packet.kind != packet::PacketKind::kTcp || large_packet.HasTcpFlag(packet::tcp::kSyn) ||
      large_packet.ip_header_size != packet::ipv4::kMinHeaderSize ||
      large_packet.GetPayload().empty()) {
    return std::nullopt;
  }
  return SequenceRange{large_packet.GetTcpSequence(),
                       static_cast<uint16_t>(large_packet.GetPayload().size()),
                       large_packet.HasTcpFlag(packet::tcp::kFin)};
}

void AppendAttachedDatagram(Type type, AttachedHeader header, const MacKey& key, Bytes body,
                            Buffer& buffer) {
  header.hop.SetType(type);
  header.stamp.type = type;
  header.mac = ComputeMac(header.stamp, key, body);
  AppendDatagram(header, body, buffer);
}

bool IsAuthentic(const AttachedHeader& header, const MacKey& key, Bytes body) {
  if (header.hop.type != header.stamp.type) return false;
  if (!HasPacket(header.stamp.type))
    return header.mac == ComputeMessageMac(key, header.stamp, body);
  return body.size() >= packet::ipv4::kMinHeaderSize &&
         body.size() >= packet::ipv4::GetTotalSize(body) &&
         IsPacketAuthentic(key, header, body.data(), body.data() + body.size());
}

void AppendInboundDatagram(HopHeader header, Bytes packet, Buffer& buffer) {
  header.SetType(Type::kInbound);
  AppendDatagram(header, packet, buffer);
}

void AppendSliceMessage(SliceMessageHeader header, const ClusterKey& key, Bytes message,
                        Buffer& buffer) {
  header.hop.SetType(Type::kSliceMessage);
  header.key_id = key.id;
  header.mac = ComputeSliceMessageMac(key.slice_message_key, header, message);
  AppendDatagram(header, message, buffer);
}

bool IsAuthentic(const SliceMessageHeader& header, const ClusterKey& key, Bytes message) {
  return header.mac == ComputeSliceMessageMac(key.slice_message_key, header, message);
}

void AppendProbe(PathIndex path, Round round, KeyId key_id, const MacKey& key, Buffer& buffer) {
  Probe probe{.round = round, .path = path, .key_id = key_id};
  probe.hop.SetType(Type::kProbe);
  probe.mac = ComputeProbeMac(key, GetWireForm(probe));
  AppendDatagram(probe, {}, buffer);
}

bool IsAuthentic(const Probe& probe, const MacKey& key) {
  return probe.hop.type == probe.type && probe.mac == ComputeProbeMac(key, GetWireForm(probe));
}

}  // namespace shardnat::tunnel
