#pragma once

#include <deque>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "slice/admission.h"
#include "slice/emitter.h"
#include "slice/holder_scan.h"
#include "slice/holder_summaries.h"
#include "slice/overflow.h"
#include "slice/replicated_table.h"
#include "slice/wait_queues.h"

namespace shardnat::slice {

// The owner's side of a slice, which exists for one epoch. It takes each packet to its session, to
// the next slice of its lookup or to admission, and resumes packets when what they wait for occurs.
class PacketPath final : private SessionObserver, private PacketProcessor {
 public:
  // Starts the ownership of `table`.
  PacketPath(Time now, Epoch epoch, replication::OwnershipCause cause, SliceContext& context,
             ReplicatedTable& table, replication::Log& log);
  PacketPath(const PacketPath&) = delete;
  PacketPath& operator=(const PacketPath&) = delete;

  // Returns the waiting packets to the worker and ends the ownership. It must be the last call.
  void StopOwning(Time now);

  void HandleMapChange();
  void HandleFrames(Time now, std::span<const wire::Frame> frames);
  void HandleCommit(Time now, replication::LogIndex commit_index);
  Time Poll(Time now, InputState input_state);

  Admission& admission() { return admission_; }
  const WaitQueues& queues() const { return queues_; }

 private:
  // The SYN-ACK or the renewal in the queue `key` waits for the commit of `log_index`, or for a
  // confirmation of the epoch that is no older than `min_confirmation_time`.
  struct UpdateWait {
    QueueKey key;
    replication::LogIndex log_index;
    Time min_confirmation_time;
  };

  // Defined in packet_path.cc: a packet's way from its frame to its session.
  void HandleBatch(Time now, std::span<const wire::Frame> frames);
  // Returns true if `frame` holds a packet or fragment to process. Otherwise consumes it.
  bool DecodeFrame(Time now, const wire::Frame& frame, TransitPacket& packet);
  void HandleSliceMessage(Time now, const wire::Frame& frame);
  void HandleFragment(Time now, TransitPacket& packet);
  void ProcessPacket(Time now, TransitPacket& packet) override;
  // `session` is the flow's, or null. A SYN that `follows_commit` needs no further barrier.
  void ProcessOutbound(Time now, TransitPacket& packet, nat::Session* session,
                       bool follows_commit = false);
  void ProcessInbound(Time now, TransitPacket& packet);
  // Returns true if it has queued or dropped the inbound `packet`.
  bool DelayForHandshake(Time now, const TransitPacket& packet, const nat::Session& session);
  void ContinueLookup(Time now, TransitPacket& packet);
  void TakeLookupStep(Time now, const TransitPacket& packet, const LookupStep& step);
  bool TryReferPacket(Time now, const TransitPacket& packet) override;
  bool MayHaveMoved(const TransitPacket& packet) const override {
    return overflow_.MayHaveMoved(packet);
  }
  void RaiseVersionFloor(MapVersion version);
  bool HasCurrentMap() const;

  // Defined in packet_path_waiting.cc: the start and the end of each wait.
  void QueuePacket(Time now, QueueKey key, const TransitPacket& packet,
                   replication::LogIndex barrier = 0);
  void QueueForSession(Time now, const TransitPacket& packet, const nat::Session& session);
  void HandleSessionConfirmed(Time now, nat::Session& session) override;
  void HandleSessionRemoved(Time now, nat::SessionId id, TenantId tenant) override;
  // If `packet` is the first in the queue `key`, it waits for the last record logged.
  void QueueForUpdate(Time now, QueueKey key, const TransitPacket& packet);
  void QueueForRenewal(Time now, const TransitPacket& packet, nat::Session& session);
  void EndFrontUpdateWait(Time now);
  void EndConfirmedUpdateWaits(Time now);
  void ReleaseBarriers(Time now, replication::LogIndex commit_index);
  void ResetUnknownFlow(Time now, const TransitPacket& packet);
  // Without a lease every packet counts as expired.
  void DiscardExpiredPackets(Time now);
  void DiscardPacketsUpTo(Time now, Time last_start_time);
  bool IsTimeoutARefusal(QueueKey key, const TransitPacket& packet) const;
  // Processes some packets of the only queue of `cause` again. Returns the time of its next call.
  Time ResumeWaiters(Time now, WaitCause cause);

  SliceContext& context_;
  ReplicatedTable& table_;
  nat::SessionTable& sessions_;
  nat::SessionLogger& logger_;
  nat::PacketTracker& tracker_;
  replication::Log& log_;
  WaitQueues queues_;
  Emitter emitter_;
  Admission admission_;
  SummarySource summary_source_;
  HolderScan holder_scan_;
  HolderSummaries holder_summaries_;
  Overflow overflow_;

  std::deque<UpdateWait> update_waits_;
  // Pending sessions whose first packet was refused. They are deleted unless a retry arrives.
  absl::flat_hash_set<nat::SessionId> refused_session_ids_;
};

}  // namespace shardnat::slice
