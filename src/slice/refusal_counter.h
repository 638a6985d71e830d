#pragma once

#include <deque>

#include "slice/holder_scan.h"
#include "slice/replicated_table.h"
#include "slice/slice_context.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

// A copy opens no session in this last part of `first_packet_timeout`. An owner can therefore know
// when the original times out that no successor has admitted a copy.
inline constexpr Duration kCopyAdmissionMargin = 100ms;

// Counts the refusals of one ownership. A replay can present a packet again, so a packet counts as
// refused only once no copy of it can have another result, and otherwise as a drop. See
// journal/refusal-counts.md.
class RefusalCounter {
 public:
  RefusalCounter(Time now, SliceContext& context, ReplicatedTable& table, replication::Log& log,
                 const HolderScan& holder_scan, bool follows_reset)
      : context_(context),
        table_(table),
        log_(log),
        holder_scan_(holder_scan),
        start_time_(now),
        follows_reset_(follows_reset) {}

  // Call it with each outbound packet. Counts a drop and returns true if a copy was refused, or
  // if it is a first packet from before the reset with which this ownership began.
  bool TryDropRefusedCopy(Time now, const TransitPacket& packet);
  // Call it before the outbound `packet` is translated or relayed.
  void RecordForwarding(Time now, const TransitPacket& packet);
  // Call it before `packet` is relayed with a confirmed miss, after which its home may admit it.
  void RecordConfirmedMiss(Time now, const TransitPacket& packet);

  // For a refusal that waits for a commit.

  // Makes this replica drop the copies of `packet`, and every later owner too after a commit.
  void RememberRefusal(Time now, const TransitPacket& packet);
  // Reverts RememberRefusal() on this replica.
  void ForgetRefusal(const TransitPacket& packet);
  // Counts a drop instead, and returns false, if a copy of `packet` may have had a session.
  bool TryCountCommittedRefusal(Time now, const TransitPacket& packet, Refusal reason);

  // For a packet that cannot wait.

  // Counts `packet` as `refusal` in a later Poll(), or as `drop` if it could not open a session.
  void AbandonPacket(Time now, const TransitPacket& packet, Refusal refusal, Drop drop);
  // The same for a first packet in overload, but much cheaper: no replica remembers it.
  void ShedPacket(Time now, const TransitPacket& packet);
  // Counts a bounded number of those packets. Returns the time of the next call.
  Time Poll(Time now);
  // Counts the rest. The next owner may get their copies, so the unconfirmed ones are drops.
  void StopOwning();

 private:
  struct PendingRefusal {
    packet::FlowKey flow;
    Refusal refusal;
    Drop drop;
    bool is_remembered;  // By RememberRefusal().
    uint64_t fingerprint;
    // An owner that takes over after this time translates no copy of the packet.
    Time final_time;
  };

  bool PrecedesOwnership(const TransitPacket& packet) const {
    return packet.header.history.first_arrival_time < start_time_;
  }
  // Whether another slice may translate or refuse a copy of `packet` that never arrives here.
  bool CanCopyBypassSlice(const TransitPacket& packet) const;
  void AddPendingRefusal(const TransitPacket& packet, Refusal refusal, Drop drop, Time final_time,
                         bool is_remembered);
  void RequestConfirmation(Time now);
  void CountOldest(bool is_confirmed);

  SliceContext& context_;
  ReplicatedTable& table_;
  replication::Log& log_;
  const HolderScan& holder_scan_;
  const Time start_time_;
  const bool follows_reset_;
  RefusedPackets arrived_copies_;    // The copies of first packets, whatever their result.
  RefusedPackets forwarded_copies_;  // Those that were translated or relayed.
  RefusedPackets missed_flows_;      // Those of RecordConfirmedMiss().
  Time last_barrier_time_ = Time::min();
  Time confirmation_time_ = Time::min();  // As of that barrier.
  int unanswered_barrier_count_ = 0;      // In a row, and each while the worker was connected.
  std::deque<PendingRefusal> pending_refusals_;
};

}  // namespace shardnat::slice
