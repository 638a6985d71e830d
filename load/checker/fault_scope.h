#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "load/checker/observed_run.h"

namespace shardnat::load {

// Decides whether an injected fault can explain a failed connect.
//
// No server reveals the slice of a refused flow. But all flows from one VM to one server address
// have one home slice under one placement map, so the admitted flows of that address pair do.
// But a home that has no port for a flow refers it to any slice that it does not know to have
// failed.
class FaultScope {
 public:
  // `run` must outlive the object. `failed_flows` are the flows that may be passed to
  // ExplainsFailure().
  FaultScope(const ObservedRun& run, std::span<const FlowIndex> failed_flows);

  bool ExplainsFailure(const FlowRecord& flow) const;

 private:
  // What the admitted flows of one address pair reveal.
  struct PairHistory {
    std::set<Ipv4Address> public_addresses;
    std::set<int> map_indexes;
  };

  // Returns the number of placement changes before `interval`, or nothing if it overlaps one.
  std::optional<int> FindMapIndex(Interval interval) const;
  // Whether `fault`, which names shards, may have failed the owner of a slice of `flow`.
  bool MayAffectSlice(const Fault& fault, const FlowRecord& flow, Interval transmissions) const;
  // Whether `flow` may have been referred to a shard of `fault` before its home knew of the fault.
  bool MayBeReferredToFault(const Fault& fault, const FlowRecord& flow) const;
  // Whether the owners that are still running may have been unable to replace a failed buddy.
  bool MayLackBuddies(Interval interval) const;

  const ObservedRun& run_;
  std::vector<Interval> placement_changes_;
  absl::flat_hash_map<std::pair<uint32_t, Ipv4Address>, PairHistory> pairs_;  // By VM and server.
  // By a fault's event index, each tenant with the slices that had no port for it at the start.
  absl::flat_hash_map<size_t, std::multimap<uint32_t, Ipv4Prefix>> shortages_;
};

}  // namespace shardnat::load
