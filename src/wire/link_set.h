#pragma once

#include <functional>
#include <memory>
#include <queue>
#include <span>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/node_core.h"
#include "base/random.h"
#include "wire/keys.h"
#include "wire/link.h"
#include "wire/link_settings.h"
#include "wire/link_status.h"

namespace shardnat::wire {

// All links of one worker. It accepts a link from every peer that proves a key.
//
// A NodeCore passes its datagrams to Receive(). Its Poll() calls RunTimers() first and Flush()
// last. Acknowledgment is automatic: datagrams sent after a Flush() acknowledge what was received
// before it, so a frame is acknowledged only after the output that it caused has been sent.
class LinkSet {
 public:
  using Config = LinkSetConfig;

  // The references must outlive the set. The constructor does not call `handler`.
  LinkSet(Config config, Random random, DatagramSender& sender, EventSink& events,
          LinkHandler& handler);
  LinkSet(const LinkSet&) = delete;
  LinkSet& operator=(const LinkSet&) = delete;

  PeerId GetSelf() const { return context_.config.self; }
  const LinkSettings& GetSettings() const { return context_.config.settings; }

  // Establishes and maintains a link to `peer`, whose node listens on the base endpoint `base`.
  // Idempotent; a later call may change `base`. Both ends may connect to each other. The reference
  // is valid until Disconnect().
  Link& Connect(PeerId peer, Endpoint base);
  // Revokes Connect(). The link goes down and is destroyed once neither end requests it.
  void Disconnect(PeerId peer);
  // Returns null if there is no link to `peer`. Takes logarithmic time.
  Link* FindLink(PeerId peer);

  // Links whose key is no longer in the ring change to another common key without loss, or close.
  void SetKeys(KeyRing keys);

  void Receive(Time now, std::span<const Datagram> datagrams);
  // Queues heartbeats and handshakes and detects failures.
  void RunTimers(Time now, InputState input_state);
  // Sends everything queued. Returns the time at which RunTimers() is due. A shard that still holds
  // frames passes the earliest of their arrival times, which delays their acknowledgment by up to
  // 30 ms.
  Time Flush(Time now, Time oldest_held_arrival = kNever);

  // Whether packets read from a device at `now` may have been queued during a stall of this worker
  // longer than max_packet_age. Stale packets that arrive on links never reach the handler.
  bool IsDeviceInputStale(Time now);

  // When packets from a peer of kind `sender` were last discarded for their age, or were being lost
  // on a link that is in use. Time::min() if never.
  Time GetLastLossTime(PeerKind sender) const { return context_.last_loss_times[ToNumber(sender)]; }
  // Whether an outbound packet that reached this shard at `arrival_time` and is not marked as a
  // copy has one. `origin` must be unknown if the packet may have been on another link to a shard
  // before.
  CopyStatus GetCopyStatus(FrameOrigin origin, Time arrival_time) const;

  bool IsWorkerStarved() const { return context_.monitor.IsStarved(); }

  LinkSetStatus GetStatus() const;

 private:
  using Timer = std::pair<Time, uint16_t>;  // A deadline and a link index.

  void AdvanceTime(Time now);
  Link& CreateLink(PeerId peer, Endpoint endpoint);
  void DestroyLink(Link& link);
  Link* FindLinkByIndex(uint16_t index) const;
  void PrefetchLinks(std::span<const Datagram> batch) const;
  void ReceiveDatagram(const Datagram& datagram);
  void ReceiveHandshake(const Datagram& datagram);
  void ReceiveRejection(const Datagram& datagram);
  void RejectHello(const Datagram& datagram, std::string_view cause);

  LinkContext context_;
  const Duration heartbeat_phase_;
  std::vector<std::unique_ptr<Link>> links_;  // By link index; null where the index is free.
  std::vector<uint16_t> free_indexes_;
  absl::btree_map<PeerId, Link*> links_by_peer_;
  absl::btree_map<Endpoint, PeerId> requested_peers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;  // One for each link.
  std::vector<DatagramTrain> trains_;
  Time next_rejection_event_time_ = Time::min();
};

}  // namespace shardnat::wire
