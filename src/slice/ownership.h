#pragma once

#include <deque>

#include "slice/holder_scan.h"
#include "slice/packet_path.h"

namespace shardnat::slice {

// The owner's side of a slice, which exists for one epoch. It connects the owner's parts, and gives
// them their messages, commits and timers.
class Ownership final : private SessionObserver, private PacketProcessor {
 public:
  // Starts the ownership of `table`.
  Ownership(Time now, Epoch epoch, replication::OwnershipCause cause, SliceContext& context,
            ReplicatedTable& table, replication::Log& log);
  Ownership(const Ownership&) = delete;
  Ownership& operator=(const Ownership&) = delete;

  // Returns the waiting packets to the worker and ends the ownership. It must be the last call.
  void StopOwning(Time now);

  void HandleMapChange();
  void HandleVmChange(VmId vm);
  void HandleMessage(Time now, tunnel::TopicHeader header, Bytes message);
  void HandleCommit(Time now, replication::LogIndex commit_index);
  Time Poll(Time now, InputState input_state);

  // See fastpath::SliceEntry::sole_holder_version.
  MapVersion GetSoleHolderVersion() const;

  void PrefetchTenant(TenantId tenant) const override { admission_.PrefetchTenant(tenant); }

  replication::Log& log() const { return log_; }
  PacketPath& packet_path() { return packet_path_; }
  AddressPolicy& address_policy() { return address_policy_; }
  Admission& admission() { return admission_; }
  const WaitQueues& queues() const { return queues_; }

 private:
  void HandleSessionConfirmed(Time now, nat::Session& session, bool is_new) override;
  void HandleCountChange(TenantId tenant) override {
    admission_.quotas().RecordCountChange(tenant);
  }
  void HandleSessionRemoved(Time now, nat::SessionId id, TenantId tenant) override;
  void ProcessPacket(Time now, TransitPacket& packet) override {
    packet_path_.ProcessPacket(now, packet);
  }
  bool TryReferPacket(Time now, const TransitPacket& packet) override {
    return lookups_.TryReferPacket(now, packet);
  }
  bool MayHaveMoved(const TransitPacket& packet) const override {
    return overflow_.MayHaveMoved(packet);
  }

  // Counts a refusal and returns true if `packet` is a first packet that has waited too long.
  bool TryRefuseLatePacket(Time now, const TransitPacket& packet);
  // Removes the packets at the front of `key` that TryRefuseLatePacket() refuses, up to the first
  // that is not of the session `id`. Returns whether a packet of that session remains.
  bool RefuseLatePackets(Time now, QueueKey key, nat::SessionId id);
  // Returns false if `message` is malformed.
  bool HandleAnnouncement(Bytes message);
  bool HasCurrentMap() const;
  // Processes some packets of the only queue of `cause` again. Returns the time of its next call.
  Time ResumeWaiters(Time now, WaitCause cause);

  SliceContext& context_;
  ReplicatedTable& table_;
  nat::SessionTable& sessions_;
  replication::Log& log_;
  // Each is acknowledged at the commit of its index.
  std::deque<std::pair<replication::LogIndex, tunnel::AttachmentMessage>> announcements_;
  WaitQueues queues_;
  Emitter emitter_;
  SummarySource summary_source_;
  HolderScan holder_scan_;
  Admission admission_;
  HolderSummaries holder_summaries_;
  AddressPolicy address_policy_{context_, table_, log_};
  Overflow overflow_;
  WaitLimiter wait_limiter_{context_, queues_, emitter_, admission_};
  RenewalWaits renewal_waits_{context_, table_, log_, queues_, *this};
  CloseNotices close_notices_{context_, table_, log_};
  LookupExecutor lookups_{context_,      table_,        log_,       queues_,
                          wait_limiter_, emitter_,      admission_, holder_summaries_,
                          overflow_,     close_notices_};
  PacketPath packet_path_{context_, table_,   log_,       wait_limiter_, renewal_waits_,
                          emitter_, lookups_, admission_, close_notices_};
};

}  // namespace shardnat::slice
