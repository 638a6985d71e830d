#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace shardnat::operations {

enum class Severity : uint8_t {
  kInfo,      // An operation is in progress, and needs no action.
  kWarning,   // Redundancy or capacity is reduced.
  kCritical,  // Packets, new flows or flow log records are being lost.
};
std::string_view GetName(Severity severity);

// Orders "host-2" before "host-10".
struct NodeNameOrder {
  bool operator()(std::string_view left, std::string_view right) const;
};
using NodeNames = std::set<std::string, NodeNameOrder>;

// One cause, with all the nodes and slices that have it.
struct Problem {
  Severity severity = Severity::kWarning;
  std::string kind;  // A stable name for scripts. docs/troubleshooting.md lists them.
  NodeNames nodes;
  std::vector<std::string> slices;  // Their prefixes.
  std::string message;              // One line, whose length does not grow with the cluster.
  bool makes_unhealthy = false;     // See ClusterStatus::CheckHealth().
};

// Returns "healthy", or the name of the highest severity above kInfo.
std::string_view GetClusterState(std::span<const Problem> problems);

// Returns text such as "host-0, host-1, host-2 and 1997 more".
std::string FormatNodeNames(const NodeNames& names);
// Returns text such as "1 slice" or "4 slices".
std::string FormatCount(uint64_t count, std::string_view singular_noun);

}  // namespace shardnat::operations
