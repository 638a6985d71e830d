#pragma once

#include <deque>
#include <vector>

#include "load/traffic/recorder.h"
#include "load/traffic/timer_queue.h"

namespace shardnat::load {

// A connect fails this long after its first packet.
inline constexpr Micros kConnectTimeout = 10s;
// Endpoints abandon a flow whose data has been undelivered for this long.
inline constexpr Micros kDeliveryTimeout = 30s;
// UDP requests and audit packets are repeated at this interval.
inline constexpr Micros kRepeatInterval = 1s;

struct FlowTimer {
  enum class Kind : uint8_t {
    kServerReception,  // `message` has crossed the simulated internet.
    kRetransmit,       // For the stream of `message.sender`.
    kExchange,
    kProbe,
    kLifetime,
    kAudit,
    kRelease,
  };

  FlowHandle flow;
  Kind kind = Kind::kRelease;
  Message message;
};

// The flows and timers of one generator, and the steps that the scripts of all protocols share.
class ScriptContext {
 public:
  ScriptContext(const GeneratorConfig& config, PacketOutput& output);

  const GeneratorConfig& GetConfig() const { return config_; }
  FlowTable& GetFlows() { return flows_; }
  Recorder& GetRecorder() { return recorder_; }
  TimerQueue<FlowTimer>& GetTimers() { return timers_; }

  // Returns nullptr if the VM has no free port for `server`. Sends nothing.
  Flow* CreateFlow(Micros now, Micros scheduled_time, const FlowClass& flow_class, uint32_t vm,
                   const Server& server, RandomStream random,
                   std::optional<uint16_t> inside_port = std::nullopt);
  // Returns a flow of `flow_class` that was closed 1 to 2 s ago, each only once, or nullptr.
  const Flow* TakeRecentlyClosedFlow(Micros now, const FlowClass& flow_class);

  void AddTimer(Micros time, const Flow& flow, FlowTimer::Kind kind, const Message& message = {});
  void SetRetransmitTimer(Micros time, Flow& flow, Side sender);
  // Schedules the periodic exchanges and the close of a flow that has just been established.
  void StartLifetime(Micros now, const Flow& flow);

  void FailConnect(Micros now, Flow& flow);
  // Stops `flow` if it has been idle for its timeout. Returns whether the flow is stopped.
  bool StopIfExpired(Micros now, Flow& flow);
  void StopFlow(Micros now, Flow& flow);
  // Removes a stopped flow from the table once its inside tuple may be reused.
  void ReleaseFlow(Micros now, Flow& flow);

 private:
  struct ClosedFlow {
    Micros time;
    FlowHandle flow;
  };

  std::deque<ClosedFlow>& GetClosedFlows(Micros now, const FlowClass& flow_class);

  const GeneratorConfig& config_;
  FlowTable flows_;
  Recorder recorder_;
  TimerQueue<FlowTimer> timers_;
  absl::flat_hash_map<const FlowClass*, std::deque<ClosedFlow>> closed_flows_;
};

// The payload size of a packet of `packet_bytes`, raised if necessary to hold the tag.
uint16_t GetPayloadSize(int packet_bytes, bool is_udp);

// The payload size of data packet `index` of `sender`. A retransmission gets the same size.
uint16_t DrawPayloadSize(const Flow& flow, Side sender, uint32_t index);

}  // namespace shardnat::load
