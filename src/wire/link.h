#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "wire/flap_damper.h"
#include "wire/frame.h"
#include "wire/link_context.h"
#include "wire/link_keys.h"
#include "wire/link_quality.h"
#include "wire/peer.h"
#include "wire/peer_clock.h"
#include "wire/replay_ring.h"
#include "wire/replay_window.h"
#include "wire/state_exchange.h"

namespace shardnat::wire {

// Ordered from worst to best.
enum class LinkHealth : uint8_t {
  kDown,
  kDegraded,
  kAvoidedByPeer,  // See Link::IsAvoidedByPeer().
  kHeldDown,       // See FlapDamper.
  kHealthy,
};

// An authenticated, unreliable channel to one peer. Frames may be lost or reordered, but a link
// never delivers one twice. Owned by a LinkSet.
class Link {
 public:
  // `heartbeat_phase` offsets the times at which the link's timers run.
  Link(LinkContext& context, uint16_t index, PeerId peer, Endpoint endpoint,
       Duration heartbeat_phase);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  PeerId GetPeer() const { return peer_; }
  // Of the last handshake; 0 before the first.
  Incarnation GetPeerIncarnation() const { return peer_incarnation_; }
  // Whether both directions work.
  bool IsUp() const { return is_up_; }
  // Whether the link loses or delays datagrams for a reason other than overload of either end.
  bool IsDegraded() const { return is_degraded_; }
  LinkHealth GetHealth() const { return health_; }
  // The signal is part of every bundle until it is changed.
  void SetSignal(LinkSignal signal, bool is_set);
  // As of the last bundle, also while the link is down.
  bool HasPeerSignal(LinkSignal signal) const { return HasPeerFlag(ToNumber(signal)); }
  // Whether the peer signals LinkSignal::kAvoid, or may do so by now: since the link was down,
  // every bundle has been late.
  bool IsAvoidedByPeer() const { return HasPeerSignal(LinkSignal::kAvoid) || is_recovery_late_; }
  // Whether the link is in use, and the peer's packets are lost or arrive stale.
  bool IsLosingPackets() const;
  Time GetLastReceiveTime() const { return last_receive_time_; }
  // The peer's worker has run at or after this time, however long its bundles were queued.
  Time GetPeerActivityTime() const { return peer_activity_time_; }
  // Whether the peer has more input than it can read.
  bool IsPeerOverloaded() const { return HasPeerFlag(BundleHeader::kOverloaded); }
  // The approximate size of the frames retained for replay.
  size_t GetUnacknowledgedByteCount() const { return replay_ring_.GetByteCount(); }
  // If this end has found the peer silent: when a peer that was cut off at the same moment has
  // waited for its own timeout, which may be longer.
  Time GetPeerDetectionTime() const { return peer_detection_time_; }
  LinkStatus GetStatus() const;
  const ReplayMonitor& replay_monitor() const { return replay_monitor_; }

  // Starts loading the members that sending and receiving use: those before `replay_ring_`.
  void PrefetchState() const {
    PrefetchRange(
        this, reinterpret_cast<const char*>(&replay_ring_) - reinterpret_cast<const char*>(this));
  }

  // Queues a frame until LinkSet::Flush() and returns its body for the caller to fill before the
  // next call on any link of the set. Works on a link that is down too. The frame is dropped and
  // counted if no handshake has completed or `body_size` exceeds GetMaxBodySize().
  MutableBytes AppendFrame(FrameType type, size_t body_size, TransitHistory history = {},
                           uint8_t pass_count = 0) {
    const size_t frame_size = kFramePrefixSize + body_size;
    if (frame_size > bundle_capacity_ && !OpenBundle(frame_size)) return DropFrame(body_size);
    bundle_capacity_ -= frame_size;
    bundle_has_forwarded_frame_ |= IsForwarded(type);
    StoreUnaligned(cursor_, FramePrefix{ToNumber(type), pass_count, history.is_copy,
                                        age_scale_.EncodeAge(history.first_arrival_time),
                                        static_cast<uint16_t>(body_size)});
    return {std::exchange(cursor_, cursor_ + frame_size) + kFramePrefixSize, body_size};
  }

