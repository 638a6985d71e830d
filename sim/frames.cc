#include "sim/frames.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/packet_tag.h"
#include "wire/datagram.h"

namespace shardnat::sim {
namespace {

constexpr size_t kMaxDumpedByteCount = 40;

std::string FormatBytes(Bytes bytes) {
  const Bytes dumped = bytes.first(std::min(bytes.size(), kMaxDumpedByteCount));
  return fmt::format("{} bytes {:02x}", bytes.size(), fmt::join(dumped, ""));
}

template <typename Header>
std::string FormatPacketFrame(std::string_view name, const wire::Frame& frame) {
  const auto header = frame.GetHeader<Header>();
  std::string text = fmt::format("{} slice {}", name, ToNumber(header.slice));
  if constexpr (requires { header.epoch; }) text += fmt::format(" epoch {}", header.epoch);
  if constexpr (requires { header.map_version; }) text += fmt::format(" v{}", header.map_version);
  if constexpr (requires { header.route_length; }) {
    text += fmt::format(" flags {} route length {}", header.flags, header.route_length);
  }
  return text + " " + FormatPacket(packet::ParsePacketOrStub(frame.GetPayload<Header>()));
}

}  // namespace

std::vector<wire::Frame> ParseFrames(MutableBytes datagram) {
  if (datagram.size() < sizeof(wire::BundleHeader)) return {};
  const auto header = LoadUnaligned<wire::BundleHeader>(datagram.data());
  if (header.type != wire::DatagramType::kBundle) return {};
  MutableBytes remaining = datagram.subspan(sizeof(header), header.frames_size);
  std::vector<wire::Frame> frames;
  while (const auto frame = wire::TakeFrame(remaining)) frames.push_back(*frame);
  return frames;
}

bool ContainsFrame(MutableBytes datagram, wire::FrameType type) {
  const std::vector<wire::Frame> frames = ParseFrames(datagram);
  return std::any_of(frames.begin(), frames.end(),
                     [&](const wire::Frame& frame) { return frame.type == type; });
}

std::string FormatFrame(const wire::Frame& frame) {
  switch (frame.type) {
    case wire::FrameType::kOutbound:
      return FormatPacketFrame<wire::OutboundHeader>("outbound", frame);
    case wire::FrameType::kLookup:
      return FormatPacketFrame<wire::LookupHeader>("lookup", frame);
    case wire::FrameType::kInbound:
      return FormatPacketFrame<wire::InboundHeader>("inbound", frame);
    case wire::FrameType::kEgress:
      return FormatPacketFrame<wire::EgressHeader>("egress", frame);
    case wire::FrameType::kDelivery:
      return FormatPacketFrame<wire::DeliveryHeader>("delivery", frame);
    case wire::FrameType::kRedirect:
      return fmt::format("redirect to slice {}",
                         ToNumber(frame.GetHeader<wire::RedirectHeader>().slice));
    case wire::FrameType::kSliceMessage:
      return "slice message " + FormatBytes(frame.body);
    case wire::FrameType::kReplication:
      return "replication " + FormatBytes(frame.body);
    case wire::FrameType::kMapChunk:
      return "map " + FormatBytes(frame.body);
    default:
      return fmt::format("control type {} {}", ToNumber(frame.type), FormatBytes(frame.body));
  }
}

}  // namespace shardnat::sim
