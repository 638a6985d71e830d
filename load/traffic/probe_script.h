#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "load/traffic/tcp_script.h"

namespace shardnat::load {

// The probe flows, which send one segment per interval and record the gaps between receptions.
// TcpScript opens and closes them.
class ProbeScript {
 public:
  ProbeScript(ScriptContext& context, TcpScript& tcp);

  // Opens the probes that are due, and replaces those that have ended.
  void OpenMissingProbes(Micros now);
  void SendSegment(Micros now, Flow& flow);
  // `time` is taken before the simulated internet delay.
  void RecordReception(Micros time, const Flow& flow, const Message& message);
  void AcknowledgeSegment(Micros now, Flow& flow, const Message& message);
  // Closes `flow` at the first moment at which it is not stalled.
  void RequestClose(const Flow& flow);
  // Records the gaps that are still open, and whether any segment was sent too late.
  void FinishProbes(Micros now);

 private:
  // Segments that a reception skipped. They were only reordered if all of them still arrive.
  struct SkippedSegments {
    uint32_t begin_index = 0;
    uint32_t end_index = 0;
    uint32_t arrived_count = 0;
    size_t gap_row = 0;  // In RunRecord::probe_gaps.

    bool IsComplete() const { return arrived_count == end_index - begin_index; }
  };

  struct Probe {
    uint32_t vm = 0;
    Side sender = Side::kVm;
    RandomStream random;
    // The remaining fields describe the probe's current flow.
    std::optional<FlowHandle> flow;
    Micros next_send_time{};
    Micros last_reception_time = kNoTime;
    uint32_t sent_count = 0;
    uint32_t last_received_index = 0;
    bool is_close_requested = false;
    std::deque<SkippedSegments> skipped_segments;  // The most recent ones, in order.
  };

  Probe* FindProbe(const Flow& flow);
  // Whether a segment before `index` is missing and may still arrive. A probe repeats no segment,
  // so its ACK passes a hole in the end. An earlier one would let a host withhold the segment.
  bool FollowsRecentHole(const Flow& flow, uint32_t index);
  void OpenProbe(Micros now, size_t probe_index);
  void RecordGap(Micros time, Probe& probe, bool has_loss);
  void RecordReorderedSegment(Probe& probe, uint32_t index);
  // Ends the association of `probe` with its flow.
  void DetachFlow(Micros now, Probe& probe);

  ScriptContext& context_;
  TcpScript& tcp_;
  const Probes& settings_;
  FlowClass flow_class_;
  std::vector<Probe> probes_;
  absl::flat_hash_map<FlowIndex, size_t> probe_indexes_;
  Micros next_check_time_{};
  Interval worst_send_delay_;  // From a segment's scheduled time to its transmission.
};

}  // namespace shardnat::load