  // Returns the queued copy of `payload`, which the caller may modify as for AppendFrame().
  template <typename Header>
  MutableBytes SendFrame(const Header& header, Bytes payload = {}) {
    const MutableBytes body =
        AppendFrame(Header::kType, Header::kWireSize + payload.size(), GetHistory(header));
    std::memcpy(body.data(), &header, Header::kWireSize);
    std::copy(payload.begin(), payload.end(), body.data() + Header::kWireSize);
    return body.subspan(Header::kWireSize);
  }
  void SendMessage(FrameType type, Bytes body) {
    std::ranges::copy(body, AppendFrame(type, body.size()).data());
  }
  // `pass_count` is at most 3.
  void ForwardFrame(const Frame& frame, uint8_t pass_count = 0) {
    std::ranges::copy(frame.body,
                      AppendFrame(frame.type, frame.body.size(), frame.history, pass_count).data());
  }
  // Makes the next flush start with this link if the outbound `packet`, of at least kMinPacketSize
  // bytes, is a SYN or is not TCP. A first packet has the longest path, and its sender waits for
  // it.
  void PrioritizeIfFirstPacket(Bytes packet);
  bool HasFirstPacket() const { return has_first_packet_; }

  // Replaces the value that this end publishes. The peer eventually receives the latest value,
  // whole, also after its own restart. Does nothing if the value is unchanged.
  void PublishState(Bytes state) { state_exchange_.Publish(state); }
  // The peer's published value. Kept while the link is down; empty after the peer restarts.
  Bytes GetPeerState() const { return state_exchange_.GetPeerState(); }

 private:
  friend class LinkSet;

  // Sending, in link_send.cc.
  bool OpenBundle(size_t frame_size);
  MutableBytes DropFrame(size_t body_size);
  void SealBundle();
  uint8_t GetLocalFlags() const;
  void QueueHeartbeat();
  DatagramTrain GetTrain() const;
  // Returns what is queued. The bytes are valid until any link of the set appends a frame.
  DatagramTrain FinishTrain();

  // Receiving, in link_receive.cc.
  void ReceiveBundle(const Datagram& datagram, const BundleHeader& header);
  std::optional<uint64_t> AuthenticateBundle(Endpoint source, Bytes message);
  // Returns a time on the local clock that is no later than the opening of the bundle.
  Time GetOpenTime(const BundleHeader& header, uint64_t ack) const;
  void DeliverFrames(MutableBytes frames, uint64_t counter, Time open_time);

  // Handshake, timers and state changes, in link.cc.
  HandshakeMessage MakeHandshakeMessage() const;
  void SendHellos();
  void HandleHello(const Key& key, const HandshakeMessage& hello, Endpoint source);
  void HandleHelloReply(const Key& key, const HandshakeMessage& reply);
  void HandleRejection(uint8_t peer_version);
  void HandleProcessHeartbeat(const ProcessHeartbeatMessage& message);
  void HandleKeyRingChange();
  void InstallKey(std::unique_ptr<LinkKey> key);
  void ForgetPeer();
  // Returns the time of the next call.
  Time RunTimers();
  void RunHeartbeatTimer();
  Time GetSilenceDeadline() const;
  Time DetectSilence();
  bool IsExpired() const;
  LinkHealth ComputeHealth() const;
  void UpdateState();
  void UpdateHoldDown();
  void ReportStateChange();
  void ReplayUnacknowledgedFrames();
  void PrefetchKey() const {
    if (const LinkKey* key = keys_.GetCurrent())
      PrefetchRange(key, offsetof(LinkKey, remote.sender));
  }
  bool HasShardAtEitherEnd() const {
    return peer_.kind == PeerKind::kShard || context_.config.self.kind == PeerKind::kShard;
  }
  bool HasPeerFlag(uint8_t flag) const { return (peer_flags_ & flag) != 0; }

