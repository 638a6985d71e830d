#include "fastpath/testing/test_worker.h"

#include "fastpath/shard_writer.h"
#include "tunnel/keys.h"
#include "wire/peer.h"

namespace shardnat::fastpath {

const tunnel::ClusterKey& GetTestKey() {
  static const tunnel::ClusterKey key = tunnel::DeriveClusterKey({1});
  return key;
}

Ipv4Prefix TestFlow::GetPrefix(SliceId slice) {
  return {{Ipv4Address::FromOctets(198, 18, 0, 0).value + 16U * ToNumber(slice)}, 28};
}

TestFlow::TestFlow(uint32_t number, packet::Protocol protocol, SliceId slice, uint32_t vm_count) {
  const uint32_t vm = number % vm_count + ToNumber(slice) * vm_count;
  attachment = {.vm = VmId{vm + 1},
                .tenant = TenantId{vm % 7 + 1},
                .move_counter = 1,
                .host_address = {Ipv4Address::FromOctets(10, 64, 0, 1).value + vm % 2000},
                .host_port = 7000,
                .key_id = GetTestKey().id};
  binding = {{.tenant = attachment.tenant,
              .inside_address = {Ipv4Address::FromOctets(10, 0, 0, 2).value + vm / 7},
              .remote_address = {Ipv4Address::FromOctets(203, 0, 113, 0).value + number % 251},
              .public_address = {GetPrefix(slice).base.value + number % 16},
              .inside_port = static_cast<uint16_t>(1000 + number / 251),
              .remote_port = static_cast<uint16_t>(protocol == packet::Protocol::kIcmp ? 0 : 443),
              .public_port = static_cast<uint16_t>(1024 + number / 16),
              .protocol = protocol},
             slice};
}

packet::PacketBuffer TestFlow::BuildOutboundPacket(packet::PacketSpec spec) const {
  spec.protocol = binding.protocol;
  spec.source = binding.GetInsideEndpoint();
  spec.destination = binding.GetRemoteEndpoint();
  return packet::BuildPacket(spec);
}

packet::PacketBuffer TestFlow::BuildInboundPacket(packet::PacketSpec spec) const {
  spec.protocol = binding.protocol;
  spec.source = binding.GetRemoteEndpoint();
  spec.destination = binding.GetPublicEndpoint();
  spec.icmp_type = packet::icmp::kEchoReply;
  return packet::BuildPacket(spec);
}

tunnel::Buffer TestFlow::EncapsulateOutbound(Bytes packet, CoarseTime send_time,
                                             tunnel::FlowTag flow_tag) const {
  tunnel::AttachedHeader header{
      .hop = {.slice = binding.slice}, .attachment = attachment, .stamp = {.send_time = send_time}};
  header.SetMarks({.flow_tag = flow_tag});
  tunnel::Buffer datagram;
  tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, GetLocation().key, packet,
                                 datagram);
  return datagram;
}

tunnel::Buffer TestFlow::EncapsulateCopy(Bytes packet, uint32_t age_us, bool is_first_data) const {
  tunnel::AttachedHeader header{
      .hop = {.flags = tunnel::HopHeader::kCopyFlag, .slice = binding.slice, .age_us = age_us},
      .attachment = attachment};
  header.SetMarks({.is_first_data = is_first_data});
  tunnel::Buffer datagram;
  tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, GetLocation().key, packet,
                                 datagram);
  return datagram;
}

tunnel::Buffer TestFlow::EncapsulateInbound(Bytes packet) const {
  tunnel::Buffer datagram;
  tunnel::AppendInboundDatagram(
      {.slice = binding.slice, .path = tunnel::GetRouterPath(kTestRouter)}, packet, datagram);
  return datagram;
}

VmLocation TestFlow::GetLocation() const {
  return {
      attachment,
      tunnel::DeriveAttachmentKey(GetTestKey().attachment_key, attachment, binding.inside_address),
      binding.inside_address, /*is_known=*/true};
}

TestWorker::TestWorker(const TableSet& tables, uint32_t worker_index)
    : vms(tables, worker_index, [this](VmId vm) { return locations[vm]; }),
      pool(tables.GetSessionMemory(), tables.GetBlockMemory(worker_index), worker_index, vms),
      slice(tables, static_cast<SliceId>(worker_index),
            TestFlow::GetPrefix(static_cast<SliceId>(worker_index))) {
  SetClusterKeys(tables, {&GetTestKey(), 1});
  tables.shard().routers.SetRouters(
      std::array{wire::RouterAddress{kTestRouter, kTestRouterEndpoint}});
  ReportWorkerProgress(tables, worker_index, kNever, kNever);
  slice.ActivateTable(sessions.table_id(), /*is_complete=*/true);
  slice.SetTableCommitTime(0);
  slice.SetLeaseEnd(kNever);
}

std::optional<nat::SessionId> TestWorker::AddSession(const TestFlow& flow, SessionMode mode) {
  SetLocation(flow.attachment.vm, flow.GetLocation());

  return sessions.AddSession(flow.binding, flow.attachment.vm, mode);
}

void TestWorker::SetLocation(VmId vm, const VmLocation& location) {
  locations[vm] = location;
  vms.RefreshVm(vm);
}

}  // namespace shardnat::fastpath
