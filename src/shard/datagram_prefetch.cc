#include "shard/datagram_prefetch.h"

#include "packet/flow_key.h"
#include "packet/ip_header.h"
#include "slice/slice.h"
#include "tunnel/close_notice.h"
#include "tunnel/datagram.h"

namespace shardnat::shard {
namespace {

struct LikelyFlow {
  const nat::SessionTable& GetTable() const { return slice->sessions(); }

  const slice::Slice* slice;
  packet::FlowKey key;
  VmId vm;
  std::optional<nat::PortIndex> port;  // That a new flow will probably get.
};

// Calls `visit(const packet::FlowKey&)` for the TCP and UDP flows that a host's packet or close
// notices probably name. `header` starts the untrusted `datagram`. It checks only sizes, so the
// flows are fit only for a prefetch.
template <typename Visitor>
void VisitLikelyFlows(const tunnel::AttachedHeader& header, Bytes datagram, Visitor visit) {
  namespace ipv4 = packet::ipv4;
  const TenantId tenant = header.attachment.tenant;
  const Bytes body = datagram.subspan(sizeof(header));
  if (body.size() < ipv4::kMinHeaderSize + 2 * sizeof(uint16_t)) return;
  if (header.hop.type == tunnel::Type::kOutbound) {
    const uint8_t* ports = &body[ipv4::kMinHeaderSize];
    visit(packet::FlowKey{tenant,
                          ipv4::GetProtocol(body),
                          {ipv4::GetSourceAddress(body), Load16(ports)},
                          {ipv4::GetDestinationAddress(body), Load16(ports + sizeof(uint16_t))}});
  } else if (header.hop.type == tunnel::Type::kHostMessage &&
             header.stamp.message_type == tunnel::MessageType::kCloseNotices) {
    const Ipv4Address inside_address{Load32(body.data())};
    for (Bytes rest = body.subspan(sizeof(inside_address));
         rest.size() >= sizeof(tunnel::CloseNotice);
         rest = rest.subspan(sizeof(tunnel::CloseNotice))) {
      const auto notice = LoadUnaligned<tunnel::CloseNotice>(rest.data());
      visit(packet::FlowKey{tenant,
                            static_cast<packet::Protocol>(notice.protocol),
                            {inside_address, notice.inside_port},
                            {notice.remote_address, notice.remote_port}});
    }
  }
}

}  // namespace

// Each loop is one stage. A stage that searches a hash map has a loop of its own, which is short
// enough for the CPU to run many iterations ahead of a miss.
void PrefetchDatagrams(std::span<const Bytes> datagrams, const VmDirectory& vms,
                       absl::FunctionRef<const slice::Slice*(SliceId)> find_slice) {
  nat::PrefetchBatch<VmId> senders;
  nat::PrefetchBatch<LikelyFlow> new_flows;
  nat::PrefetchBatch<LikelyFlow> closed_flows;
  for (const Bytes datagram : datagrams) PrefetchRange(datagram.data(), 2 * nat::kCacheLineSize);
  PrefetchEach(datagrams, [&](Bytes datagram) {
    const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram);
    const slice::Slice* slice = header ? find_slice(header->hop.slice) : nullptr;
    if (slice == nullptr) return;
    const VmId vm = senders.emplace_back(header->attachment.vm);
    VisitLikelyFlows(*header, datagram, [&](const packet::FlowKey& flow) {
      slice->sessions().PrefetchFlow(flow);
      if (header->hop.type != tunnel::Type::kOutbound) {
        return closed_flows.push_back({slice, flow, vm});
      }
      slice->PrefetchHome(flow);
      slice->sessions().pool().PrefetchShare(flow.tenant);
      new_flows.push_back({slice, flow, vm, slice->sessions().PrefetchPortChoice(flow, vm)});
    });
  });
  for (const LikelyFlow& flow : new_flows) flow.GetTable().pool().vms().PrefetchIndex(flow.vm);
  vms.PrefetchVms(senders);
  PrefetchEach(closed_flows,
               [](const LikelyFlow& flow) { flow.GetTable().PrefetchFlowSession(flow.key); });
  PrefetchEach(new_flows, [](const LikelyFlow& flow) {
    flow.GetTable().PrefetchVm(flow.vm);
    if (flow.port) flow.GetTable().ports().PrefetchOlderRelease(*flow.port);
  });
  for (const LikelyFlow& flow : new_flows) flow.slice->PrefetchTenant(flow.key.tenant);
  for (const LikelyFlow& flow : new_flows) flow.GetTable().ports().PrefetchTenant(flow.key.tenant);
}

}  // namespace shardnat::shard
