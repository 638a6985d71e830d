#include "sim/frames.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sim/packet_tag.h"
#include "tunnel/lookup_message.h"
#include "wire/datagram.h"

namespace shardnat::sim {
namespace {

using tunnel::MessageType;

constexpr size_t kMaxDumpedByteCount = 40;

FrameType ClassifyLinkFrame(wire::FrameType type) {
  switch (type) {
    case wire::FrameType::kMapRequest:
      return FrameType::kMapRequest;
    case wire::FrameType::kMapChunk:
      return FrameType::kMapChunk;
    case wire::FrameType::kReplication:
      return FrameType::kReplication;
    case wire::FrameType::kStoreRelay:
      return FrameType::kStoreRelay;
    case wire::FrameType::kActivity:
      return FrameType::kActivity;
    case wire::FrameType::kState:
      return FrameType::kState;
    case wire::FrameType::kTenantRecords:
      return FrameType::kTenantRecords;
    default:
      return FrameType::kOther;
  }
}

Frame ParseSliceMessage(Bytes datagram) {
  const auto header = tunnel::ReadHeader<tunnel::SliceMessageHeader>(datagram).value();
  const Bytes body = datagram.subspan(sizeof(header));
  switch (header.message_type) {
    case MessageType::kLookup:
      return {header.hop_count > 0 ? FrameType::kLookup : FrameType::kOutbound,
              tunnel::DecodeLookup(header, body).value().packet};
    case MessageType::kEgressPacket:
      return {FrameType::kOutbound, body.subspan(sizeof(uint64_t))};
    case MessageType::kInboundPacket:
      return {FrameType::kInbound, body};
    case MessageType::kSliceTopic:
      return {FrameType::kSliceMessage, body};
    default:
      return {FrameType::kOther, body};
  }
}

Frame ParseTunnelDatagram(tunnel::Type type, Bytes datagram) {
  using tunnel::Type;
  if (type == Type::kSliceMessage) return ParseSliceMessage(datagram);
  if (type == Type::kInbound) {
    return {FrameType::kInbound, datagram.subspan(sizeof(tunnel::HopHeader))};
  }
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram).value();
  const Bytes body = datagram.subspan(sizeof(header));
  if (type == Type::kOutbound) return {FrameType::kOutbound, body};
  if (type == Type::kDelivery) return {FrameType::kDelivery, body};
  switch (header.stamp.message_type) {
    case MessageType::kMapRequest:
      return {FrameType::kMapRequest, body};
    case MessageType::kMapChunk:
      return {FrameType::kMapChunk, body};
    case MessageType::kRedirect:
      return {FrameType::kRedirect, body};

    default:
      return {FrameType::kOther, body};
  }
}

std::string FormatFrame(const Frame& frame) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"outbound", "lookup", "inbound", "delivery", "redirect", "slice message", "map request",
       "map", "replication", "store relay", "activity", "state", "tenant records", "control"});
  static_assert(kNames.size() == ToNumber(FrameType::kOther) + 1);
  const std::string_view name = kNames[ToNumber(frame.type)];
  if (HasPacket(frame.type)) {
    return fmt::format("{} {}", name, FormatPacket(packet::ParsePacket(frame.body)));
  }
  const Bytes dumped = frame.body.first(std::min(frame.body.size(), kMaxDumpedByteCount));
  return fmt::format("{} {} bytes {:02x}", name, frame.body.size(), fmt::join(dumped, ""));
}

std::string FormatTunnelHeader(Bytes datagram) {
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (!hop) return "";
  std::string text =
      fmt::format("slice {} flags {} age {} us ", ToNumber(hop->slice), hop->flags, hop->age_us);
  if (ContainsFrame(datagram, FrameType::kLookup)) {
    const auto header = LoadUnaligned<tunnel::SliceMessageHeader>(datagram.data());
    const auto lookup = tunnel::DecodeLookup(header, datagram.subspan(sizeof(header))).value();
    text += fmt::format("v{} lookup flags {} route length {} ", lookup.header.map_version,
                        header.lookup_flags, lookup.route_length);
  }
  return text;
}

}  // namespace

std::vector<Frame> ParseFrames(Bytes datagram) {
  if (const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram)) {
    if (hop->type >= tunnel::Type::kProbe) return {};
    return {ParseTunnelDatagram(hop->type, datagram)};
  }
  if (datagram.size() < sizeof(wire::LinkHeader)) return {};
  const auto header = LoadUnaligned<wire::LinkHeader>(datagram.data());
  Bytes remaining = datagram.subspan(sizeof(header), header.frames_size);
  std::vector<Frame> frames;
  while (const auto frame = wire::TakeFrame(remaining)) {
    frames.push_back({ClassifyLinkFrame(frame->type), frame->body});
  }
  return frames;
}

bool ContainsFrame(Bytes datagram, FrameType type) {
  return std::ranges::count(ParseFrames(datagram), type, &Frame::type) > 0;
}

Bytes GetTunneledPacket(Bytes datagram) {
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram);
  if (!hop || hop->type >= tunnel::Type::kProbe) return {};
  const Frame frame = ParseTunnelDatagram(hop->type, datagram);
  return HasPacket(frame.type) ? frame.body : Bytes();
}

std::vector<std::string> FormatDatagram(Bytes datagram) {
  std::vector<std::string> lines;
  for (const Frame& frame : ParseFrames(datagram)) {
    lines.push_back(FormatTunnelHeader(datagram) + FormatFrame(frame));
  }
  return lines;
}

}  // namespace shardnat::sim
