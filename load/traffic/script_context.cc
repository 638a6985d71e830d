#include "load/traffic/script_context.h"

#include <algorithm>
#include <numeric>

namespace shardnat::load {
namespace {

// The inside tuple of an ended flow stays unused for this long.
constexpr Micros kTupleHoldTime = 30s;
constexpr Interval kTupleReuseAge{1s, 2s};
// The gateway's idle timer starts before a packet is delivered, so a packet that is sent this close
// to the expiry could rightly find no session.
constexpr Micros kExpiryMargin = 100ms;

// Indexes of the streams that are derived from Flow::random.
enum Purpose : uint64_t { kInsidePort, kBehavior, kLifetime, kFirstPacketSize };

CloseMode DrawCloseMode(const FlowClass& flow_class, RandomStream& random) {
  const auto& weights = flow_class.close_weights;
  double position = random.DrawFraction() * std::accumulate(weights.begin(), weights.end(), 0.0);
  for (size_t mode = 0; mode < weights.size(); ++mode) {
    position -= weights[mode];
    if (position < 0) return static_cast<CloseMode>(mode);
  }
  return CloseMode::kVmFin;
}

}  // namespace

ScriptContext::ScriptContext(const GeneratorConfig& config, PacketOutput& output)
    : config_(config), recorder_(config, flows_, output) {}

Flow* ScriptContext::CreateFlow(Micros now, Micros scheduled_time, const FlowClass& flow_class,
                                uint32_t vm, const Server& server, RandomStream random,
                                std::optional<uint16_t> inside_port) {
  InsideTuple tuple{vm, flow_class.is_udp, server.endpoint};
  if (!inside_port) inside_port = flows_.FindFreePort(tuple, random.DeriveStream(kInsidePort));
  recorder_.RecordScheduledFlow(scheduled_time, inside_port ? now : kNoTime);
  if (!inside_port) return nullptr;
  tuple.inside_port = *inside_port;

  Flow& flow = flows_.AddFlow(tuple);
  flow.flow_class = &flow_class;
  flow.server = &server;
  flow.random = random;
  flow.record.start = now;
  flow.record.tenant = config_.population.vms[vm].tenant;
  flow.record.host = config_.population.vms[vm].host;
  RandomStream behavior = random.DeriveStream(kBehavior);
  flow.record.is_unanswered = behavior.DrawBernoulli(flow_class.unanswered_fraction);
  flow.close_mode = DrawCloseMode(flow_class, behavior);
  if (!flow_class.is_udp) {
    for (Stream& stream : flow.streams) stream.next_sequence = behavior.DrawBits();
  }
  return &flow;
}

const Flow* ScriptContext::TakeRecentlyClosedFlow(Micros now, const FlowClass& flow_class) {
  std::deque<ClosedFlow>& closed_flows = GetClosedFlows(now, flow_class);
  if (closed_flows.empty() || now - closed_flows.front().time < kTupleReuseAge.begin)
    return nullptr;
  const Flow* flow = flows_.FindFlow(closed_flows.front().flow);
  closed_flows.pop_front();
  return flow;
}

void ScriptContext::AddTimer(Micros time, const Flow& flow, FlowTimer::Kind kind,
                             const Message& message) {
  if (time <= config_.workload.phases.GetEnd())
    timers_.AddTimer(time, {flow.handle, kind, message});
}

void ScriptContext::SetRetransmitTimer(Micros time, Flow& flow, Side sender) {
  flow.GetStream(sender).retransmit_time = time;
  AddTimer(time, flow, FlowTimer::Kind::kRetransmit, {.sender = sender});
}

void ScriptContext::StartLifetime(Micros now, const Flow& flow) {
  const FlowClass& flow_class = *flow.flow_class;
  const Phases& phases = config_.workload.phases;
  RandomStream random = flow.random.DeriveStream(kLifetime);
  const Micros close_time =
      std::max(now, phases.prefill) + FromSeconds(flow_class.lifetime_s.DrawValue(random));
  if (close_time < phases.GetAuditStart()) AddTimer(close_time, flow, FlowTimer::Kind::kLifetime);
  if (flow_class.exchange_interval > 0s) {
    const Micros phase(random.DrawBelow(flow_class.exchange_interval.count()));
    AddTimer(now + phase, flow, FlowTimer::Kind::kExchange);
  }
}

void ScriptContext::FailConnect(Micros now, Flow& flow) {
  flow.record.has_connect_failed = true;
  StopFlow(now, flow);
}

bool ScriptContext::StopIfExpired(Micros now, Flow& flow) {
  if (!flow.record.is_closed && now >= flow.record.end - kExpiryMargin) {
    if (flow.phase != FlowPhase::kStopped && !flow.record.is_established) FailConnect(now, flow);
    StopFlow(now, flow);
  }
  return flow.phase == FlowPhase::kStopped;
}

void ScriptContext::StopFlow(Micros now, Flow& flow) {
  if (std::exchange(flow.phase, FlowPhase::kStopped) == FlowPhase::kStopped) return;
  recorder_.RecordFlowStop(now, flow);
  AddTimer(std::max(now, flow.record.end) + kTupleHoldTime, flow, FlowTimer::Kind::kRelease);
  // A flow that ends by idle expiry is still live, so its tuple cannot start a new flow.
  if (flow.flow_class->tuple_reuse_fraction > 0 && flow.record.is_closed) {
    GetClosedFlows(now, *flow.flow_class).push_back({flow.record.end, flow.handle});
  }
}

void ScriptContext::ReleaseFlow(Micros now, Flow& flow) {
  // A packet that was in flight when the flow stopped may have postponed its end.
  const Micros release_time = flow.record.end + kTupleHoldTime;
  if (now < release_time) {
    AddTimer(release_time, flow, FlowTimer::Kind::kRelease);
    return;
  }
  recorder_.SaveFlow(now, flow);
  flows_.RemoveFlow(flow);
}

std::deque<ScriptContext::ClosedFlow>& ScriptContext::GetClosedFlows(Micros now,
                                                                     const FlowClass& flow_class) {
  std::deque<ClosedFlow>& closed_flows = closed_flows_[&flow_class];
  while (!closed_flows.empty() && now - closed_flows.front().time > kTupleReuseAge.end) {
    closed_flows.pop_front();
  }
  return closed_flows;
}

uint16_t GetPayloadSize(int packet_bytes, bool is_udp) {
  return std::max<int>(packet_bytes - static_cast<int>(GetHeaderSize(is_udp)), kTagSize);
}

uint16_t DrawPayloadSize(const Flow& flow, Side sender, uint32_t index) {
  const FlowClass& flow_class = *flow.flow_class;
  const Burst& burst = sender == flow_class.initiator ? flow_class.request : flow_class.response;
  RandomStream random =
      flow.random.DeriveStream(kFirstPacketSize + uint64_t{index} * 2 + ToNumber(sender));
  const int size_count = burst.max_size_bytes - burst.min_size_bytes + 1;
  return GetPayloadSize(burst.min_size_bytes + static_cast<int>(random.DrawBelow(size_count)),
                        flow_class.is_udp);
}

}  // namespace shardnat::load
