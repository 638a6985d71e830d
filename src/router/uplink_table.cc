#include "router/uplink_table.h"

#include "wire/published_state.h"

namespace shardnat::router {

void UplinkTable::HandleLinkChange(wire::Link& upstream) {
  const wire::PeerId peer = upstream.GetPeer();
  for (const Ipv4Prefix prefix : prefixes_by_peer_[peer]) {
    groups_[prefix].RemoveMember(peer);
    UpdatePrefix(prefix);
  }
  prefixes_by_peer_.erase(peer);

  auto records =
      wire::DecodeStateList<wire::NodeState, wire::PrefixRecord>(upstream.GetPeerState());
  records.resize(std::min(records.size(), wire::kMaxPrefixesPerUpstream));
  for (const wire::PrefixRecord& record : records) {
    const std::optional<Ipv4Prefix> prefix = record.ToPrefix();
    if (!prefix) continue;
    prefixes_by_peer_[peer].push_back(*prefix);
    groups_[*prefix].UpdateMember(upstream);
    UpdatePrefix(*prefix);
  }
}

void UplinkTable::UpdatePrefix(Ipv4Prefix prefix) {
  const wire::LinkGroup& group = groups_[prefix];
  if (group.SelectLink(0) != nullptr) return live_groups_.Insert(prefix, &group);
  live_groups_.Erase(prefix);
  if (!group.HasMembers()) groups_.erase(prefix);
}

}  // namespace shardnat::router
