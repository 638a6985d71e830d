#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "router/router_status.h"
#include "router/vm_directory.h"
#include "router/vm_rate_limits.h"
#include "wire/attachment.h"
#include "wire/published_state.h"

namespace shardnat::router {

// Verifies the attachments that hosts publish, and enters the valid ones in the directory.
class HostRegistry {
 public:
  // The references must outlive the registry.
  HostRegistry(wire::KeyRing cluster_keys, VmDirectory& directory, Counters<RouterDrop>& drops)
      : cluster_keys_(std::move(cluster_keys)), directory_(directory), drops_(drops) {}

  // Must be called whenever the link to a host changes.
  void HandleLinkChange(wire::Link& link);
  // Revokes the attachments that none of `cluster_keys` has signed.
  void SetKeys(const wire::KeyRing& cluster_keys);

  std::vector<wire::AttachmentVerdict> MakeVerdicts(const wire::Link& link,
                                                    const VmRateLimits& limits) const;

 private:
  struct Claim {
    wire::Attachment attachment;
    bool is_valid = false;
  };
  struct Host {
    wire::Link* link = nullptr;
    absl::btree_map<VmId, Claim> claims;
  };

  void VerifyClaim(wire::Link& link, Claim& claim);

  wire::KeyRing cluster_keys_;
  VmDirectory& directory_;
  Counters<RouterDrop>& drops_;
  absl::btree_map<wire::PeerId, Host> hosts_;  // Those with at least one claim.
};

}  // namespace shardnat::router
