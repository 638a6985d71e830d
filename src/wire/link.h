#pragma once

#include <optional>
#include <vector>

#include "base/node_core.h"
#include "wire/frame_queue.h"
#include "wire/link_keys.h"
#include "wire/link_quality.h"
#include "wire/link_session.h"
#include "wire/link_settings.h"
#include "wire/silence_detector.h"
#include "wire/state_exchange.h"
#include "wire/worker_monitor.h"

namespace shardnat::wire {

class Link;

// The callbacks of a LinkSet. They may send on any link, and call Connect() and Disconnect().
class LinkHandler {
 public:
  virtual ~LinkHandler() = default;

  virtual void OnFrame(Time now, Link& link, const Frame& frame) = 0;
  // IsUp(), IsDegraded() or GetPeerState() has changed. A restart of the peer always shows as down,
  // then up. A link is destroyed only while it is down and not requested by Connect().
  virtual void OnLinkChange(Time now, Link& link) = 0;
};

// The state that a LinkSet shares with its links.
struct LinkContext {
  // Sends one datagram at once.
  void SendDatagram(Endpoint destination, SocketIndex socket, Bytes bytes) {
    const DatagramTrain train{destination, socket, static_cast<uint16_t>(bytes.size()), bytes};
    sender.Send({&train, 1});
  }

  const PeerId self;
  const Incarnation incarnation;
  const LinkSettings settings;
  LinkKeys keys;
  DatagramSender& sender;
  EventSink& events;
  LinkHandler& handler;
  WorkerMonitor monitor{settings};
  bool is_congested = false;
  Time now{};
  Counters<LinkCounter> counters{};
  Counters<LinkDrop> drops{};
  std::vector<Link*> links_to_flush{};
  std::vector<Link*> links_with_deferred_frames{};
};

// An authenticated, unreliable channel to one peer. Frames may be lost or reordered, but a link
// never delivers one twice. Owned by a LinkSet.
class Link {
 public:
  // `nonce` is random.
  Link(LinkContext& context, PeerId peer, Endpoint endpoint, uint64_t nonce);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  PeerId GetPeer() const { return peer_; }
  // Of the last handshake; 0 before the first.
  Incarnation GetPeerIncarnation() const { return peer_incarnation_; }
  // Whether both directions work.
  bool IsUp() const { return is_up_; }
  // Whether the link loses or delays datagrams for a reason other than overload of either end.
  bool IsDegraded() const { return is_degraded_; }
  bool IsPeerCongested() const { return HasPeerFlag(LinkHeader::kCongested); }
  // The peer's worker has run at or after this time, however long its datagrams were queued.
  Time GetPeerActivityTime() const { return session_.GetPeerActivityTime(); }
  // The peer's worker has read a datagram that this end sent at this time.
  Time GetAcknowledgedTime() const { return session_.GetAcknowledgedTime(); }
  // The peer's clock at `now`, less the transit time of its latest datagram. Needs IsUp().
  Time EstimatePeerTime(Time now) const { return session_.EstimatePeerTime(now); }
  LinkStatus GetStatus() const;

  // Queues a frame until LinkSet::Flush(), also on a link that is down. The frame is dropped and
  // counted if no handshake has completed or `body` exceeds GetMaxBodySize().
  void SendMessage(FrameType type, Bytes body);
  // The same, but the frame waits for the link's next other frame, or a full datagram, for up to
  // `max_delay`.
  void DeferMessage(FrameType type, Bytes body, Duration max_delay);

  // Replaces the value that this end publishes. The peer eventually receives the latest value,
  // whole, also after its own restart. Does nothing if the value is unchanged.
  void PublishState(Bytes state);
  // The peer's published value. Kept while the link is down; empty after the peer restarts.
  Bytes GetPeerState() const { return state_exchange_.GetPeerState(); }

 private:
  friend class LinkSet;

  // `key` has signed the datagram.
  void ReceiveDatagram(Endpoint source, const LinkKey& key, const LinkHeader& header, Bytes frames);
  void HandleRejection(uint8_t peer_version);
  // Returns the time of the next check for silence.
  Time RunTimers(bool is_heartbeat_due);
  bool IsExpired() const;
  void ForgetPeer();
  void QueueHeartbeat();
  void Flush(std::vector<DatagramTrain>& trains);

  // Returns false if the frame is dropped.
  bool QueueFrame(FrameType type, Bytes body);
  void AdoptPeer(Endpoint source, const LinkKey& key, const LinkHeader& header);
  void DeliverFrames(Bytes frames);
  void SendEmptyDatagram(Endpoint destination, const LinkKey& key, const SessionHeader& session);
  void SealDatagram(const LinkKey& key, const SessionHeader& session, MutableBytes datagram,
                    size_t frames_size);
  void UpdateState();
  void ReportStateChange();
  bool HasPeerFlag(uint8_t flag) const { return (peer_flags_ & flag) != 0; }

  LinkContext& context_;
  const PeerId peer_;
  const SocketIndex socket_;
  Endpoint endpoint_;

  LinkSession session_;
  SilenceDetector silence_;
  LinkQuality quality_;
  FrameQueue frame_queue_;
  StateExchange state_exchange_;

  // Of the peer's latest datagram.
  LinkKey peer_key_{};
  Incarnation peer_incarnation_ = 0;
  uint8_t peer_flags_ = 0;
  std::optional<uint8_t> rejecting_peer_version_;  // Set while the peer rejects handshakes.

  bool is_requested_ = false;
  Time last_requested_time_;  // By either end.
  bool needs_flush_ = false;
  Time flush_deadline_ =
      kNever;  // Unless it is kNever, the link is in `links_with_deferred_frames`.
  bool is_up_ = false;
  bool is_degraded_ = false;
  bool has_failed_ = false;  // Whether the link has ever been degraded or gone down.
};

}  // namespace shardnat::wire
