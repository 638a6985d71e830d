#pragma once

#include <set>
#include <string>
#include <vector>

#include "load/checker/observed_run.h"
#include "load/checker/verdict.h"

namespace shardnat::load {

// Attributes a flow's lost packet to the first of these conditions that held on its path then.
// A cause is evidence for a diagnosis, and excuses nothing.
//
//   host_fault, owner_fault, buddy_fault   An injected fault of the flow's host or of a replica.
//   slice_STATE                            The owner reported STATE instead of `protected`.
//   route_change                           The slice's route changed.
//   routed_to_buddy                        Its next hop did not report that it owns the slice.
//   owner_silent, buddy_silent             The replica answered no status request for 400 ms.
//   refused_REASON                         The flow had no session, and the owner counted refusals.
//   possible_referral                      It had none, and its home had flows on other slices.
//   other_fault                            A fault of a router, of etcd or of all shards.
//   generator_late                         The flow's generator was over 1 s behind its schedule.
//   widespread_loss                        Over a quarter of the slices lost live flows' packets.
//   slow_path                              Over a quarter of the slice's first packets took 200 ms.
//   unknown
class LossCauses {
 public:
  // Collective. `run` must outlive the object.
  explicit LossCauses(const ObservedRun& run);

  // `time` is that of the packet's transmission.
  Cause FindCause(const FlowRecord& flow, Micros time) const;

  // Increments `metric` and the count of the cause. `describe` is as in Verdict::CountViolation().
  template <typename Describe>
  void CountViolation(Metric metric, const FlowRecord& flow, Micros time, Verdict& verdict,
                      const Describe& describe) const {
    const Cause cause = FindCause(flow, time);
    const auto describe_with_cause = [&] { return describe() + "; cause: " + cause.name; };
    verdict.CountViolation(metric, describe_with_cause);
    verdict.CountCause(GetName(metric), cause, describe_with_cause);
  }

 private:
  // Each returns an empty string if none of its conditions held.
  std::string FindSliceCause(Ipv4Address slice, Interval interval, bool has_session) const;
  std::string FindFlowCause(const FlowRecord& flow, Interval interval) const;

  bool HasFault(Role role, int index, Interval interval) const;
  bool IsSilent(int shard, Interval interval) const;

  const ObservedRun& run_;
  std::set<std::pair<Ipv4Address, int64_t>> slow_seconds_;  // By slice.
  std::vector<bool> has_widespread_loss_;                   // One for each kBucketDuration.
};

}  // namespace shardnat::load
