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
  // All fragments of a datagram must meet on one slice, and only the first has ports.
  if (cache_.GetSize() != 0 && packet.kind != packet::PacketKind::kFragment) {
    if (packet.IsInitialSyn()) {
      cache_.Erase(flow);
    } else if (const std::optional<SliceId> slice = cache_.FindSlice(flow)) {
      return *slice;
    }
  }
  return GetHomeSlice(flow);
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
