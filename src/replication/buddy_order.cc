#include "replication/buddy_order.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "store/queries.h"

namespace shardnat::replication {
namespace {

struct RingEntry {
  size_t index_in_domain = 0;
  std::string_view domain;
  Candidate candidate;
};

// The first shard of every domain, then the second of every domain, and so on.
std::vector<RingEntry> BuildRing(const store::ClusterState& state, ShardId owner) {
  std::vector<RingEntry> ring;
  std::map<std::string_view, size_t> domain_sizes;
  for (const auto& [shard, registration] : state.registrations) {
    if (shard != owner && store::GetMembership(state, shard) == store::Membership::kRemoved) {
      continue;
    }
    const std::string_view domain = registration.failure_domain;
    ring.push_back({domain_sizes[domain]++,
                    domain,
                    {{shard, registration.incarnation}, GetEligibility(state, shard)}});
  }
  std::sort(ring.begin(), ring.end(), [](const RingEntry& left, const RingEntry& right) {
    return std::tie(left.index_in_domain, left.domain) <
           std::tie(right.index_in_domain, right.domain);
  });
  return ring;
}

}  // namespace

Eligibility GetEligibility(const store::ClusterState& state, ShardId shard) {
  const store::Membership membership = store::GetMembership(state, shard);
  if (membership == store::Membership::kRemoved) return Eligibility::kNone;
  if (store::IsEvacuating(state, shard)) return Eligibility::kEvacuating;
  return membership == store::Membership::kActive ? Eligibility::kFull : Eligibility::kDraining;
}

std::vector<Candidate> ListBuddyCandidates(const store::ClusterState& state, ShardId owner,
                                           size_t rotation, size_t fallback_rotation) {
  std::vector<RingEntry> ring = BuildRing(state, owner);
  const auto own_entry = std::find_if(ring.begin(), ring.end(), [&](const RingEntry& entry) {
    return entry.candidate.replica.shard == owner;
  });
  if (own_entry == ring.end()) return {};
  const std::string_view own_domain = own_entry->domain;
  std::rotate(ring.begin(), own_entry + 1, ring.end());
  ring.pop_back();
  std::erase_if(ring, [](const RingEntry& entry) {
    return entry.candidate.eligibility == Eligibility::kNone;
  });
  if (ring.empty()) return {};

  const auto is_in_other_domain = [&](const RingEntry& entry) {
    return own_domain.empty() || entry.domain != own_domain;
  };
  const auto is_better = [&](const RingEntry& left, const RingEntry& right) {
    return std::pair(left.candidate.eligibility, is_in_other_domain(left)) >
           std::pair(right.candidate.eligibility, is_in_other_domain(right));
  };
  // The surplus shards of the largest domain are adjacent, and must not all choose one successor.
  rotation += std::find_if(ring.begin(), ring.end(), is_in_other_domain) - ring.begin();
  std::stable_sort(ring.begin(), ring.end(), is_better);
  const auto best_end = std::upper_bound(ring.begin(), ring.end(), ring.front(), is_better);
  const auto first_choice = ring.begin() + rotation % (best_end - ring.begin());
  std::rotate(ring.begin(), first_choice, first_choice + 1);
  // If the first choice fails, its successors are busy with its slices.
  std::reverse(ring.begin() + 1, best_end);
  // The last one has inherited those slices, and so stays last.
  if (const auto fallback_count = best_end - ring.begin() - 2; fallback_count > 0) {
    const auto second_choice = ring.begin() + 1 + fallback_rotation % fallback_count;
    std::rotate(ring.begin() + 1, second_choice, second_choice + 1);
  }

  std::vector<Candidate> candidates;
  candidates.reserve(ring.size());
  for (const RingEntry& entry : ring) {
    candidates.push_back(entry.candidate);
    candidates.back().shares_failure_domain = !is_in_other_domain(entry);
  }
  return candidates;
}

}  // namespace shardnat::replication
