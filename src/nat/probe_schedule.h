#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
#include "nat/id_set.h"
#include "nat/session_lifetimes.h"

namespace shardnat::nat {

// Decides when an owner sends a keepalive to the VM of a TCP connection that may have closed
// unnoticed: one that is older than a takeover, or had a close that the tracker could not verify.
// Its state is local to one ownership. journal/connection-probes.md explains the rules.
class ProbeSchedule {
 public:
  // Sessions that are due together are probed within this time, at an even rate.
  static constexpr Duration kSpreadDuration = 20s;

  // `store` and `lifetimes` must outlive this object.
  ProbeSchedule(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena,
                const Settings& settings);

  void StartOwning(Tick tick);
  void RemoveSession(SessionId id) { due_ids_.EraseId(id); }
  // Call it before the tracker of `session` sees the VM's ACK of a probe.
  void RecordAck(const Session& session);

  // When `session` is due for a probe if it stays idle, or kNeverTick.
  Tick GetProbeTick(const Session& session) const;
  // Queues a probe if `session` is due. Returns the tick of the next call, or kNeverTick.
  Tick QueueIfDue(Tick tick, const Session& session);
  // Passes a few of the queued sessions to `send_probe`. Returns the time of the next call.
  Time SendProbes(Time now, Tick tick, absl::FunctionRef<void(Session&)> send_probe);

 private:
  Tick GetIdleStartTick(const Session& session) const {
    return std::max(session.last_packet_tick, ownership_start_tick_);
  }

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  const Tick first_delay_tick_count_;
  const Tick second_delay_tick_count_;
  Tick ownership_start_tick_ = 0;
  std::span<uint8_t> ack_counts_;  // By session: the probes that its VM has acknowledged.
  IdSet due_ids_;
  Time next_step_time_;
};

}  // namespace shardnat::nat
