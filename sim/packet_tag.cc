#include "sim/packet_tag.h"

#include <fmt/core.h>

#include <array>

namespace shardnat::sim {
namespace {

// The tag has the layout of an experimental TCP option: kind 253, length, experiment id, value.
constexpr size_t kTagSize = 8;
constexpr uint32_t kTagPrefix = 0xfd08'51a7;

}  // namespace

void AddPacketTag(packet::PacketSpec& spec, PacketId id) {
  std::array<uint8_t, kTagSize> tag{};
  Store32(tag.data(), kTagPrefix);
  Store32(tag.data() + sizeof(kTagPrefix), id);
  if (spec.protocol == packet::Protocol::kTcp) {
    spec.tcp_options.assign(tag.begin(), tag.end());
  } else {
    spec.payload = std::string(AsStringView(tag)) + spec.payload;
  }
}

std::optional<PacketId> FindPacketTag(const packet::PacketView& packet) {
  if (packet.kind <= packet::PacketKind::kFragment) return std::nullopt;
  const Bytes tag = packet.kind == packet::PacketKind::kTcp
                        ? packet.GetTransportBytes().subspan(packet::tcp::kMinHeaderSize)
                        : packet.GetPayload();
  if (tag.size() < kTagSize || Load32(tag.data()) != kTagPrefix) return std::nullopt;
  return Load32(tag.data() + sizeof(kTagPrefix));
}

std::string FormatPacket(const packet::PacketView& packet) {
  if (!packet.IsValid()) return "invalid packet";
  const std::optional<PacketId> id = FindPacketTag(packet);
  const char* untagged_name = packet.kind == packet::PacketKind::kIcmpError ? "ICMP error" : "raw";
  return fmt::format("{} {} {} > {} flags {:#04x}",
                     id ? fmt::format("packet {}", *id) : untagged_name,
                     GetName(packet.flow_protocol), ToString(packet.flow_source),
                     ToString(packet.flow_destination), packet.tcp_flags);
}

}  // namespace shardnat::sim
