// The XDP program of PacketCapture.

#include "bpf/underlay.h"
#include "bpf/worker_queue_writer.h"
#include "load/driver/capture_table.h"

SHARDNAT_BPF_ARRAY(capture_table, shardnat::load::CaptureTable);
SHARDNAT_BPF_WORKER_QUEUES(queues);

namespace shardnat::load {
namespace {

namespace ipv4 = packet::ipv4;

constexpr uint32_t kNoQueue = UINT32_MAX;

// Returns PacketTag::generator, as packet_codec.cc encodes it. For a packet without a tag, any
// result is harmless.
uint32_t ReadGenerator(const uint8_t* frame, const uint8_t* end) {
  constexpr int64_t kOffsetInUdp = bpf::kUdpOffset + 8 + 2;
  constexpr int64_t kOffsetInTcp = bpf::kUdpOffset + 20 + 2;
  if (frame + kOffsetInTcp + sizeof(uint16_t) > end) return kNoQueue;
  const packet::Protocol protocol{frame[bpf::kIpOffset + ipv4::kProtocolOffset]};
  return Load16(frame + (protocol == packet::Protocol::kUdp ? kOffsetInUdp : kOffsetInTcp));
}

uint32_t SelectQueue(const CaptureTable& table, const uint8_t* frame, const uint8_t* end) {
  if (!bpf::IsIpv4(frame, end)) return kNoQueue;
  const uint32_t address = Load32(frame + bpf::kIpOffset + ipv4::kDestinationOffset);
  if (address - table.first_server_address.value < table.server_address_count) {
    return ReadGenerator(frame, end) - table.first_generator;
  }
  Endpoint source;
  Endpoint destination;
  if (!bpf::ReadUdpEndpoints(frame, end, source, destination) ||
      destination.address != table.host_address) {
    return kNoQueue;
  }
  const uint32_t queue_number = tunnel::GetElement(table.queue_numbers, destination.port);
  return queue_number == 0 ? kNoQueue : queue_number - 1;
}

}  // namespace

SHARDNAT_XDP_PROGRAM shardnat_load(xdp_md* context) {
  const auto* table = bpf::FindValue<CaptureTable>(&capture_table, uint32_t{0});
  if (table == nullptr) return XDP_ABORTED;
  const bpf::Frame frame(context);
  const uint32_t queue_index = SelectQueue(*table, frame.GetBegin(), frame.GetEnd());
  const bpf::RecordHeader header{.arrival_time_ns = bpf::ReadClockNs(),
                                 .type = bpf::RecordType::kPlainPacket};
  return bpf::TryQueueFrame(&queues, queue_index, header, frame, bpf::kIpOffset,
                            bpf::Wakeup::kNever)
             ? XDP_DROP
             : XDP_PASS;
}

}  // namespace shardnat::load
