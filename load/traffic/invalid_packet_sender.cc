#include "load/traffic/invalid_packet_sender.h"

#include "load/traffic/flow_table.h"

namespace shardnat::load {
namespace {

constexpr uint16_t kRemotePort = 443;
constexpr uint16_t kPayloadSize = 32;

enum class Defect : uint8_t {
  kTruncatedIpHeader,
  kTruncatedTcpHeader,
  kTotalLengthTooLarge,
  kIpHeaderLengthTooSmall,
  kTcpHeaderLengthTooLarge,
  kCount,
};

PacketFields DrawSegment(RandomStream& random) {
  return {.sequence = static_cast<uint32_t>(random.DrawBits()),
          .acknowledgment = static_cast<uint32_t>(random.DrawBits()),
          .tcp_flags = kTcpAck,
          .tag = {.is_invalid = true}};
}

// `packet` is a TCP segment without payload. Its header checksum stays valid.
Bytes AddDefect(Defect defect, MutableBytes packet) {
  switch (defect) {
    case Defect::kTruncatedTcpHeader:
      packet = packet.first(kIpHeaderSize + kTcpHeaderSize / 2);
      Store16(&packet[2], packet.size());
      break;
    case Defect::kTotalLengthTooLarge:
      Store16(&packet[2], kMaxPacketBytes);
      break;
    case Defect::kIpHeaderLengthTooSmall:
      packet[0] = 0x43;
      break;
    case Defect::kTcpHeaderLengthTooLarge:
      packet[kIpHeaderSize + 12] = 0xf0;
      break;
    default:
      return packet.first(kIpHeaderSize / 2);
  }
  UpdateIpChecksum(packet);
  return packet;
}

}  // namespace

InvalidPacketSender::InvalidPacketSender(const GeneratorConfig& config, PacketOutput& output)
    : config_(config), output_(output) {
  const double share = static_cast<double>(config.hosts.size()) / config.population.hosts.size();
  for (const WorkloadEvent& event : config.workload.events) {
    const Interval interval = config.workload.GetInterval(event);
    const RandomStream streams =
        RandomStream(config.seed).DeriveStream("events").DeriveStream(event.file_index);
    for (size_t kind = 0; kind < kInvalidPacketKindCount; ++kind) {
      const double rate = event.invalid_packets_per_s[kind] * share;
      if (rate == 0) continue;
      sources_.push_back({static_cast<InvalidPacketKind>(kind), ToSeconds(interval.begin),
                          ToSeconds(interval.end), 1 / rate,
                          streams.DeriveStream(kind).DeriveStream(config.id)});
    }
  }
}

Micros InvalidPacketSender::SendDuePackets(Micros now) {
  Micros next_time = kNoTime;
  for (Source& source : sources_) {
    const double end_time_s = std::min(ToSeconds(now), source.end_time_s);
    for (; source.next_time_s < end_time_s; source.next_time_s += source.interval_s) {
      if (source.kind == InvalidPacketKind::kUnsolicited) {
        SendUnsolicitedPacket(source.random);
      } else {
        SendVmPacket(source.kind, source.random);
      }
    }
    if (source.next_time_s < source.end_time_s) {
      next_time = std::min(next_time, FromSeconds(source.next_time_s));
    }
  }
  return next_time;
}

void InvalidPacketSender::SendUnsolicitedPacket(RandomStream& random) {
  const Ipv4Prefix prefix =
      config_.public_prefixes[random.DrawBelow(config_.public_prefixes.size())];
  PacketFields fields = DrawSegment(random);
  if (random.DrawBernoulli(0.5)) {
    fields.tcp_flags = kTcpSyn;
  } else {
    fields.payload_size = kPayloadSize;
  }
  fields.source = {config_.internet.scanner_address, kRemotePort};
  fields.destination.address.value = prefix.base.value + random.DrawBelow(prefix.GetAddressCount());
  fields.destination.port = kFirstPublicPort + random.DrawBelow(kPortsPerPublicAddress);
  output_.SendFromServer(EncodePacket(fields, buffer_));
}

void InvalidPacketSender::SendVmPacket(InvalidPacketKind kind, RandomStream& random) {
  const Host& host =
      config_.population.hosts[config_.hosts[random.DrawBelow(config_.hosts.size())]];
  const uint32_t vm = host.vms[random.DrawBelow(host.vms.size())];
  PacketFields fields = DrawSegment(random);
  fields.source.address = config_.population.vms[vm].address;
  fields.source.port = FlowTable::kFirstInsidePort + random.DrawBelow(FlowTable::kInsidePortCount);
  fields.destination = {config_.internet.sink_address, kRemotePort};
  if (kind == InvalidPacketKind::kUnknownFlow) {
    output_.SendFromVm(vm, EncodePacket(fields, buffer_));
    return;
  }
  // A SYN, so that a gateway that overlooks the defect forwards the packet.
  fields.tcp_flags = kTcpSyn;
  const auto defect = static_cast<Defect>(random.DrawBelow(ToNumber(Defect::kCount)));
  output_.SendFromVm(vm, AddDefect(defect, EncodePacket(fields, buffer_)));
}

}  // namespace shardnat::load
