#pragma once

#include <array>
#include <compare>
#include <string>

#include "base/ids.h"

namespace shardnat::sim {

// One simulated machine or, in a network rule, all machines of one kind.
struct Node {
  enum class Kind : uint8_t { kShard, kRouter, kHost, kUpstream, kStore };
  static constexpr int kEveryIndex = -1;

  static constexpr Node Shard(int index) { return {Kind::kShard, index}; }
  static constexpr Node Shard(ShardId id) { return Shard(ToNumber(id)); }
  static constexpr Node Router(int index) { return {Kind::kRouter, index}; }
  static constexpr Node Host(int index) { return {Kind::kHost, index}; }

  Kind kind = Kind::kShard;
  int index = 0;

  constexpr bool Includes(Node node) const {
    return kind == node.kind && (index == kEveryIndex || index == node.index);
  }
  constexpr ShardId ToShardId() const { return static_cast<ShardId>(index); }

  auto operator<=>(const Node&) const = default;
};

inline constexpr Node kUpstream{Node::Kind::kUpstream, 0};
inline constexpr Node kStore{Node::Kind::kStore, 0};
inline constexpr Node kAllShards = Node::Shard(Node::kEveryIndex);
inline constexpr Node kAllRouters = Node::Router(Node::kEveryIndex);
inline constexpr Node kAllHosts = Node::Host(Node::kEveryIndex);

inline std::string ToString(Node node) {
  constexpr std::array kPrefixes = {"shard-", "router-", "host-", "upstream-", "etcd-"};
  return kPrefixes.at(ToNumber(node.kind)) +
         (node.index == Node::kEveryIndex ? "*" : std::to_string(node.index));
}

}  // namespace shardnat::sim
