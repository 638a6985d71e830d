#pragma once

#include <span>

#include "base/counters.h"
#include "fabric/forwarder.h"
#include "fabric/hold_queue.h"
#include "fabric/route_table.h"

namespace shardnat::fabric {

// The packets that the worker forwards itself: the XDP program's exceptions and the replayed
// copies.
class PacketPath {
 public:
  // The references must outlive the path.
  PacketPath(const Settings& settings, const TableSet& tables, const RouteTable& routes,
             tunnel::DatagramBatch& output);

  // Both take untrusted bytes. `packet` must not exceed the tunnel MTU.
  void ForwardDatagram(Time now, Time arrival_time, Endpoint source, Bytes datagram);
  void ForwardPlainPacket(Time now, Time arrival_time, Bytes packet);

  // Takes the copies that `replays` name from the rings. Poll() sends them.
  void QueueCopies(std::span<const NextHopSet::Replay> replays);
  void HandleRouteChange();
  // Returns the time of the next call.
  Time Poll(Time now);

  // Includes the outcomes in the XDP program.
  void AddCounters(CounterMap& counters, CounterMap& drops) const;

 private:
  void ApplyVerdict(Time now, Time arrival_time, Verdict& verdict, Bytes body);
  void AnswerProbe(Time now, Endpoint source, Bytes probe);
  void SendDatagram(Time now, Verdict& verdict, Bytes body);
  bool TrySendHeldDatagram(Time now, const HeldDatagram& datagram);
  bool TrySendCopy(Time now, const HeldDatagram& copy);
  void Count(Outcome outcome) const {
    CountOutcome(tables_.cpus[tables_.GetWorkerCpuIndex()], outcome);
  }

  const TableSet tables_;
  const RouteTable& routes_;
  tunnel::DatagramBatch& output_;
  // Separate, so that a flood for a slice without a route displaces no copy.
  HoldQueue held_datagrams_;
  HoldQueue copies_;
  bool needs_another_poll_ = false;  // See Verdict::wakes_worker.
  uint64_t held_count_ = 0;
  uint64_t replayed_count_ = 0;
  uint64_t ring_overflow_count_ = 0;
  uint64_t queue_full_count_ = 0;
  uint64_t unknown_prefix_count_ = 0;
};

}  // namespace shardnat::fabric
