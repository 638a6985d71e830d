#pragma once

#include <span>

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
  struct Config {
    PeerId self;
    Incarnation incarnation = 0;  // Reported to peers. Only shards need one.
    KeyRing keys;                 // Node keys if IsEdge(self.kind), otherwise cluster keys.
    LinkSettings settings;
  };

  // The references must outlive the set. The constructor does not call `handler`.
  LinkSet(Config config, Random random, DatagramSender& sender, EventSink& events,
          LinkHandler& handler);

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
  // Sends everything queued. Returns the time at which RunTimers() is due.
  Time Flush(Time now);

  // Whether packets read from a device at `now` may have been queued during a stall of this worker
  // longer than kMaxPacketAge. Stale packets that arrive on links never reach the handler.
  bool IsDeviceInputStale(Time now);

  LinkSetStatus GetStatus() const;
};

}  // namespace shardnat::wire
