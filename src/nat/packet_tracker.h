#pragma once

#include "nat/session_logger.h"
#include "nat/session_table.h"

namespace shardnat::nat {

// Applies packets to the idle time of an owner's sessions. A change of the IdleState is logged at
// once, and the rest in a checkpoint. See journal/session-checkpoints.md.
class PacketTracker {
 public:
  PacketTracker(SessionTable& table, SessionLogger& logger)
      : table_(table), logger_(logger), lifetimes_(table.lifetimes()) {}

  // Makes the unconfirmed `session` live and returns true if `packet` proves that it was in use.
  static bool ConfirmByPacket(Session& session, const packet::PacketView& packet,
                              Direction direction);
  // Logs the Update for which a packet must wait if NeedsRenewalFor() is true.
  void StartRenewal(Time now, Session& session);
  // Call it when that Update is committed, or when a successor that lacks it would be kLagging.
  void FinishRenewal(Time now, Session& session);
  // If so, replies must be dropped, so that the session expires only after its endpoints' timeout.
  static bool IsVmUnreachable(const Session& session) {
    return ReachabilityChecks::IsUnreachable(session);
  }

  // These two refresh the idle time of the live `session`: for a packet that the worker translates,
  // and for the last one that the fast path of either replica has translated.
  void TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                   Direction direction);
  void TrackActivity(Time now, Session& session, Time last_packet_time);

  // Applies a takeover with Inheritance::kLagging to `session`, unless that has been done.
  void AdoptIfOutdated(Time now, Session& session);
  // Returns the index of its record.
  uint64_t ChangeIdleState(Time now, Session& session, IdleState state);
  // Clears Session::is_expiring.
  void CancelExpiry(Time now, Session& session);

 private:
  Tick ToTick(Time time) const { return table_.clock().ToTick(time); }
  void RecordPacket(Time now, Session& session, Tick packet_tick);

  SessionTable& table_;
  SessionLogger& logger_;
  SessionLifetimes& lifetimes_;
};

}  // namespace shardnat::nat
