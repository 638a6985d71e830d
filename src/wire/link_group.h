#pragma once

#include <cstdint>
#include <vector>

#include "base/mix_bits.h"
#include "wire/link.h"

namespace shardnat::wire {

// Spreads traffic over the best of alternative next hops. While the membership is constant, a key
// changes its link only if that link is no longer among the best.
class LinkGroup {
 public:
  // Must be called whenever a member's link changes. Links that are down are never selected. The
  // others rank by `is_ready`, then by having GetRequiredHealth(), then by `is_preferred`.
  void UpdateMember(Link& link, bool is_ready = true, bool is_preferred = true);
  void RemoveMember(PeerId peer);
  bool HasMembers() const { return !members_.empty(); }
  // The health below which a link is avoided. Never LinkHealth::kDown.
  LinkHealth GetRequiredHealth() const { return required_health_; }

  // Returns null if no link is up.
  Link* SelectLink(uint64_t key) const {
    if (best_links_.empty()) return nullptr;
    const uint64_t hash = MixBits(key);
    const Member& member = members_[(hash >> 32) * members_.size() >> 32];
    if (member.rank == best_rank_) return member.link;
    return best_links_[(hash & 0xffff'ffff) * best_links_.size() >> 32];
  }

 private:
  struct Member {
    PeerId peer;
    Link* link = nullptr;  // Valid only if `rank` is positive.
    LinkHealth health = LinkHealth::kDown;
    bool is_ready = false;
    bool is_preferred = false;
    int rank = 0;
  };

  LinkHealth ComputeRequiredHealth() const;
  void UpdateBestLinks();

  std::vector<Member> members_;  // Ordered by peer, so that all workers select alike.
  std::vector<Link*> best_links_;
  int best_rank_ = 0;
  LinkHealth required_health_ = LinkHealth::kDegraded;
};

}  // namespace shardnat::wire
