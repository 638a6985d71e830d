#include "bench/vm_traffic/flood_lane.h"

#include <array>

#include "base/status.h"
#include "io/raw_ip_socket.h"
#include "os/clock.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::bench {
namespace {

using FloodPacket = std::array<uint8_t, 64>;

FloodPacket BuildFloodPacket(const LaneSettings& settings, packet::Protocol protocol,
                             uint64_t sequence) {
  constexpr uint32_t kFirstPort = 1024;
  constexpr uint32_t kPortCount = 60'000;
  const uint64_t flow = sequence % settings.flow_count;
  const uint64_t address_count = settings.server_prefix.GetAddressCount();
  const Ipv4Address server{
      static_cast<uint32_t>(settings.server_prefix.base.value + flow % address_count)};
  FloodPacket bytes{};
  packet::ipv4::WriteHeader(bytes, protocol, settings.vm_address, server);
  uint8_t* transport = &bytes[packet::ipv4::kMinHeaderSize];
  constexpr size_t kTransportSize = bytes.size() - packet::ipv4::kMinHeaderSize;
  Store16(transport + packet::kSourcePortOffset, kFirstPort + flow / address_count % kPortCount);
  Store16(transport + packet::kDestinationPortOffset, kFirstPort + settings.index);
  if (protocol == packet::Protocol::kTcp) {
    Store32(transport + packet::tcp::kSequenceOffset, sequence);
    // The zeros after the fixed header end the options.
    transport[packet::tcp::kHeaderSizeOffset] = kTransportSize / sizeof(uint32_t) << 4;
    transport[packet::tcp::kFlagsOffset] = packet::tcp::kSyn;
  } else {
    Store16(transport + packet::udp::kLengthOffset, kTransportSize);
  }
  packet::StoreTransportChecksum(bytes);
  return bytes;
}

}  // namespace

absl::StatusOr<LaneResult> RunFloodLane(const LaneSettings& settings, packet::Protocol protocol) {
  ASSIGN_OR_RETURN(io::RawIpSocket socket,
                   io::RawIpSocket::Open(/*buffer_bytes=*/4 << 20, /*max_packet_age=*/1s));
  LaneResult result;
  const Time start_time = os::ReadClock();
  for (Time now = start_time; now < start_time + settings.duration; now = os::ReadClock()) {
    const uint64_t end_count =
        std::min(settings.GetDueCount(now - start_time), result.sent_count + kLaneBatchSize);
    for (; result.sent_count < end_count; ++result.sent_count) {
      socket.WritePacket(BuildFloodPacket(settings, protocol, result.sent_count));
    }
    socket.FlushPackets();
  }
  CounterMap drops;
  socket.AddDropCounters(drops);
  for (const auto& [name, count] : drops) result.sent_count -= count;
  return result;
}

}  // namespace shardnat::bench
