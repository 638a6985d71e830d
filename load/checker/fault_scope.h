#pragma once

#include <map>
#include <set>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "load/checker/observed_run.h"

namespace shardnat::load {

// Decides whether an injected fault can explain a failed connect.
//
// A new flow depends on its home, on its tenant's dedicated group, and perhaps on a slice that has
// other flows of its address pair. A home that has no port for it refers it to any slice that it
// does not know to have failed.
class FaultScope {
 public:
  // `run` must outlive the object. `failed_flows` are the flows that may be passed to
  // ExplainsFailure().
  FaultScope(const ObservedRun& run, std::span<const FlowIndex> failed_flows);

  bool ExplainsFailure(const FlowRecord& flow) const;

 private:
  // Whether `fault`, which names shards, may have failed the owner of a slice of `flow`.
  bool MayAffectSlice(const Fault& fault, const FlowRecord& flow, Interval transmissions) const;
  // Whether `flow` may have been referred to a shard of `fault` before its home knew of the fault.
  bool MayBeReferredToFault(const Fault& fault, const FlowRecord& flow) const;
  // Whether the owners that are still running may have been unable to replace a failed buddy.
  bool MayLackBuddies(Interval interval) const;

  const ObservedRun& run_;
  // The public addresses of the admitted flows, by VM and server.
  absl::flat_hash_map<std::pair<uint32_t, Ipv4Address>, std::set<Ipv4Address>> pairs_;
  absl::flat_hash_map<uint32_t, std::set<Ipv4Address>> dedicated_addresses_;  // By tenant.
  // By a fault's event index, each tenant with the slices that had no port for it at the start.
  absl::flat_hash_map<size_t, std::multimap<uint32_t, Ipv4Prefix>> shortages_;
};

}  // namespace shardnat::load
