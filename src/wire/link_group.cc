#include "wire/link_group.h"

#include <algorithm>

namespace shardnat::wire {

void LinkGroup::UpdateMember(Link& link, bool is_ready, bool is_preferred) {
  auto member = std::ranges::lower_bound(members_, link.GetPeer(), {}, &Member::peer);
  if (member == members_.end() || member->peer != link.GetPeer()) {
    member = members_.insert(member, {link.GetPeer()});
  }
  *member = {link.GetPeer(), &link, link.GetHealth(), is_ready, is_preferred};
  UpdateBestLinks();
}

void LinkGroup::RemoveMember(PeerId peer) {
  std::erase_if(members_, [&](const Member& member) { return member.peer == peer; });
  UpdateBestLinks();
}

LinkHealth LinkGroup::ComputeRequiredHealth() const {
  LinkHealth best_health = LinkHealth::kDegraded;
  int healthy_count = 0;
  int held_down_count = 0;
  for (const Member& member : members_) {
    if (!member.is_ready) continue;
    best_health = std::max(best_health, member.health);
    healthy_count += member.health == LinkHealth::kHealthy ? 1 : 0;
    held_down_count += member.health == LinkHealth::kHeldDown ? 1 : 0;
  }
  // After a fault of this node, the first link whose hold-down ends must not get all traffic.
  return held_down_count > 2 * healthy_count ? LinkHealth::kHeldDown : best_health;
}

void LinkGroup::UpdateBestLinks() {
  required_health_ = ComputeRequiredHealth();
  best_rank_ = 1;
  for (Member& member : members_) {
    if (member.health == LinkHealth::kDown) continue;
    member.rank = 1 + (member.is_ready ? 4 : 0) + (member.health >= required_health_ ? 2 : 0) +
                  (member.is_preferred ? 1 : 0);
    best_rank_ = std::max(best_rank_, member.rank);
  }
  best_links_.clear();
  for (const Member& member : members_) {
    if (member.rank == best_rank_) best_links_.push_back(member.link);
  }
}

}  // namespace shardnat::wire
