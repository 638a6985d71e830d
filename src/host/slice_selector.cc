#include "host/slice_selector.h"

#include "packet/responses.h"
#include "tunnel/format.h"

namespace shardnat::host {

SliceId SliceSelector::SelectSlice(TenantId tenant, const packet::PacketView& packet,
                                   SliceId redirect) {
  // The flow's home may be down while the slice that holds its session delivers replies.
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityAnswer)) {
    return packet::GetQueryingSlice(packet);
  }
  const packet::FlowKey flow = packet.GetOutboundFlow(tenant);
  if (packet.kind == packet::PacketKind::kFragment) return SelectFragmentSlice(flow, packet);
  if (redirect != tunnel::kAnySlice) return redirect;
  return GetHomeSlice(tenant, flow.inside.address, flow.remote.address);
}

SliceId SliceSelector::SelectFragmentSlice(const packet::FlowKey& flow,
                                           const packet::PacketView& fragment) {
  const std::tuple key(flow.tenant, flow.inside.address, flow.remote.address, fragment.GetIpId());
  const size_t hash = ToNumber(flow.tenant) + flow.inside.address.value +
                      flow.remote.address.value + fragment.GetIpId();
  FragmentedPacket& recent = recent_packets_[hash % recent_packets_.size()];
  const SliceId home = GetHomeSlice(flow.tenant, flow.inside.address, flow.remote.address);
  if (fragment.GetFragmentOffset() == 0) recent = {key, home};
  if (recent.key != key) return home;
  const SliceId slice = recent.slice;
  if (!fragment.HasMoreFragments()) recent = {};
  return slice;
}

SliceId SliceSelector::GetHomeSlice(TenantId tenant, Ipv4Address inside, Ipv4Address remote) const {
  const placement::MapPointer& map = maps_.map();
  if (map == nullptr) return tunnel::kAnySlice;
  return map->GetHome(map->GetBucket(tenant, inside, remote));
}

}  // namespace shardnat::host
