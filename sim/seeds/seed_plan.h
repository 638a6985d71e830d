#pragma once

#include <optional>

#include "sim/options.h"

namespace shardnat::sim {

inline constexpr TenantId kCappedTenant{1};
inline constexpr TenantId kUnlimitedTenant{2};

// The seeds from this one on also add, allocate, release and drain addresses. Those from twice
// this number on restart processes instead, and those from three times it do both. From four
// times it on, the last two kinds repeat with a long lease, and from six times also with rules.
inline constexpr uint64_t kFirstAddressSeed = 1'000'000'000;
// From this seed on, all those kinds repeat with slow snapshots.
inline constexpr uint64_t kFirstSlowSnapshotSeed = 8 * kFirstAddressSeed;

// The part of a seed's run that is drawn before it starts.
struct SeedPlan {
  Options options;
  // If set, each fault starts in a healthy cluster, and the promises about progress are checked
  // throughout. Otherwise faults overlap, and progress is checked only after healing.
  bool has_single_faults = false;
  // Whether a crash may destroy the last replica of a slice.
  bool allows_double_loss = false;
  bool has_restarts = false;  // Of shards' processes, which keep their tables.
  bool loses_hosts = false;   // With their tables. Otherwise a failed host is only isolated.
  bool has_long_lease = false;
  bool has_slow_snapshots = false;  // Overlapping faults then prefer a snapshot's participants.
  bool has_small_tables = false;    // The fast path's, so that flows are refused for them.
  // Few enough ports to force their reuse, so that any new flow may be refused.
  bool has_scarce_ports = false;
  // Whether TCP's idle timeout is short, and the run ends by waiting for every session to expire.
  bool expires_all_sessions = false;
  std::optional<uint64_t> session_cap;  // Of kCappedTenant.
  bool changes_addresses = false;
  bool changes_policy = false;
  int fault_count = 0;
  Duration mean_flow_interval{};
};

SeedPlan DrawSeedPlan(uint64_t seed);
std::string ToString(const SeedPlan& plan);

}  // namespace shardnat::sim
