#include "wire/link_group.h"

#include <algorithm>

namespace shardnat::wire {

void LinkGroup::UpdateMember(Link& link, bool is_preferred) {
  auto member = std::ranges::lower_bound(members_, link.GetPeer(), {}, &Member::peer);
  if (member == members_.end() || member->peer != link.GetPeer()) {
    member = members_.insert(member, {link.GetPeer()});
  }
  member->link = &link;
  member->rank = link.IsUp() ? (is_preferred ? 2 : 0) + (link.IsDegraded() ? 1 : 2) : 0;
  UpdateBestLinks();
}

void LinkGroup::RemoveMember(PeerId peer) {
  std::erase_if(members_, [&](const Member& member) { return member.peer == peer; });
  UpdateBestLinks();
}

void LinkGroup::UpdateBestLinks() {
  best_rank_ = 1;
  for (const Member& member : members_) best_rank_ = std::max(best_rank_, member.rank);
  best_links_.clear();
  for (const Member& member : members_) {
    if (member.rank == best_rank_) best_links_.push_back(member.link);
  }
}

}  // namespace shardnat::wire
