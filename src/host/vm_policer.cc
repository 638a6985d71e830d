#include "host/vm_policer.h"

#include "wire/published_state.h"

namespace shardnat::host {
namespace {

constexpr Duration kMaxBurstDuration = 10ms;

}  // namespace

void VmPolicer::HandleLinkChange(const wire::Link& router) {
  const wire::PeerId peer = router.GetPeer();
  absl::erase_if(limiters_, [peer](const auto& entry) { return entry.first.second == peer; });
  // The limits also apply while the link is down, because it may still be used.
  for (const wire::AttachmentVerdict& verdict :
       wire::DecodeStateList<wire::RouterState, wire::AttachmentVerdict>(router.GetPeerState())) {
    if (verdict.max_packet_rate != 0)
      limiters_.try_emplace({verdict.vm, peer}, verdict.max_packet_rate);
  }
}

bool VmPolicer::TakeTokens(Time now, const wire::Link& router, VmId vm, uint32_t packet_count) {
  const auto entry = limiters_.find({vm, router.GetPeer()});
  if (entry == limiters_.end()) return true;
  if (entry->second.GetRefillDelay(now) >= kMaxBurstDuration) return false;
  entry->second.TakeTokens(now, packet_count);
  return true;
}

}  // namespace shardnat::host
