// Feeds a shard worker's fast path and PacketInput arbitrary datagrams, and changed packets of its
// sessions with valid MACs, while the sessions' modes, VM records and blocked destinations change.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "packet/packet_view.h"
#include "shard/testing/test_data_path.h"

namespace shardnat::fuzz {
namespace {

using fastpath::TestFlow;
using packet::Protocol;
using shard::TestDataPath;
using tunnel::Buffer;
using tunnel::Type;
namespace ipv4 = packet::ipv4;

constexpr int kMaxStepCount = 16;

// Each has its own tenant, VM, host and addresses.
const std::array<TestFlow, 3>& GetFlows() {
  static const std::array<TestFlow, 3> flows = {
      {{0, Protocol::kTcp}, {1, Protocol::kUdp}, {2, Protocol::kIcmp}}};
  return flows;
}

// XORs the input into `packet`, so that a short input stays near a packet of a session.
Buffer TakeChangedPacket(FuzzInput& input, Buffer packet) {
  const Buffer changes = input.TakeBytes();
  packet.resize(std::max(packet.size(), changes.size()));
  for (size_t index = 0; index < changes.size(); ++index) packet[index] ^= changes[index];
  const size_t header_size = ipv4::GetHeaderSize(packet.data());
  if (header_size >= ipv4::kMinHeaderSize && header_size <= packet.size()) {
    packet::StoreIpChecksum(packet.data());
  }
  packet.resize(
      std::max(ipv4::kMinHeaderSize,
               packet.size() - std::min<size_t>(packet.size(), input.TakeNumber<uint8_t>())));
  return packet;
}

Buffer TakeAttachedDatagram(FuzzInput& input, Type type, TestFlow flow, Bytes body) {
  flow.attachment.move_counter ^= input.TakeNumber<uint8_t>();
  tunnel::AttachedHeader header{.hop = {.slice = flow.binding.slice},
                                .attachment = flow.attachment,
                                .stamp = {.send_time = input.TakeNumber<uint32_t>(),
                                          .map_version = input.TakeNumber<MapVersion>(),
                                          .message_type = input.TakeNumber<tunnel::MessageType>(),
                                          .shard = input.TakeNumber<ShardId>(),
                                          .incarnation_low_bits = input.TakeNumber<uint32_t>()}};
  if (type == Type::kOutbound && body.size() < tunnel::kRangeHeadersSize) {
    header.SetMarks(header.GetMarks());  // Such a packet cannot be signed with a range.
  }
  Buffer datagram;
  tunnel::AppendAttachedDatagram(type, header, flow.GetLocation().key, body, datagram);
  return datagram;
}

Buffer TakeDatagram(FuzzInput& input, const TestFlow& flow) {
  const tunnel::ClusterKey& key = fastpath::GetTestKey();
  Buffer datagram;
  switch (input.TakeNumber<uint8_t>() % 6) {
    case 0:
      return input.TakeBytes();
    case 1:
      return flow.EncapsulateInbound(TakeChangedPacket(input, flow.BuildInboundPacket()));
    case 2:
      return TakeAttachedDatagram(input, Type::kOutbound, flow,
                                  TakeChangedPacket(input, flow.BuildOutboundPacket()));
    case 3: {
      Buffer body = input.TakeBytes();
      body.insert(body.begin(), sizeof(Ipv4Address), 0);
      Store32(body.data(), flow.binding.inside_address.value);
      return TakeAttachedDatagram(input, Type::kHostMessage, flow, body);
    }
    case 4: {
      const auto type = input.TakeNumber<tunnel::MessageType>();
      const auto lookup_bits = input.TakeNumber<uint8_t>();
      tunnel::AppendSliceMessage({.message_type = type, .route_length_and_marks = lookup_bits}, key,
                                 input.TakeBytes(), datagram);
      return datagram;
    }
    default:
      const auto path = input.TakeNumber<tunnel::PathIndex>();
      tunnel::AppendProbe(path, input.TakeNumber<tunnel::Round>(), key.id, key.probe_key, datagram);
      return datagram;
  }
}

// Whatever the fast path has translated must be a valid packet of `flow` or of another session.
void CheckTranslations(const TestDataPath& worker, const TestFlow& flow) {
  for (const Buffer& bytes : worker.uplink_packets) {
    const packet::PacketView packet = packet::ParsePacket(bytes);
    SHARDNAT_CHECK(packet.IsValid() && packet.flow_protocol == flow.binding.protocol &&
                   packet.flow_source == flow.binding.GetPublicEndpoint() &&
                   packet.flow_destination == flow.binding.GetRemoteEndpoint());
    for (const Ipv4Prefix prefix : worker.config.blocked_destinations) {
      SHARDNAT_CHECK(!prefix.Contains(packet.GetDestinationAddress()));
    }
  }
  for (const auto& [destination, datagram] : worker.sent_datagrams) {
    const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram);
    if (!header || header->hop.type != Type::kDelivery) continue;
    const packet::PacketView packet = packet::ParsePacket(Bytes(datagram).subspan(sizeof(*header)));
    SHARDNAT_CHECK(packet.IsValid() && destination == header->attachment.GetHostEndpoint());
    SHARDNAT_CHECK(std::ranges::any_of(GetFlows(), [&](const TestFlow& receiver) {
      return header->attachment.vm == receiver.attachment.vm &&
             header->attachment.tenant == receiver.attachment.tenant &&
             packet.flow_source == receiver.binding.GetRemoteEndpoint() &&
             packet.flow_destination == receiver.binding.GetInsideEndpoint();
    }));
  }
}

void RunStep(FuzzInput& input, TestDataPath& worker) {
  const auto index = input.TakeNumber<uint8_t>() % GetFlows().size();
  TestFlow flow = GetFlows()[index];
  switch (input.TakeNumber<uint8_t>() % 16) {
    case 1:
      return worker.RunFor(input.TakeNumber<uint16_t>() * 20ms);
    case 2:
      return worker.sessions.SetMode(
          index + 1, static_cast<fastpath::SessionMode>(input.TakeNumber<uint8_t>() % 2));
    case 3:
      flow.attachment.move_counter = input.TakeNumber<uint8_t>();
      return worker.WriteVmRecord(flow, /*is_detached=*/input.TakeNumber<uint8_t>() % 2 == 1);
    case 4:
      worker.config.blocked_destinations = {{flow.binding.remote_address}};
      worker.path.Reload();
      return worker.RunFor(0s);
    default:
      Buffer datagram = TakeDatagram(input, flow);
      if (datagram.empty()) return;  // ShardWorker gives it to the links.
      // The HopHeader is not authenticated.
      for (size_t offset = 0; offset < std::min(datagram.size(), sizeof(tunnel::HopHeader));
           ++offset) {
        datagram[offset] ^= input.TakeNumber<uint8_t>();
      }
      worker.ReceiveDatagram({datagram.begin(), datagram.end()});
      CheckTranslations(worker, flow);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input({data, size});
  TestDataPath worker;
  for (const TestFlow& flow : GetFlows()) {
    worker.WriteVmRecord(flow);
    worker.AddSession(flow);
  }
  for (int step = 0; step < kMaxStepCount && !input.IsEmpty(); ++step) RunStep(input, worker);
  return 0;
}

}  // namespace shardnat::fuzz
