#pragma once

#include <map>
#include <vector>

#include "router/prefix_table.h"
#include "wire/link_group.h"

namespace shardnat::router {

// The routes to the internet that upstream peers announce.
class UplinkTable {
 public:
  // Must be called whenever the link to an upstream peer changes.
  void HandleLinkChange(wire::Link& upstream);

  bool HasLiveRoute() const { return !live_groups_.IsEmpty(); }
  // Selects by `key` among the live peers with the longest match. Returns null if there is none.
  wire::Link* SelectLink(Ipv4Address destination, uint64_t key) const {
    const wire::LinkGroup* const* group = live_groups_.FindLongestMatch(destination);
    return group == nullptr ? nullptr : (*group)->SelectLink(key);
  }

 private:
  void UpdatePrefix(Ipv4Prefix prefix);

  std::map<Ipv4Prefix, wire::LinkGroup> groups_;
  PrefixTable<const wire::LinkGroup*> live_groups_;  // Those with a link that is up.
  std::map<wire::PeerId, std::vector<Ipv4Prefix>> prefixes_by_peer_;
};

}  // namespace shardnat::router
