#include "router/host_registry.h"

namespace shardnat::router {

void HostRegistry::HandleLinkChange(wire::Link& link) {
  auto attachments = wire::DecodeStateList<wire::NodeState, wire::Attachment>(link.GetPeerState());
  attachments.resize(std::min(attachments.size(), wire::kMaxAttachmentsPerHost));
  if (link.GetPeerState().size() >
      sizeof(wire::NodeState) + wire::EncodeRecords(attachments).size()) {
    drops_.Add(RouterDrop::kMalformedMessage);
  }
  Host& host = hosts_[link.GetPeer()];
  host.link = &link;
  const absl::btree_map<VmId, Claim> previous_claims = std::exchange(host.claims, {});
  for (const wire::Attachment& attachment : attachments) {
    const auto [claim, is_new] = host.claims.try_emplace(attachment.vm, Claim{attachment});
    if (!is_new) continue;
    const auto previous = previous_claims.find(attachment.vm);
    if (previous != previous_claims.end() && previous->second.attachment == attachment) {
      // Entering it again could take the VM back from the host to which it has moved.
      claim->second = previous->second;
    } else {
      directory_.RemoveLocalVm(attachment.vm, link);
      VerifyClaim(link, claim->second);
    }
  }
  for (const auto& [vm, claim] : previous_claims) {
    if (!host.claims.contains(vm)) directory_.RemoveLocalVm(vm, link);
  }
  if (host.claims.empty()) hosts_.erase(link.GetPeer());
}

void HostRegistry::SetKeys(const wire::KeyRing& cluster_keys) {
  if (cluster_keys == cluster_keys_) return;
  cluster_keys_ = cluster_keys;
  for (auto& [peer, host] : hosts_) {
    for (auto& [vm, claim] : host.claims) VerifyClaim(*host.link, claim);
  }
}

std::vector<wire::AttachmentVerdict> HostRegistry::MakeVerdicts(const wire::Link& link,
                                                                const VmRateLimits& limits) const {
  std::vector<wire::AttachmentVerdict> verdicts;
  const auto host = hosts_.find(link.GetPeer());
  if (host == hosts_.end()) return verdicts;
  for (const auto& [vm, claim] : host->second.claims) {
    const LocalVm* local = directory_.FindLocalVm(vm);
    const bool is_accepted = local != nullptr && local->host == &link;
    verdicts.push_back(
        {vm, claim.attachment.signature, is_accepted, is_accepted ? limits.GetLimit(vm) : 0});
  }
  return verdicts;
}

void HostRegistry::VerifyClaim(wire::Link& link, Claim& claim) {
  const wire::Attachment& attachment = claim.attachment;
  const bool was_valid = claim.is_valid;
  claim.is_valid = wire::MakePeerId(attachment.host) == link.GetPeer() &&
                   wire::VerifyAttachment(cluster_keys_, attachment);
  if (!claim.is_valid) {
    drops_.Add(RouterDrop::kInvalidAttachment);
    directory_.RemoveLocalVm(attachment.vm, link);
  } else if (!was_valid) {
    directory_.AddLocalVm(attachment.vm, {&link, attachment.tenant, attachment.inside_address,
                                          attachment.move_counter});
  }
}

}  // namespace shardnat::router
