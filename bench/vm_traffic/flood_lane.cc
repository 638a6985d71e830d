#include "bench/vm_traffic/flood_lane.h"

#include "base/status.h"
#include "io/raw_ip_socket.h"
#include "os/clock.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::bench {
namespace {

void WriteFloodPacket(const LaneSettings& settings, FloodKind kind, uint64_t sequence,
                      MutableBytes bytes) {
  const packet::Protocol protocol =
      kind == FloodKind::kUdp ? packet::Protocol::kUdp : packet::Protocol::kTcp;
  constexpr uint32_t kFirstPort = 1024;
  constexpr uint32_t kPortCount = 60'000;
  const uint64_t flow = sequence % settings.flow_count;
  const uint64_t address_count = settings.server_prefix.GetAddressCount();
  const Ipv4Address server{
      static_cast<uint32_t>(settings.server_prefix.base.value + flow % address_count)};
  packet::ipv4::WriteHeader(bytes, protocol, settings.vm_address, server);
  Store16(&bytes[packet::ipv4::kFragmentFieldOffset], 0);  // The kernel writes the checksum.
  Store16(&bytes[packet::ipv4::kIdOffset], sequence | 1);  // For 0 it would take a shared counter.
  uint8_t* transport = &bytes[packet::ipv4::kMinHeaderSize];
  const size_t transport_size = bytes.size() - packet::ipv4::kMinHeaderSize;
  Store16(transport + packet::kSourcePortOffset, kFirstPort + flow / address_count % kPortCount);
  Store16(transport + packet::kDestinationPortOffset, kFirstPort + settings.index);
  if (protocol == packet::Protocol::kTcp) {
    Store32(transport + packet::tcp::kSequenceOffset, sequence);
    transport[packet::tcp::kHeaderSizeOffset] = packet::tcp::kMinHeaderSize / sizeof(uint32_t) << 4;
    transport[packet::tcp::kFlagsOffset] =
        kind == FloodKind::kSyn ? packet::tcp::kSyn : packet::tcp::kAck;
  } else {
    Store16(transport + packet::udp::kLengthOffset, transport_size);
  }
  packet::StoreTransportChecksum(bytes);
}

}  // namespace

absl::StatusOr<LaneResult> RunFloodLane(const LaneSettings& settings, FloodKind kind) {
  ASSIGN_OR_RETURN(io::RawIpSocket socket,
                   io::RawIpSocket::Open(/*buffer_bytes=*/4 << 20, /*max_packet_age=*/1s));
  LaneResult result;
  constexpr size_t kTcpHeadersSize = packet::ipv4::kMinHeaderSize + packet::tcp::kMinHeaderSize;
  std::vector<uint8_t> bytes(std::max<size_t>(settings.packet_size, kTcpHeadersSize));
  const Time start_time = os::ReadClock();
  for (Time now = start_time; now < start_time + settings.duration; now = os::ReadClock()) {
    const uint64_t end_count =
        std::min(settings.GetDueCount(now - start_time), result.sent_count + kLaneBatchSize);
    for (; result.sent_count < end_count; ++result.sent_count) {
      WriteFloodPacket(settings, kind, result.sent_count, bytes);
      socket.WritePacket(bytes);
    }
    socket.FlushPackets();
  }
  CounterMap drops;
  socket.AddDropCounters(drops);
  for (const auto& [name, count] : drops) result.sent_count -= count;
  return result;
}

}  // namespace shardnat::bench
