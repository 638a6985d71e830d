#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/random.h"
#include "wire/link.h"

namespace shardnat::wire {

// All links of one worker of a shard or a router. It accepts a link from every peer that has a
// cluster key.
//
// A NodeCore passes its datagrams to Receive(). Its Poll() calls RunTimers() first and Flush()
// last.
class LinkSet {
 public:
  struct Config {
    PeerId self;
    Incarnation incarnation = 0;  // Reported to peers. Only shards need one.
    KeyRing keys;
    LinkSettings settings{};
  };

  // The references must outlive the set. The constructor does not call `handler`.
  LinkSet(const Config& config, Random random, DatagramSender& sender, EventSink& events,
          LinkHandler& handler);
  LinkSet(const LinkSet&) = delete;
  LinkSet& operator=(const LinkSet&) = delete;

  PeerId GetSelf() const { return context_.self; }
  const LinkSettings& GetSettings() const { return context_.settings; }
  // See WorkerMonitor::IsSaturated().
  bool IsWorkerSaturated(Time now) const { return context_.monitor.IsSaturated(now); }
  int GetWorkerSlowdown(Time now) const { return context_.monitor.GetSlowdown(now); }
  // See LinkHeader::kCongested.
  void SetCongested(bool is_congested) { context_.is_congested = is_congested; }
  LinkSetStatus GetStatus() const;

  // Establishes and maintains a link to `peer`, whose node listens on the base endpoint `base`.
  // Idempotent; a later call may change `base`. Both ends may connect to each other. The reference
  // is valid until Disconnect().
  Link& Connect(PeerId peer, Endpoint base);
  // Revokes Connect(). The link goes down and is destroyed once neither end requests it.
  void Disconnect(PeerId peer);
  // Returns null if there is no link to `peer`. Takes logarithmic time.
  Link* FindLink(PeerId peer);

  // Links whose key is no longer in the ring change to another common key, or close.
  void SetKeys(const KeyRing& keys) { context_.keys.SetClusterKeys(context_.now, keys); }

  void Receive(Time now, std::span<const Datagram> datagrams);
  // Queues heartbeats and detects failures.
  void RunTimers(Time now, InputState input_state);
  // Sends a datagram on every link that is up. It detects no failure, and the worker stays late.
  void SendHeartbeats(Time now);
  // Sends everything queued. Returns the time at which RunTimers() is due.
  Time Flush(Time now);

 private:
  void AdvanceTime(Time now);
  void SendQueuedDatagrams();
  Link& FindOrCreateLink(PeerId peer, Endpoint endpoint);
  void ReceiveDatagram(const Datagram& datagram);
  void ReceiveRejection(const Datagram& datagram);
  void RejectHello(const Datagram& datagram, std::string_view cause);

  LinkContext context_;
  Random random_;
  const Duration heartbeat_phase_;
  std::map<PeerId, Link> links_;  // Handlers add links during an iteration.
  std::vector<DatagramTrain> trains_;
  Time next_heartbeat_time_ = Time::min();
  Time next_timer_time_ = Time::min();
  Time next_rejection_event_time_ = Time::min();
};

}  // namespace shardnat::wire
