#include "sim/seeds/workload.h"

#include "sim/draw.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr int kWorkloadServerCount = 12;
constexpr int kMaxBurstSize = 6;
constexpr int kMaxEndlessFlowCount = 20;
constexpr double kEndlessProbability = 0.3;
constexpr Duration kConnectTimeout = 800ms;
constexpr Duration kMaxConnectRetryInterval = 300ms;
constexpr size_t kLargePayloadSize = 1340;

}  // namespace

Workload::Workload(Simulation& simulation, Duration mean_flow_interval)
    : simulation_(simulation),
      traffic_(simulation.traffic()),
      random_(simulation.random().Fork()),
      mean_flow_interval_(mean_flow_interval) {
  ScheduleArrival();
}

void Workload::OpenBurst() {
  for (int count = DrawInteger(random_, 1, kMaxBurstSize); count > 0; --count) {
    ScheduleWithin(1ms, [this] { StartFlow(DrawFlowSpec()); });
  }
}

FlowSpec Workload::DrawFlowSpec() {
  const Options& options = simulation_.cluster().options();
  const int tenant = DrawInteger(random_, 1, options.tenant_count);
  FlowSpec spec{.vm = simulation_.GetVm(tenant, DrawInteger(random_, 0, options.host_count - 1)),
                .protocol = DrawElement(random_, {Protocol::kTcp, Protocol::kTcp, Protocol::kTcp,
                                                  Protocol::kUdp, Protocol::kUdp, Protocol::kIcmp}),
                .remote = {GetServerAddress(random_.DrawBelow(kWorkloadServerCount)),
                           DrawElement<uint16_t>(random_, {443, 443, 443, 53})}};
  spec.is_server_silent = spec.protocol == Protocol::kTcp && DrawBool(random_, 0.05);
  spec.icmp_code = spec.remote.port == 53 ? 1 : 0;  // A ping has no other use for the port.
  return spec;
}

void Workload::ScheduleWithin(Duration max_delay, Scheduler::Task task) {
  simulation_.ScheduleAfter(DrawDuration(random_, 0s, max_delay), [this, task = std::move(task)] {
    if (!is_stopped_) task();
  });
}

void Workload::ScheduleArrival() {
  ScheduleWithin(2 * mean_flow_interval_, [this] {
    StartFlow(DrawFlowSpec());
    ScheduleArrival();
  });
}

void Workload::StartFlow(const FlowSpec& spec) {
  Script script{
      .spec = spec,
      .flow = &traffic_.OpenFlow(spec),
      .max_packet_interval = DrawElement<Duration>(random_, {100ms, 400ms, 800ms, 3s}),
      .end_time = simulation_.now() + DrawElement<Duration>(random_, {0s, 10ms, 200ms, 1s})};
  script.spec.inside_port = script.flow->key.inside.port;
  if (endless_flow_count_ < kMaxEndlessFlowCount && DrawBool(random_, kEndlessProbability)) {
    ++endless_flow_count_;
    script.end_time = kNever;
  }
  ScheduleWithin(DrawElement<Duration>(random_, {1ms, 20ms}),
                 [this, script] { ContinueFlow(script); });
}

void Workload::ContinueFlow(const Script& script) {
  const Flow& flow = *script.flow;
  const Time now = simulation_.now();
  const bool has_timed_out = !flow.is_established && now > flow.start_time + kConnectTimeout;
  if (flow.IsClosed() || has_timed_out || now >= script.end_time) return EndFlow(script);

  // A separate statement, because compilers differ in the evaluation order of arguments.
  const auto payload_size = DrawElement<size_t>(random_, {0, 8, 100, kLargePayloadSize});
  traffic_.SendPacket(flow, flow.IsLive(now) ? DrawSide() : Side::kVm, payload_size);
  ScheduleWithin(flow.is_established ? script.max_packet_interval : kMaxConnectRetryInterval,
                 [this, script] { ContinueFlow(script); });
}

void Workload::EndFlow(const Script& script) {
  enum class Ending : uint8_t { kSilence, kReset, kClose, kHalfClose };

  if (script.end_time == kNever) --endless_flow_count_;
  const Flow& flow = *script.flow;
  if (script.spec.is_server_silent) traffic_.AbandonConnect(flow);
  if (flow.key.protocol == Protocol::kTcp && flow.is_established && !flow.IsClosed()) {
    const Ending ending =
        DrawElement(random_, {Ending::kSilence, Ending::kHalfClose, Ending::kReset, Ending::kReset,
                              Ending::kClose, Ending::kClose, Ending::kClose});
    const Side side = DrawSide();
    if (ending == Ending::kReset) traffic_.ResetFlow(flow, side);
    if (ending == Ending::kClose) traffic_.CloseFlow(flow, side);
    if (ending == Ending::kHalfClose) traffic_.SendFin(flow, side);
  }
  ScheduleWithin(DrawElement<Duration>(random_, {10ms, 500ms, 3s}),
                 [this, script] { FollowUpEndedFlow(script); });
}

// Reuses the tuple of a closed connection, or sends a late reply that must reach no other flow.
void Workload::FollowUpEndedFlow(const Script& script) {
  const Flow& flow = *script.flow;
  if (flow.IsClosed() && !flow.is_lost && flow.undelivered_count == 0 && DrawBool(random_, 0.3)) {
    StartFlow(script.spec);
  } else if (simulation_.now() < flow.GetEndTime() + 1s) {
    traffic_.SendPacket(flow, Side::kServer);
  }
}

Side Workload::DrawSide() { return DrawElement(random_, {Side::kVm, Side::kServer}); }

}  // namespace shardnat::sim
