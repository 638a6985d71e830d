#include "usage/holders.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "store/queries.h"

namespace shardnat::usage {

std::vector<ShardId> RankHolders(const store::ClusterState& state, ShardId source) {
  std::vector<ShardId> members;
  for (const auto& [shard, registration] : state.registrations) {
    if (GetMembership(state, shard) != store::Membership::kRemoved) members.push_back(shard);
  }
  if (members.empty()) return members;
  std::ranges::sort(members, {}, [&](ShardId shard) {
    return std::pair(shard != source, MixBits(uint64_t{ToNumber(source)} << 16 | ToNumber(shard)));
  });
  const std::string& domain = state.registrations.Find(members.front())->failure_domain;
  std::stable_partition(members.begin() + 1, members.end(), [&](ShardId shard) {
    return domain.empty() || state.registrations.Find(shard)->failure_domain != domain;
  });
  return members;
}

std::vector<ShardId> SelectHolders(const store::ClusterState& state, ShardId source) {
  std::vector<ShardId> holders = RankHolders(state, source);
  holders.resize(std::min(holders.size(), kCopyCount));
  return holders;
}

}  // namespace shardnat::usage
