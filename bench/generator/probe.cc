#include "bench/generator/probe.h"

#include <algorithm>

#include "base/random.h"
#include "packet/checksum.h"
#include "packet/ip_header.h"

namespace shardnat::bench {
namespace {

namespace ipv4 = packet::ipv4;
namespace tcp = packet::tcp;

constexpr size_t kOptionsOffset = 40;
constexpr size_t kTimeOffset = 52;  // In units of 16 ns, with the step in the low three bits.
constexpr size_t kFlowIdOffset = 56;
constexpr uint32_t kStepMask = 7;
constexpr Duration kTimeUnit = 16ns;

// An MSS of 1,360 and window scale 14, or padding, and then the start of the timestamp option.
constexpr std::array<uint8_t, 12> kSynOptions = {2, 4, 0x05, 0x50, 3, 3, 14, 1, 1, 1, 8, 10};
constexpr std::array<uint8_t, 12> kOtherOptions = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 8, 10};

struct Segment {
  uint8_t flags;
  uint32_t sequence;
  uint32_t acknowledgment;
};

Segment GetSegment(const Probe& probe) {
  constexpr uint8_t kFinAck = tcp::kFin | tcp::kAck;
  constexpr std::array<Segment, 6> kSegmentsFromOpen = {{{tcp::kSyn, 0, 0},
                                                         {tcp::kSyn | tcp::kAck, 0, 1},
                                                         {tcp::kAck, 1, 1},
                                                         {kFinAck, 1, 1},
                                                         {kFinAck, 1, 2},
                                                         {tcp::kAck, 2, 2}}};
  if (probe.step == Step::kData) return {tcp::kAck, probe.sequence, probe.acknowledgment};
  return kSegmentsFromOpen[ToNumber(probe.step) - ToNumber(Step::kOpen)];
}

uint32_t EncodeTime(Time time) {
  return static_cast<uint32_t>(time.time_since_epoch() / kTimeUnit) & ~kStepMask;
}

// The payload after kMinProbeSize. It differs between neighboring flows.
const uint8_t* GetPayloadPattern(uint32_t flow_id) {
  constexpr size_t kVariantCount = 256;
  static const auto kPattern = [] {
    std::array<uint8_t, kMaxProbeSize + kVariantCount> pattern{};
    Random(1).FillBytes(pattern);
    return pattern;
  }();
  return &kPattern[flow_id % kVariantCount];
}

void StoreTcpFields(const Probe& probe, uint8_t* ip) {
  uint8_t* const header = ip + ipv4::kMinHeaderSize;
  const Segment segment = GetSegment(probe);
  const size_t header_size =
      probe.step == Step::kData ? tcp::kMinHeaderSize : kMinProbeSize - ipv4::kMinHeaderSize;
  Store32(header + tcp::kSequenceOffset, segment.sequence);
  Store32(header + tcp::kAckOffset, segment.acknowledgment);
  header[tcp::kHeaderSizeOffset] = header_size / 4 << 4;
  header[tcp::kFlagsOffset] = segment.flags;
  Store16(header + tcp::kWindowOffset, UINT16_MAX);
  StoreUnaligned(ip + kOptionsOffset,
                 (segment.flags & tcp::kSyn) != 0 ? kSynOptions : kOtherOptions);
}

// `packet` must hold an IPv4 header without options.
bool HasValidSizeAndChecksums(Bytes packet) {
  const Bytes transport = packet.subspan(ipv4::kMinHeaderSize);
  return ipv4::GetTotalSize(packet) == packet.size() &&
         packet::ComputeChecksum(packet.first(ipv4::kMinHeaderSize)) == 0 &&
         packet::ComputeChecksum(transport,
                                 packet::SumPseudoHeader(packet.data(), transport.size())) == 0;
}

}  // namespace

Bytes BuildProbe(const Probe& probe, ProbeBuffer& buffer) {
  uint8_t* const ip = buffer.data();
  uint8_t* const transport = ip + ipv4::kMinHeaderSize;
  std::fill_n(ip, kMinProbeSize, 0);
  ipv4::WriteHeader({ip, probe.size}, probe.protocol, probe.source.address,
                    probe.destination.address);

  Store16(transport + packet::kSourcePortOffset, probe.source.port);
  Store16(transport + packet::kDestinationPortOffset, probe.destination.port);
  if (probe.protocol == packet::Protocol::kTcp) {
    StoreTcpFields(probe, ip);
  } else {
    Store16(transport + packet::udp::kLengthOffset, probe.size - ipv4::kMinHeaderSize);
  }
  Store32(ip + kTimeOffset, EncodeTime(probe.send_time) | ToNumber(probe.step));
  Store32(ip + kFlowIdOffset, probe.flow_id);
  std::memcpy(ip + kMinProbeSize, GetPayloadPattern(probe.flow_id), probe.size - kMinProbeSize);
  packet::StoreTransportChecksum({ip, probe.size});
  return {ip, probe.size};
}

std::optional<Probe> ParseProbe(Bytes packet, Time now) {
  if (packet.size() < kMinProbeSize || packet.size() > kMaxProbeSize) return std::nullopt;
  const uint8_t* const ip = packet.data();
  const Bytes transport = packet.subspan(ipv4::kMinHeaderSize);
  const uint32_t flow_id = Load32(ip + kFlowIdOffset);
  if (!HasValidSizeAndChecksums(packet) ||
      std::memcmp(ip + kMinProbeSize, GetPayloadPattern(flow_id), packet.size() - kMinProbeSize) !=
          0) {
    return std::nullopt;
  }
  const uint32_t time_and_step = Load32(ip + kTimeOffset);
  const uint32_t age = EncodeTime(now) - (time_and_step & ~kStepMask);
  return Probe{
      .flow_id = flow_id,
      .step = static_cast<Step>(time_and_step & kStepMask),
      .send_time = now - age * kTimeUnit,
      .protocol = ipv4::GetProtocol(packet),
      .source = {ipv4::GetSourceAddress(packet), Load16(&transport[packet::kSourcePortOffset])},
      .destination = {ipv4::GetDestinationAddress(packet),
                      Load16(&transport[packet::kDestinationPortOffset])},
      .sequence = Load32(&transport[tcp::kSequenceOffset]),
      .acknowledgment = Load32(&transport[tcp::kAckOffset]),
      .size = packet.size()};
}

bool IsBareAck(Bytes packet, const Ipv4Prefix& source_prefix) {
  return packet.size() == ipv4::kMinHeaderSize + tcp::kMinHeaderSize &&
         ipv4::GetProtocol(packet) == packet::Protocol::kTcp &&
         packet[ipv4::kMinHeaderSize + tcp::kFlagsOffset] == tcp::kAck &&
         source_prefix.Contains(ipv4::GetSourceAddress(packet)) && HasValidSizeAndChecksums(packet);
}

}  // namespace shardnat::bench
