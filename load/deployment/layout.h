#pragma once

// The file that divides a run among machines. See docs/load-testing.md.

#include <filesystem>
#include <string>
#include <vector>

#include "load/deployment/deployment.h"

namespace shardnat::load {

// A gateway process that a part starts, and can therefore inject faults into.
struct LayoutNode {
  Node node;
  std::vector<std::string> command;
  Ipv4Address address;  // See NodeNetwork.
};

struct LayoutPart {
  std::string bridge;
  Ipv4Address address;  // That of `bridge`, and of the part's hosts.
  int thread_count = 0;
  std::vector<RouterId> routers;  // Those that its hosts use. Empty for all.
  std::vector<LayoutNode> nodes;
};

struct Layout {
  std::filesystem::path router_config;  // The configuration file of any router.
  std::vector<LayoutPart> parts;
};

absl::StatusOr<Layout> LoadLayout(const std::filesystem::path& path);

}  // namespace shardnat::load
