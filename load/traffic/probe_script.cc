#include "load/traffic/probe_script.h"

#include <fmt/core.h>

namespace shardnat::load {
namespace {

constexpr uint32_t kSegmentsPerAck = 10;
// A later segment makes the run invalid.
constexpr Micros kMaxSendDelay = 20ms;
// Shorter stalls without loss are not recorded.
constexpr Micros kMinRecordedStall = 1ms;
constexpr Micros kCheckInterval = 10ms;
constexpr size_t kMaxTrackedSkipCount = 256;

}  // namespace

ProbeScript::ProbeScript(ScriptContext& context, TcpScript& tcp)
    : context_(context),
      tcp_(tcp),
      settings_(context.GetConfig().workload.probes),
      flow_class_{.lifetime_s = settings_.lifetime_s},
      next_check_time_(context.GetConfig().workload.phases.prefill) {
  const GeneratorConfig& config = context.GetConfig();
  const RandomStream streams = RandomStream(config.seed).DeriveStream("probes");
  const uint64_t probe_count = settings_.flow_count;
  const uint64_t host_count = config.population.hosts.size();
  for (const uint32_t host : config.hosts) {
    const uint64_t end = (host + 1) * probe_count / host_count;
    for (uint64_t index = host * probe_count / host_count; index < end; ++index) {
      probes_.push_back({config.population.GetProbeVm(host),
                         index % 2 == 0 ? Side::kServer : Side::kVm, streams.DeriveStream(index)});
    }
  }
}

void ProbeScript::OpenMissingProbes(Micros now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  const bool is_before_audit = now < context_.GetConfig().workload.phases.GetAuditStart();
  for (size_t index = 0; index < probes_.size(); ++index) {
    Probe& probe = probes_[index];
    if (probe.flow) {
      const Flow* flow = context_.GetFlows().FindFlow(*probe.flow);
      if (flow == nullptr || flow->phase == FlowPhase::kStopped) DetachFlow(now, probe);
    }
    if (!probe.flow && is_before_audit) OpenProbe(now, index);
  }
}

void ProbeScript::SendSegment(Micros now, Flow& flow) {
  Probe& probe = *FindProbe(flow);
  if (now - probe.next_send_time > worst_send_delay_.GetDuration()) {
    worst_send_delay_ = {probe.next_send_time, now};
  }
  // A close during the audit would end the repetition of a lost audit packet.
  if (probe.is_close_requested && probe.last_received_index == probe.sent_count &&
      now < context_.GetConfig().workload.phases.GetAuditStart()) {
    DetachFlow(now, probe);
    flow.phase = FlowPhase::kCloseRequested;
    tcp_.CloseIfIdle(now, flow);
    return;
  }
  if (flow.GetStream(probe.sender).acknowledged_count > 0) {
    if (probe.sent_count == 0) probe.last_reception_time = now - settings_.interval;
    const uint16_t payload_size = GetPayloadSize(settings_.size_bytes, false);
    tcp_.SendUnreliableSegment(
        now, flow, {MessageKind::kProbe, probe.sender, payload_size, ++probe.sent_count});
  }
  probe.next_send_time += settings_.interval;
  context_.AddTimer(probe.next_send_time, flow, FlowTimer::Kind::kProbe);
}

void ProbeScript::RecordReception(Micros time, const Flow& flow, const Message& message) {
  Probe* probe = FindProbe(flow);
  if (probe == nullptr) return;
  const bool skips_segments = message.index > probe->last_received_index + 1;
  if (skips_segments) {
    if (probe->skipped_segments.size() == kMaxTrackedSkipCount) probe->skipped_segments.pop_front();
    probe->skipped_segments.push_back({probe->last_received_index + 1, message.index, 0,
                                       context_.GetRecorder().GetRecord().probe_gaps.size()});
  } else if (message.index < probe->last_received_index) {
    RecordReorderedSegment(*probe, message.index);
  }
  RecordGap(time, *probe, skips_segments);
  probe->last_received_index = std::max(probe->last_received_index, message.index);
}

void ProbeScript::AcknowledgeSegment(Micros now, Flow& flow, const Message& message) {
  Stream& stream = flow.GetStream(message.sender);
  const uint32_t end_sequence = message.sequence + message.payload_size;
  if (static_cast<int32_t>(end_sequence - stream.received_sequence) > 0 &&
      !FollowsRecentHole(flow, message.index)) {
    stream.received_sequence = end_sequence;
  }
  if (message.index % kSegmentsPerAck == 0) {
    tcp_.SendUnreliableSegment(now, flow, {MessageKind::kAck, GetOtherSide(message.sender)});
  }
}

bool ProbeScript::FollowsRecentHole(const Flow& flow, uint32_t index) {
  constexpr Micros kMaxReorderingDelay = 1s;
  const Probe* probe = FindProbe(flow);
  return probe != nullptr &&
         std::ranges::any_of(probe->skipped_segments, [&](const SkippedSegments& skipped) {
           return !skipped.IsComplete() && index >= skipped.begin_index &&
                  index < skipped.end_index + kMaxReorderingDelay / settings_.interval;
         });
}

void ProbeScript::RequestClose(const Flow& flow) {
  if (Probe* probe = FindProbe(flow)) probe->is_close_requested = true;
}

void ProbeScript::FinishProbes(Micros now) {
  for (Probe& probe : probes_) {
    if (probe.flow) DetachFlow(now, probe);
  }
  if (worst_send_delay_.GetDuration() > kMaxSendDelay) {
    context_.GetRecorder().GetRecord().harness_problems.push_back(fmt::format(
        "generator {} sent a probe {:.1f} ms late at {:.2f} s", context_.GetConfig().id,
        ToMilliseconds(worst_send_delay_.GetDuration()), ToSeconds(worst_send_delay_.end)));
  }
}

ProbeScript::Probe* ProbeScript::FindProbe(const Flow& flow) {
  const auto entry = probe_indexes_.find(flow.handle.index);
  return entry == probe_indexes_.end() ? nullptr : &probes_[entry->second];
}

void ProbeScript::OpenProbe(Micros now, size_t probe_index) {
  Probe& probe = probes_[probe_index];
  const ServerSet& set = context_.GetConfig().internet.sets.back();
  const Server& server = set.servers[set.choice.DrawIndex(probe.random)];
  Flow* flow = context_.CreateFlow(now, now, flow_class_, probe.vm, server,
                                   RandomStream(probe.random.DrawBits()));
  if (flow == nullptr) return;
  flow->record.is_inbound_probe = probe.sender == Side::kServer;
  flow->record.is_outbound_probe = probe.sender == Side::kVm;
  const Micros phase(probe.random.DrawBelow(settings_.interval.count()));
  probe = {probe.vm, probe.sender, probe.random, flow->handle, now + phase};
  probe_indexes_[flow->handle.index] = probe_index;
  context_.AddTimer(probe.next_send_time, *flow, FlowTimer::Kind::kProbe);
  tcp_.OpenFlow(now, *flow);
}

void ProbeScript::RecordGap(Micros time, Probe& probe, bool has_loss) {
  const Interval gap{probe.last_reception_time, time};
  if (has_loss || gap.GetDuration() >= settings_.interval + kMinRecordedStall) {
    context_.GetRecorder().AppendRow(&RunRecord::probe_gaps,
                                     ProbeGap{gap, probe.flow->index, has_loss});
  }
  probe.last_reception_time = std::max(probe.last_reception_time, time);
}

void ProbeScript::RecordReorderedSegment(Probe& probe, uint32_t index) {
  std::deque<ProbeGap>& gaps = context_.GetRecorder().GetRecord().probe_gaps;
  for (SkippedSegments& skipped : probe.skipped_segments) {
    if (index < skipped.begin_index || index >= skipped.end_index) continue;
    ++skipped.arrived_count;
    if (skipped.IsComplete() && skipped.gap_row < gaps.size())
      gaps[skipped.gap_row].has_loss = false;
  }
}

void ProbeScript::DetachFlow(Micros now, Probe& probe) {
  if (probe.last_received_index < probe.sent_count) RecordGap(now, probe, true);
  probe_indexes_.erase(probe.flow->index);
  probe.flow.reset();
}

}  // namespace shardnat::load
