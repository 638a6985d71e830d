#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "nat/paced_queue.h"
#include "nat/session_lifetimes.h"

namespace shardnat::nat {

// Decides when an owner sends a keepalive to the VM of a TCP connection that may have closed
// unnoticed: one that is older than a takeover, is half closed, or had an unverified close.
// Its state is local to one ownership. journal/connection-probes.md explains the rules.
class ProbeSchedule {
 public:
  // `store` and `lifetimes` must outlive this object.
  ProbeSchedule(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena,
                const Settings& settings);

  void StartOwning(Tick tick);
  void RemoveSession(SessionId id);
  bool HasRecentProbe(Tick tick, const Session& session) const {
    return tick < GetState(session).answer_deadline;
  }
  // Whether the VM's `segment` is merely an ACK that a recent probe has caused.
  bool IsAnswer(Tick tick, const Session& session, const packet::PacketView& segment) const;
  // Whether the VM's `segment` is the RST that a recent probe causes, whatever has followed that.
  bool IsResetOfRecentProbe(Tick tick, const Session& session,
                            const packet::PacketView& segment) const;
  // Call it before the tracker of `session` sees the VM's ACK of a probe.
  void RecordAck(Tick tick, const Session& session);

  // When `session` is due for a probe if it stays idle, or kNeverTick.
  Tick GetProbeTick(const Session& session) const;
  // Queues a probe if `session` is due. Returns the tick of the next call, or kNeverTick.
  Tick QueueIfDue(Tick tick, const Session& session);
  // Passes a few of the queued sessions to `send_probe`. Returns the time of the next call.
  Time SendProbes(Time now, Tick tick,
                  absl::FunctionRef<void(Session&, TcpTracker::Probe)> send_probe);

 private:
  struct State {
    Tick answer_deadline;  // These two are of the last probe.
    uint32_t probe_ack;
    Tick ack_tick;      // Of the last ACK of a probe.
    uint8_t ack_count;  // At most 2.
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
};

}  // namespace shardnat::nat
