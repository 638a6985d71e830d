#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "nat/paced_queue.h"
#include "nat/session_lifetimes.h"

namespace shardnat::nat {

// Decides when an owner sends a keepalive to the host of a TCP connection that may have closed
// unnoticed: one that is older than a takeover, is half closed, or had an unverified close.
// Its state is local to one ownership. journal/connection-probes.md explains the rules.
class ProbeSchedule {
 public:
  // `store` and `lifetimes` must outlive this object.
  ProbeSchedule(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena,
                const Settings& settings);

  void StartOwning(Tick tick);
  void RemoveSession(SessionId id);
  // Voids the answer to the last probe, which a segment of `session` may have crossed.
  void CancelProbe(const Session& session) { GetState(session).pending_probe_tick = 0; }
  // Returns false unless `probe_id` is that of the last probe, and no packet has followed that.
  bool TryRecordAnswer(const Session& session, uint32_t probe_id);
  // 0 if no answer is expected.
  uint32_t GetPendingProbeId(const Session& session) const {
    return GetState(session).pending_probe_tick;
  }

  // When `session` is due for a probe if it stays idle, or kNeverTick.
  Tick GetProbeTick(const Session& session) const;
  // Queues a probe if `session` is due. Returns the tick of the next call, or kNeverTick.
  Tick QueueIfDue(Tick tick, const Session& session);
  // Passes a few of the queued sessions to `send_probe`. Returns the time of the next call.
  Time SendProbes(Time now, Tick tick,
                  absl::FunctionRef<void(const Session&, uint32_t probe_id)> send_probe);

 private:
  struct State {
    Tick pending_probe_tick;  // Also the probe's id. 0 if no answer is expected.
    Tick ack_tick;            // Of the first of the `ack_count` answered probes.
    uint8_t ack_count;        // At most 2.
  };

  State& GetState(const Session& session) const { return states_[store_.GetId(session)]; }
  // Of this ownership.
  uint8_t GetAckCount(const Session& session) const;

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  const Tick first_delay_tick_count_;
  const Tick second_delay_tick_count_;
  Tick ownership_start_tick_ = 0;
  std::span<State> states_;
  PacedQueue queue_;
  PacedQueue closed_queue_;  // Their expiry waits for the answer, so it follows the rate of closes.
};

}  // namespace shardnat::nat
