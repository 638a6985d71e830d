#pragma once

#include <cstring>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/frame.h"
#include "wire/peer.h"

namespace shardnat::wire {

// An authenticated, unreliable channel to one peer. Frames may be lost or reordered, but a link
// never delivers one twice. Owned by a LinkSet.
class Link {
 public:
  PeerId GetPeer() const;
  // Of the last handshake; 0 before the first.
  Incarnation GetPeerIncarnation() const;
  // Whether both directions work.
  bool IsUp() const;
  // Whether the link loses or delays datagrams for a reason other than overload of either end.
  bool IsDegraded() const;

  // Queues a frame until LinkSet::Flush() and returns its body for the caller to fill before the
  // next call on any link of the set. Works on a link that is down too. The frame is dropped and
  // counted if no handshake has completed or `body_size` exceeds GetMaxBodySize().
  MutableBytes AppendFrame(FrameType type, size_t body_size, uint8_t pass_count = 0);

  // Returns the queued copy of `payload`, which the caller may modify as for AppendFrame().
  template <typename Header>
  MutableBytes SendFrame(const Header& header, Bytes payload = {}) {
    const MutableBytes body = AppendFrame(Header::kType, Header::kWireSize + payload.size());
    std::memcpy(body.data(), &header, Header::kWireSize);
    std::copy(payload.begin(), payload.end(), body.data() + Header::kWireSize);
    return body.subspan(Header::kWireSize);
  }
  void SendMessage(FrameType type, Bytes body);
  void ForwardFrame(const Frame& frame) { SendMessage(frame.type, frame.body); }

  // Replaces the value that this end publishes. The peer eventually receives the latest value,
  // whole, also after its own restart. Does nothing if the value is unchanged.
  void PublishState(Bytes state);
  // The peer's published value. Kept while the link is down; empty after the peer restarts.
  Bytes GetPeerState() const;
};

// The callbacks of a LinkSet. They may send on any link, and call Connect() and Disconnect().
class LinkHandler {
 public:
  virtual ~LinkHandler() = default;

  // `frame` points into a datagram given to LinkSet::Receive() and is valid as long as that is, so
  // a handler can collect frames and process them as a batch after Receive() returns.
  virtual void OnFrame(Time now, Link& link, const Frame& frame) = 0;

  // IsUp(), IsDegraded() or GetPeerState() has changed. A restart of the peer always shows as down,
  // then up. A link is destroyed only while it is down and not requested by Connect().
  virtual void OnLinkChange(Time now, Link& link) = 0;

  // The replay. A link to a shard retains each IsForwarded() frame until the shard acknowledges it.
  // When the link goes down, this is called after OnLinkChange() for each retained frame, oldest
  // first. `frame` is valid only during the call.
  virtual void OnUnacknowledgedFrame(Time /*now*/, const Frame& /*frame*/) {}
};

}  // namespace shardnat::wire
