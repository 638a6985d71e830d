#pragma once

#include "absl/container/btree_map.h"
#include "base/rate_limiter.h"
#include "wire/link.h"

namespace shardnat::host {

// Enforces the packet rates to which overloaded router workers limit this host's VMs.
class VmPolicer {
 public:
  // Must be called whenever the link to a router worker changes.
  void HandleLinkChange(const wire::Link& router);

  // Returns whether `vm` may send `packet_count` packets through `router`, and if so charges them.
  bool AdmitPackets(Time now, const wire::Link& router, VmId vm, uint32_t packet_count) {
    return limiters_.empty() || TakeTokens(now, router, vm, packet_count);
  }

 private:
  bool TakeTokens(Time now, const wire::Link& router, VmId vm, uint32_t packet_count);

  absl::btree_map<std::pair<VmId, wire::PeerId>, RateLimiter> limiters_;
};

}  // namespace shardnat::host
