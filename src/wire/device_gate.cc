#include "wire/device_gate.h"

#include <array>

#include "packet/responses.h"

namespace shardnat::wire {

std::string_view GetName(DeviceDrop drop) {
  constexpr std::array kNames = {
      "stale_device_packet",
      "malformed_packet",
      "unsupported_packet",
      "packet_too_big",
  };
  static_assert(kNames.size() == ToNumber(DeviceDrop::kCount));
  return kNames.at(ToNumber(drop));
}

void DeviceGate::RejectPacket(Time now, const packet::PacketView& packet,
                              absl::FunctionRef<void(Bytes)> respond) {
  if (packet.kind == packet::PacketKind::kMalformed)
    return drops_.Add(DeviceDrop::kMalformedPacket);
  if (!packet.IsValid()) return drops_.Add(DeviceDrop::kUnsupportedPacket);
  drops_.Add(DeviceDrop::kPacketTooBig);
  if (error_rate_ == ErrorRate::kLimited && !icmp_limiter_.TryTakeToken(now)) return;
  packet::ResponseBuffer buffer;
  const Bytes error = packet::BuildIcmpError(packet, packet::IcmpError::kFragmentationNeeded,
                                             packet.GetDestinationAddress(), buffer, tunnel_mtu_);
  if (!error.empty()) respond(error);
}

}  // namespace shardnat::wire
