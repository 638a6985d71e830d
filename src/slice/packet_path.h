#pragma once

#include "slice/lookup_executor.h"
#include "slice/packet_verdict.h"
#include "slice/renewal_waits.h"
#include "slice/wait_limiter.h"

namespace shardnat::slice {

// Takes the fragment `packet`. Returns the whole packet if that completes it, and then marks
// `packet` as a copy if any fragment was one.
std::optional<packet::StoredPacket> ReassemblePacket(Time now, SliceContext& context,
                                                     nat::SessionTable& sessions,
                                                     TransitPacket& packet);

// Gives the fragments of recent, incomplete packets back to the worker, for the next owner.
void ReturnIncompletePackets(Time now, SliceContext& context, Emitter& emitter);

// Finds the session of each packet of an owner, and executes the packet's PacketVerdict.
class PacketPath {
 public:
  PacketPath(SliceContext& context, ReplicatedTable& table, replication::Log& log,
             WaitLimiter& wait_limiter, RenewalWaits& renewal_waits, Emitter& emitter,
             LookupExecutor& lookups, Admission& admission, CloseNotices& close_notices)
      : context_(context),
        table_(table),
        sessions_(table.sessions()),
        logger_(table.nat().logger()),
        tracker_(table.nat().tracker()),
        log_(log),
        wait_limiter_(wait_limiter),
        renewal_waits_(renewal_waits),
        emitter_(emitter),
        lookups_(lookups),
        admission_(admission),
        close_notices_(close_notices) {}

  // Validates and reassembles a packet that has just arrived. Its view may be invalid.
  void ReceivePacket(Time now, TransitPacket& packet);
  // For a valid, whole packet, also after a wait.
  void ProcessPacket(Time now, TransitPacket& packet);

 private:
  void HandleFragment(Time now, TransitPacket& packet);
  void ChangeSession(Time now, const TransitPacket& packet, nat::Session& session);
  void HandleHostAnswer(Time now, const TransitPacket& answer, nat::Session& session);
  void WaitForNumber(Time now, TransitPacket& packet, nat::Session& session);
  // `session` is that for which `verdict` was given.
  void ExecuteVerdict(Time now, PacketVerdict verdict, TransitPacket& packet,
                      nat::Session* session);

  SliceContext& context_;
  ReplicatedTable& table_;
  nat::SessionTable& sessions_;
  nat::SessionLogger& logger_;
  nat::PacketTracker& tracker_;
  replication::Log& log_;
  WaitLimiter& wait_limiter_;
  RenewalWaits& renewal_waits_;
  Emitter& emitter_;
  LookupExecutor& lookups_;
  Admission& admission_;
  CloseNotices& close_notices_;
};

}  // namespace shardnat::slice