  LinkContext& context_;
  const PeerId peer_;
  const uint16_t index_;
  const SocketIndex socket_;
  Endpoint endpoint_;

  // The train that is being built: sealed and padded bundles, then at most one open bundle.
  std::unique_ptr<TrainBuffer> train_;
  uint8_t* open_bundle_ = nullptr;
  uint8_t* cursor_ = nullptr;
  size_t bundle_capacity_ = 0;  // The bytes that remain for frames; 0 if no bundle is open.
  AgeScale age_scale_;          // Of the open bundle.
  Time next_timestamp_time_ = Time::min();
  bool bundle_has_forwarded_frame_ = false;
  bool has_first_packet_ = false;

  bool is_requested_ = false;
  bool hears_peer_ = false;
  bool is_up_ = false;
  bool is_degraded_ = false;
  bool is_key_retired_ = false;
  bool is_last_bundle_stale_ = false;
  bool is_recovery_late_ = false;
  bool is_held_down_ = false;
  LinkHealth health_ = LinkHealth::kDown;
  uint8_t signals_ = 0;
  uint8_t peer_flags_ = 0;
  Time last_receive_time_;
  Time peer_activity_time_ = Time::min();
  std::shared_ptr<ProcessHeartbeat::Target> heartbeat_target_;  // Null if this process has none.
  LinkProgress progress_;
  PeerClock peer_clock_;
  AckTracker ack_tracker_;
  LinkQuality quality_;
  LinkKeys keys_;
  ReplayWindow replay_window_;
  ReplayRing replay_ring_;
  ReplayMonitor replay_monitor_{context_.replay_history,
                                context_.config.self.kind == PeerKind::kShard};
  StateExchange state_exchange_;

  const HeartbeatSettings heartbeat_;
  const Duration heartbeat_phase_;
  const uint64_t instance_;
  FlapDamper damper_{context_.config.settings.health_period};
  std::optional<uint64_t> peer_instance_;
  Incarnation peer_incarnation_ = 0;
  std::optional<uint8_t> rejecting_peer_version_;  // Set while the peer rejects handshakes.
  bool has_failed_ = false;                        // Whether the link has ever gone down.
  Time next_heartbeat_time_ = Time::min();
  Time last_process_heartbeat_time_ = Time::min();  // Received from the peer.
  ReplayWindow process_heartbeat_window_;
  Time peer_detection_time_ = Time::min();
  Time next_hello_time_ = Time::min();
  Time overdue_since_ = kNever;     // When the peer's silence was first seen to exceed the timeout.
  Time last_requested_time_;        // When either end last requested the link.
  Time key_discard_time_ = kNever;  // When the link keys of removed long-term keys expire.
};

// The callbacks of a LinkSet. They may send on any link, and call Connect() and Disconnect().
class LinkHandler {
 public:
  virtual ~LinkHandler() = default;

  // `frame` points into a datagram given to LinkSet::Receive() and is valid as long as that is, so
  // a handler can collect frames and process them as a batch after Receive() returns.
  virtual void OnFrame(Time now, Link& link, const Frame& frame) = 0;

  // GetHealth() or GetPeerState() has changed. A restart of the peer always shows as down,
  // then up. A link is destroyed only while it is down and not requested by Connect().
  virtual void OnLinkChange(Time now, Link& link) = 0;

  // The replay. A link to a shard retains each IsForwarded() frame until the shard acknowledges it.
  // When the link goes down, this is called after OnLinkChange() for each retained frame that is
  // within the bounds of its TransitHistory, oldest first. `frame` is valid only during the call.
  virtual void OnUnacknowledgedFrame(Time /*now*/, const Frame& /*frame*/) {}
};

}  // namespace shardnat::wire
