#pragma once

#include <map>
#include <set>
#include <vector>

#include "sim/cluster.h"

namespace shardnat::sim {

// Checks the public addresses that servers see against the operator's changes:
//   - A flow that starts after `--wait` has returned gets an address that the change allows.
//   - No flow is live on a dedicated address that is free or another tenant's.
//   - No flow is live on an address whose drain has ended.
class AddressChecker {
 public:
  AddressChecker(World& world, const Cluster& cluster, const Traffic& traffic)
      : world_(world), cluster_(cluster), traffic_(traffic) {}

  void ObserveStore(const store::ClusterState& state);
  // `flow` has got a public endpoint.
  void CheckAdmission(const Flow& flow);

  // Whether `--wait` would have returned for the commits of every change.
  bool AreChangesCommitted() const { return pending_commits_.empty(); }

 private:
  // What a tenant's new flows may get, or whether an address takes new flows.
  struct Version {
    uint64_t generation = 0;
    Time commit_time = kNever;
    std::set<Ipv4Address> dedicated_addresses{};
    bool is_drained = false;
  };
  using History = std::vector<Version>;  // Starts with generation 0.

  struct PendingCommit {
    History* history = nullptr;
    size_t index = 0;
    std::optional<TenantId> tenant;
    Ipv4Address address;  // Without `tenant`.
    std::set<SliceId> slices;
  };

  static History& GetHistory(auto& histories, auto key) {
    return histories.try_emplace(key, History{{.commit_time = Time::min()}}).first->second;
  }
  // Whether `allows` is true for a version that may have applied since `start_time`.
  static bool IsAllowed(const History& history, Time start_time, const auto& allows);

  void AddVersion(Version version, PendingCommit commit);
  bool HasCommitted(const PendingCommit& commit, SliceId slice) const;
  void PollCommits();
  bool IsDedicated(Ipv4Address address) const;
  Time GetSessionStartTime(const Flow& flow) const;
  void CheckLiveFlow(const Flow& flow);

  World& world_;
  const Cluster& cluster_;
  const Traffic& traffic_;
  // These keep the newest records across a restore of the store.
  std::map<Ipv4Address, store::AddressRecord> addresses_;
  std::set<Ipv4Prefix> dedicated_prefixes_;
  std::set<SliceId> removed_slices_;

  std::map<TenantId, History> tenant_histories_;
  std::map<Ipv4Address, History> drain_histories_;
  std::vector<PendingCommit> pending_commits_;
};

}  // namespace shardnat::sim
