#include "sim/frames.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/packet_tag.h"
#include "tunnel/datagram.h"
#include "wire/datagram.h"

namespace shardnat::sim {
namespace {

constexpr size_t kMaxDumpedByteCount = 40;

std::string FormatBytes(Bytes bytes) {
  const Bytes dumped = bytes.first(std::min(bytes.size(), kMaxDumpedByteCount));
  return fmt::format("{} bytes {:02x}", bytes.size(), fmt::join(dumped, ""));
}

std::string FormatSliceMessage(MutableBytes datagram) {
  const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram).value();
  const Bytes body = datagram.subspan(sizeof(header));
  const Bytes packet = GetTunneledPacket(datagram);
  if (packet.empty()) return "slice message " + FormatBytes(body);
  const std::string text = FormatPacket(packet::ParsePacket(packet));
  if (header.message_type != tunnel::MessageType::kLookup) return "relayed inbound " + text;
  return fmt::format("lookup v{} flags {} hop {} route length {} {}",
                     LoadUnaligned<tunnel::LookupHeader>(body.data()).map_version,
                     header.lookup_flags, header.hop_count, header.route_length, text);
}

std::string FormatFrame(const wire::Frame& frame) {
  switch (frame.type) {
    case wire::FrameType::kReplication:
      return "replication " + FormatBytes(frame.body);
    case wire::FrameType::kMapChunk:
      return "map " + FormatBytes(frame.body);
    default:
      return fmt::format("control type {} {}", ToNumber(frame.type), FormatBytes(frame.body));
  }
}

std::string FormatTunnelBody(tunnel::Type type, MutableBytes datagram) {
  using tunnel::Type;
  if (type == Type::kInbound) {
    return "inbound " +
           FormatPacket(packet::ParsePacket(datagram.subspan(sizeof(tunnel::HopHeader))));
  }
  if (type == Type::kSliceMessage) return FormatSliceMessage(datagram);
  const tunnel::Stamp stamp = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram).value().stamp;
  const Bytes body = datagram.subspan(sizeof(tunnel::AttachedHeader));
  if (type == Type::kHostMessage || type == Type::kShardMessage) {
    return fmt::format("message type {} {}", ToNumber(stamp.message_type), FormatBytes(body));
  }
  return fmt::format("{} v{} {}", type == Type::kOutbound ? "outbound" : "delivery",
                     stamp.map_version, FormatPacket(packet::ParsePacket(body)));
}

}  // namespace

std::vector<wire::Frame> ParseFrames(MutableBytes datagram) {
  if (datagram.size() < sizeof(wire::BundleHeader)) return {};
  const auto header = LoadUnaligned<wire::BundleHeader>(datagram.data());
  if (header.version == tunnel::kVersion) return {};
  Bytes remaining = datagram.subspan(sizeof(header), header.frames_size);
  std::vector<wire::Frame> frames;
  while (const auto frame = wire::TakeFrame(remaining)) frames.push_back(*frame);
  return frames;
}

std::optional<wire::FrameType> GetTunnelContent(Bytes datagram) {
  using tunnel::MessageType;
  using tunnel::Type;
  using wire::FrameType;
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (!hop || hop->type >= Type::kProbe) return std::nullopt;
  if (hop->type == Type::kOutbound) return FrameType::kOutbound;
  if (hop->type == Type::kInbound) return FrameType::kInbound;
  if (hop->type == Type::kDelivery) return FrameType::kDelivery;
  if (hop->type == Type::kSliceMessage) {
    const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram).value();
    if (header.message_type == MessageType::kInboundPacket) return FrameType::kInbound;
    if (header.message_type != MessageType::kLookup) return FrameType::kSliceMessage;
    return header.hop_count > 0 ? FrameType::kLookup : FrameType::kOutbound;
  }
  switch (tunnel::ReadHeader<tunnel::AttachedHeader>(datagram).value().stamp.message_type) {
    case MessageType::kMapRequest:
      return FrameType::kMapRequest;
    case MessageType::kMapChunk:
      return FrameType::kMapChunk;
    case MessageType::kRedirect:
      return FrameType::kRedirect;
    default:
      return std::nullopt;
  }
}

Bytes GetTunneledPacket(MutableBytes datagram) {
  using wire::FrameType;
  const std::optional<FrameType> type = GetTunnelContent(datagram);
  const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram);
  if (header && header->hop.type == tunnel::Type::kSliceMessage &&
      type != FrameType::kSliceMessage) {
    return datagram.subspan(sizeof(*header) +
                            (type == FrameType::kInbound ? 0 : sizeof(tunnel::LookupHeader)));
  }
  if (type == FrameType::kInbound) return datagram.subspan(sizeof(tunnel::HopHeader));
  if (type == FrameType::kOutbound || type == FrameType::kDelivery) {
    return datagram.subspan(sizeof(tunnel::AttachedHeader));
  }
  return {};
}

bool ContainsFrame(MutableBytes datagram, wire::FrameType type) {
  if (GetTunnelContent(datagram) == type) return true;
  const std::vector<wire::Frame> frames = ParseFrames(datagram);
  return std::any_of(frames.begin(), frames.end(),
                     [&](const wire::Frame& frame) { return frame.type == type; });
}

std::vector<std::string> FormatDatagram(MutableBytes datagram) {
  std::vector<std::string> lines;
  for (const wire::Frame& frame : ParseFrames(datagram)) lines.push_back(FormatFrame(frame));
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (hop && hop->type < tunnel::Type::kProbe) {
    lines.push_back(fmt::format("slice {} flags {} age {} us {}", ToNumber(hop->slice), hop->flags,
                                hop->age_us, FormatTunnelBody(hop->type, datagram)));
  }
  return lines;
}

}  // namespace shardnat::sim
