#pragma once

// The file that divides a run among machines. See docs/load-testing.md.

#include <filesystem>
#include <string>
#include <vector>

#include "load/deployment/deployment.h"

namespace shardnat::load {

struct LayoutPart {
  // The part listens on this TCP port, and on the kOverlayReceiverCount UDP ports from it on.
  Endpoint endpoint;
  // Nodes are numbered in the order of the parts, so spare shards come last.
  int etcd_member_count = 0;
  int router_count = 0;
  int shard_count = 0;
  int thread_count = 0;
  std::string failure_domain;  // Of its shards. By default, one of its own.
};

inline constexpr uint16_t kOverlayReceiverCount = 6;

struct Layout {
  // A frame waits at most this long for others to the same part.
  Duration flush_interval = 1ms;
  std::vector<LayoutPart> parts;

  int SumCounts(int LayoutPart::*count) const;
  // Returns the index of the part that runs `node`, which must exist.
  size_t FindPart(Node node) const;
};

absl::StatusOr<Layout> LoadLayout(const std::filesystem::path& path);

}  // namespace shardnat::load
