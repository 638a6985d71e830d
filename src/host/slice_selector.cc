#include "host/slice_selector.h"

#include "packet/responses.h"
#include "tunnel/format.h"

namespace shardnat::host {

SliceId SliceSelector::SelectSlice(TenantId tenant, const packet::PacketView& packet) {
  // The flow's home may be down while the slice that holds its session delivers replies.
  if (packet::IsIcmpError(packet, packet::IcmpError::kReachabilityAnswer)) {
    return packet::GetQueryingSlice(packet);
  }
  const packet::FlowKey flow = packet.GetOutboundFlow(tenant);
  if (packet.kind == packet::PacketKind::kFragment) return SelectFragmentSlice(flow, packet);
  if (cache_.GetSize() != 0) {
    if (packet.IsInitialSyn()) {
      cache_.Erase(flow);
    } else if (const std::optional<SliceId> slice = cache_.FindSlice(flow)) {
      return *slice;
    }
  }
  return GetHomeSlice(flow);
}

SliceId SliceSelector::SelectFragmentSlice(const packet::FlowKey& flow,
                                           const packet::PacketView& fragment) {
  const std::tuple key(flow.tenant, flow.inside.address, flow.remote.address, fragment.GetIpId());
  const size_t hash = ToNumber(flow.tenant) + flow.inside.address.value +
                      flow.remote.address.value + fragment.GetIpId();
  FragmentedPacket& recent = recent_packets_[hash % recent_packets_.size()];
  const SliceId home = GetHomeSlice(flow);
  if (fragment.GetFragmentOffset() == 0) recent = {key, home};
  if (recent.key != key) return home;
  const SliceId slice = recent.slice;
  if (!fragment.HasMoreFragments()) recent = {};
  return slice;
}

void SliceSelector::HandleRedirect(const wire::Attachment& attachment,
                                   const tunnel::Redirect& redirect) {
  const packet::FlowKey flow{attachment.tenant,
                             static_cast<packet::Protocol>(redirect.protocol),
                             {attachment.inside_address, redirect.inside_port},
                             {redirect.remote_address, redirect.remote_port}};
  if (redirect.slice == GetHomeSlice(flow)) {
    cache_.Erase(flow);
  } else {
    cache_.Insert(flow, redirect.slice);
  }
}

void SliceSelector::EvictIdleFlows(Time now) {
  cache_.EvictIdleEntries(now);
  if (checked_map_version_ == maps_.GetVersion()) return;
  checked_map_version_ = maps_.GetVersion();
  cache_.EraseSlices([&](SliceId slice) { return maps_.map()->FindSlice(slice) == nullptr; });
}

SliceId SliceSelector::GetHomeSlice(const packet::FlowKey& flow) const {
  const placement::MapPointer& map = maps_.map();
  if (map == nullptr) return tunnel::kAnySlice;
  return map->GetHome(map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address));
}

}  // namespace shardnat::host
