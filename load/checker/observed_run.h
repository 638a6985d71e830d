#pragma once

#include <string>
#include <vector>

#include "load/checker/route_history.h"
#include "load/checker/slice_history.h"
#include "load/record/part_group.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// The promised time from a fault until replies resume.
inline constexpr Micros kRecoveryDeadline = 3s;
// The allowance for a packet's time in transit.
inline constexpr Micros kTransitMargin = 100ms;

// An event that is a fault, as opposed to a planned change.
struct Fault {
  size_t event_index = 0;
  const WorkloadEvent* event = nullptr;
  Interval interval;  // Empty for a crash.
  Interval window;    // Lasts until the gateway must have recovered fully.
  // The times at which the fault itself may have dropped a packet. Empty if it cannot.
  Interval lossy_interval;
  bool is_crash = false;
  bool is_on_control_plane = false;
  std::vector<NodeSet> affected_nodes;  // Shards and hosts whose flows are affected.

  // Whether the node is among `affected_nodes`.
  bool Names(Role role, int index) const;
};

// A record together with the definitions that several predicates share.
class ObservedRun {
 public:
  // The references must outlive the object. `clock_error` bounds the difference between the clocks
  // of the machines that contributed to `record`.
  ObservedRun(const Workload& workload, const RunRecord& record, Tier tier, Micros clock_error,
              PartGroup& parts);

  const Workload& GetWorkload() const { return workload_; }
  const RunRecord& GetRecord() const { return record_; }
  // The record has only this part's flows. Whatever depends on the others' takes a collective call.
  PartGroup& GetParts() const { return parts_; }
  Tier GetTier() const { return tier_; }
  Micros GetClockError() const { return clock_error_; }
  const RouteHistory& GetRoutes() const { return routes_; }
  const SliceHistory& GetSlices() const { return slices_; }
  const std::vector<Fault>& GetFaults() const { return faults_; }
  Interval GetMeasureInterval() const { return workload_.phases.GetMeasureInterval(); }

  // The indexes of the events with `action` that were not skipped.
  std::vector<size_t> FindEvents(Action action) const;
  int GetOwner(const FlowRecord& flow, Micros time) const {
    return routes_.GetOwner(flow.public_address, time);
  }
  // Over all parts.
  std::map<int, double> CountLiveFlowsByOwner(Micros time) const;
  bool IsAffected(const Fault& fault, const FlowRecord& flow) const;
  // Whether a packet sent at `time` is in the measure phase and outside every fault window.
  bool IsSteady(Micros time) const;
  // Whether an injected fault may have dropped a packet that was sent at `time`.
  bool IsLossy(Micros time) const;
  // Whether a packet of `flow` that was sent at `time` may have been on its way to a node or link
  // when that failed, or waiting there.
  bool IsInFlightAtFault(const FlowRecord& flow, Micros time) const;
  // Whether that explains the loss of `packet`, because a gateway must not replay it: it is a VM's
  // SYN, also a repeated one, its first data, or one of a flow's earliest datagrams.
  bool IsStranded(const LostPacket& packet) const;
  std::string DescribeFlow(const FlowRecord& flow) const;

 private:
  const Workload& workload_;
  const RunRecord& record_;
  PartGroup& parts_;
  Tier tier_;
  Micros clock_error_;
  RouteHistory routes_;
  SliceHistory slices_;
  std::vector<Fault> faults_;
};

}  // namespace shardnat::load
