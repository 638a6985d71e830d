#pragma once

#include "nat/session_logger.h"
#include "nat/session_table.h"

namespace shardnat::nat {

// Applies packets to the state and the idle time of an owner's sessions. A change of a session's
// timeout is logged at once, and the rest in a checkpoint. See journal/session-checkpoints.md.
class PacketTracker {
 public:
  PacketTracker(SessionTable& table, SessionLogger& logger)
      : table_(table),
        logger_(logger),
        lifetimes_(table.lifetimes()),
        probes_(table.timers().probes()),
        reachability_(table.timers().reachability()) {}

  // For packets that the worker translates.

  // Makes the unconfirmed `session` live and returns true if `packet` proves that it was in use.
  static bool ConfirmByPacket(Session& session, const packet::PacketView& packet,
                              Direction direction);
  // Whether the outbound `packet` is a copy, replayed in a failover, of the SYN that started the
  // connection of `session`. It must not be taken for the start of another connection.
  bool IsReplayedSyn(Time now, const Session& session, const packet::PacketView& packet) const;
  // Prepares the closed, live `session` for the next connection on its tuple. Deletes it, unless a
  // deposed owner or a replaced buddy could still translate that connection: then the session
  // becomes an opening one. It stays established if its close may be stale and the SYN
  // `may_have_copy`, which may have started that connection already.
  void Reopen(Time now, Session& session, bool may_have_copy);
  // See Session::NeedsRenewalFor().
  bool NeedsRenewal(Time now, Session& session, const packet::PacketView& packet) {
    AdoptIfOutdated(now, session);
    return session.NeedsRenewalFor(packet);
  }
  // Logs the Update for which such a packet must wait.
  void StartRenewal(Time now, Session& session);
  // Call it when that Update is committed, or when a successor that lacks it would be kLagging.
  void FinishRenewal(Time now, Session& session);
  // Applies the host's `answer` to a keepalive, unless it is outdated. It refreshes no open
  // session. Returns whether it has closed `session`.
  bool TrackProbeAnswer(Time now, Session& session, const packet::ConnectionProbe& answer);
  // Every query about a closed `session` asks for a report, so such an answer comes from an agent
  // of release 0.5.0. It counts as ConnectionState::kUnknown.
  void TrackAnswerWithoutReport(Time now, Session& session);
  // If so, replies must be dropped, so that the session expires only after its endpoints' timeout.
  bool IsVmUnreachable(const Session& session) const {
    return reachability_.IsUnreachable(session);
  }
  // Refreshes the idle time of `session`, and logs an Update if `packet` opens its connection. An
  // inbound SYN-ACK should then wait for the commit of everything logged so far.
  void TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                   Direction direction);

  // For packets that a fast path has translated.

  // Applies what the fast path of either replica has recorded about the live `session`.
  void TrackActivity(Time now, Session& session, const MirroredActivity& activity);
  // Moves the sequence numbers of the TCP `session` to those of its last segments.
  void CatchUp(Time now, Session& session, const TcpTracker::LastSegments& segments);
  // A FIN, a RST or a DNS message of the live `session` has passed without TrackPacket().
  void TrackMissedEvent(Time now, Session& session);

  // Applies a takeover with Inheritance::kLagging to `session`, unless that has been done.
  void AdoptIfOutdated(Time now, Session& session);
  void ChangeFlowState(Time now, Session& session, FlowState state);
  // Clears Session::is_expiring.
  void CancelExpiry(Time now, Session& session);

 private:
  void VerifyClose(Time now, Session& session, const packet::ConnectionReport& report);
  void RevertIgnoredReset(Time now, Session& session, const TcpTracker::LastSegments& segments);
  Tick ToTick(Time time) const { return table_.clock().ToTick(time); }
  void RecordPacket(Time now, Session& session, Tick packet_tick);
  void TrackSegment(Time now, Session& session, const packet::PacketView& segment,
                    Direction direction);

  SessionTable& table_;
  SessionLogger& logger_;
  SessionLifetimes& lifetimes_;
  ProbeSchedule& probes_;
  ReachabilityChecks& reachability_;
};

}  // namespace shardnat::nat
