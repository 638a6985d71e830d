#include "wire/link.h"

#include <fmt/core.h>

#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr Duration kMinHelloInterval = 40ms;
// How long a link key outlives the removal of its long-term key, so that a handshake can replace
// it.
constexpr Duration kRetiredKeyLifetime = 2s;
// How long an accepted link, and so the peer's published state, outlives the peer's silence.
constexpr Duration kSilentLinkLifetime = 60s;
// How long a link exists while neither end requests it, or while its first handshake is pending.
constexpr Duration kUnrequestedLinkLifetime = 2s;
// While the worker may have missed input, the check for silence is repeated at this interval, for
// at most this many further timeouts.
constexpr Duration kSilenceRecheckInterval = 1ms;
constexpr int kMaxDeferredTimeoutCount = 4;

HeartbeatSettings SelectHeartbeat(const LinkSetConfig& config, PeerId peer) {
  const bool has_shard = config.self.kind == PeerKind::kShard || peer.kind == PeerKind::kShard;
  return has_shard ? config.settings.shard_heartbeat : config.settings.host_heartbeat;
}

}  // namespace

Link::Link(LinkContext& context, uint16_t index, PeerId peer, Endpoint endpoint,
           Duration heartbeat_phase)
    : context_(context),
      peer_(peer),
      index_(index),
      socket_(GetSocketIndex(context.config.self.kind, peer.kind)),
      endpoint_(endpoint),
      last_receive_time_(context.now),
      quality_(context.config.settings.health_period),
      replay_ring_(context.config.settings.replay_ring_bytes),
      state_exchange_(*this, GetMaxBodySize(context.config.settings.underlay_mtu)),
      heartbeat_(SelectHeartbeat(context.config, peer)),
      heartbeat_phase_(heartbeat_phase),
      instance_(context.random()),
      last_requested_time_(context.now) {}

HandshakeMessage Link::MakeHandshakeMessage() const {
  const ProcessHeartbeat* process = context_.config.process_heartbeat;
  return {
      .link_index = index_,
      .worker_timeout_ms = process ? static_cast<uint32_t>(process->GetWorkerTimeout() / 1ms) : 0,
      .sender = PeerRecord::FromPeerId(context_.config.self),
      .receiver = PeerRecord::FromPeerId(peer_),
      .incarnation = context_.config.incarnation,
      .link_instance = instance_,
      .counter = progress_.sent_counter};
}

void Link::SendHellos() {
  next_hello_time_ = context_.now + kMinHelloInterval;
  for (const HandshakeMessage& hello : keys_.MakeHellos(context_.GetHandshakeKeys(peer_),
                                                        MakeHandshakeMessage(), context_.random)) {
    context_.SendDatagram(endpoint_, socket_, EncodeRecord(hello));
  }
}

void Link::HandleHello(const Key& key, const HandshakeMessage& hello, Endpoint source) {
  // Of two simultaneous handshakes, the one initiated by the lower id proceeds.
  if (keys_.IsAwaitingReply() && context_.config.self < peer_ && source == endpoint_) {
    return SendHellos();
  }
  const HandshakeMessage reply =
      keys_.AnswerHello(key, hello, MakeHandshakeMessage(), context_.random);
  context_.SendDatagram(source, socket_, EncodeRecord(reply));
}

void Link::HandleHelloReply(const Key& key, const HandshakeMessage& reply) {
  const LinkKey* current = keys_.GetCurrent();
  // Each repetition of a hello is answered, so a repeated reply is no sign of an attack.
  if (current != nullptr && current->remote.reply_nonce == reply.reply_nonce) return;
  std::unique_ptr<LinkKey> link_key = keys_.AcceptReply(key, reply);
  if (link_key == nullptr) return context_.drops.Add(LinkDrop::kReplayedDatagram);
  InstallKey(std::move(link_key));
}

void Link::HandleRejection(uint8_t peer_version) {
  if (is_up_ || rejecting_peer_version_ == peer_version) return;
  rejecting_peer_version_ = peer_version;
  const std::string cause =
      peer_version == kProtocolVersion
          ? "it does not have a key of this node"
          : fmt::format("it uses protocol version {}, and this node uses version {}", peer_version,
                        kProtocolVersion);
  context_.events.ReportEvent({Event::Severity::kWarning, "handshake_failed",
                               fmt::format("{} rejected a handshake: {}", ToString(peer_), cause)});
}

void Link::HandleProcessHeartbeat(const ProcessHeartbeatMessage& message) {
  if (!keys_.VerifyProcessHeartbeat(message)) {
    return context_.drops.Add(LinkDrop::kAuthenticationFailed);
  }
  if (!process_heartbeat_window_.Insert(message.counter)) {
    return context_.drops.Add(LinkDrop::kReplayedDatagram);
  }
  last_process_heartbeat_time_ = context_.now;
}

void Link::HandleKeyRingChange() {
  is_key_retired_ = keys_.IsCurrentRetired(context_.GetHandshakeKeys(peer_));
  key_discard_time_ = context_.now + kRetiredKeyLifetime;
}

void Link::InstallKey(std::unique_ptr<LinkKey> key) {
  if (peer_instance_ && peer_instance_ != key->remote.link_instance) ForgetPeer();
  SealBundle();
  peer_instance_ = key->remote.link_instance;
  peer_incarnation_ = key->remote.incarnation;
  keys_.InstallKey(std::move(key));
  if (context_.config.process_heartbeat != nullptr) {
    heartbeat_target_ =
        std::make_shared<ProcessHeartbeat::Target>(*keys_.GetCurrent(), endpoint_, socket_);
    context_.config.process_heartbeat->AddTarget(heartbeat_target_);
  }
  is_key_retired_ = false;
  rejecting_peer_version_.reset();
  next_hello_time_ = context_.now + heartbeat_.GetTimeout();
  context_.counters.Add(LinkCounter::kHandshakes);
  QueueHeartbeat();
}

void Link::ForgetPeer() {
  SealBundle();
  hears_peer_ = false;
  peer_flags_ = 0;
  replay_window_ = {};
  process_heartbeat_window_ = {};
  ack_tracker_ = {};
  peer_clock_ = {};
  replay_monitor_.HandlePeerRestart(context_.now);
  const bool had_state = !GetPeerState().empty();
  state_exchange_.HandlePeerRestart();
  if (is_up_) {
    UpdateState();
  } else if (had_state) {
    context_.handler.OnLinkChange(context_.now, *this);
  }
  damper_ = FlapDamper(context_.config.settings.health_period);
}

Time Link::RunTimers() {
  const Time now = context_.now;
  quality_.Update(now, progress_, is_up_);
  const Time silence_check_time = DetectSilence();
  if (now >= key_discard_time_) {
    key_discard_time_ = kNever;
    SealBundle();
    keys_.DiscardRetired(context_.GetHandshakeKeys(peer_));
    if (keys_.GetCurrent() == nullptr) {
      hears_peer_ = false;
      heartbeat_target_.reset();
    }
  }
  is_held_down_ = damper_.IsHeldDown(now);
  UpdateState();
  if (IsLosingPackets()) context_.RecordPacketLoss(peer_.kind);
  if (now >= next_heartbeat_time_) {
    next_heartbeat_time_ = GetNextMultiple(now, heartbeat_.interval, heartbeat_phase_);
    RunHeartbeatTimer();
  }
  return std::min(next_heartbeat_time_, silence_check_time);
}

void Link::RunHeartbeatTimer() {
  const Time now = context_.now;
  if (is_requested_ || HasPeerFlag(BundleHeader::kRequested)) last_requested_time_ = now;
  const bool needs_handshake = !is_up_ || is_key_retired_ || HasPeerFlag(BundleHeader::kKeyRetired);
  if (!is_requested_ || !needs_handshake) {
    keys_.CancelHello();
  } else if (now >= next_hello_time_) {
    SendHellos();
  }
  state_exchange_.Retransmit();
  if (now - progress_.last_send_time >= heartbeat_.interval / 2) QueueHeartbeat();
}

Time Link::GetSilenceDeadline() const {
  if (!hears_peer_) return kNever;
  const LinkKey* key = keys_.GetCurrent();
  const Duration worker_timeout = (key ? key->remote.worker_timeout_ms : 0) * 1ms;
  // An untrusted host must not choose its own timeout.
  if (worker_timeout == 0s || peer_.kind != PeerKind::kShard) {
    return last_receive_time_ + heartbeat_.GetTimeout();
  }
  const Time last_datagram_time = std::max(last_receive_time_, last_process_heartbeat_time_);
  return std::min(last_receive_time_ + worker_timeout,
                  last_datagram_time + GetProcessTimeout(heartbeat_));
}

Time Link::DetectSilence() {
  const Time now = context_.now;
  const Time deadline = GetSilenceDeadline();
  if (now < deadline) {
    overdue_since_ = kNever;
    return deadline;
  }
  overdue_since_ = std::min(overdue_since_, now);
  if (context_.monitor.MayHaveMissedInput(now, socket_, heartbeat_.interval) &&
      now - overdue_since_ < kMaxDeferredTimeoutCount * heartbeat_.GetTimeout()) {
    return now + kSilenceRecheckInterval;
  }
  hears_peer_ = false;
  peer_detection_time_ = last_receive_time_ + heartbeat_.GetTimeout();
  QueueHeartbeat();  // If only one direction has failed, this tells the peer at once.
  return kNever;
}

bool Link::IsExpired() const {
  if (is_requested_) return false;
  return context_.now - last_requested_time_ > kUnrequestedLinkLifetime ||
         (!hears_peer_ && context_.now - last_receive_time_ > kSilentLinkLifetime);
}

bool Link::IsLosingPackets() const {
  // Any other silent host has usually stopped, or uses its other router.
  const bool is_host_cut_off = has_failed_ && !is_up_ && peer_.kind == PeerKind::kHost &&
                               HasPeerSignal(LinkSignal::kSingleHomed);
  // The end that is not a router selects the link. While it avoids it, only heartbeats are lost.
  const uint8_t selecting_end_flags =
      context_.config.self.kind == PeerKind::kRouter ? peer_flags_ : signals_;
  return ((is_up_ && is_last_bundle_stale_) || quality_.HasLoss() || is_host_cut_off) &&
         (selecting_end_flags & ToNumber(LinkSignal::kAvoid)) == 0;
}

LinkHealth Link::ComputeHealth() const {
  // Packets would expire on a link whose bundles do, so waiting for another link is better.
  if (!is_up_ || is_last_bundle_stale_) return LinkHealth::kDown;
  if (is_degraded_) return LinkHealth::kDegraded;
  if (IsAvoidedByPeer()) return LinkHealth::kAvoidedByPeer;
  return is_held_down_ ? LinkHealth::kHeldDown : LinkHealth::kHealthy;
}

void Link::UpdateState() {
  const bool is_up = hears_peer_ && HasPeerFlag(BundleHeader::kHearsPeer);
  const bool is_degraded =
      is_up && (quality_.IsLossy() || quality_.IsSlow() || HasPeerFlag(BundleHeader::kDegraded));
  if (is_up == is_up_ && is_degraded == is_degraded_) {
    const LinkHealth health = ComputeHealth();
    if (std::exchange(health_, health) != health) {
      context_.handler.OnLinkChange(context_.now, *this);
    }
    return;
  }
  if (is_up_ && !is_up) {
    replay_monitor_.HandleLinkFailure(context_.now, peer_.kind == PeerKind::kRouter);
  }
  if (!is_up) SealBundle();  // Moves the queued frames to the replay ring.
  is_up_ = is_up;
  is_degraded_ = is_degraded;
  rejecting_peer_version_.reset();
  ReportStateChange();
  UpdateHoldDown();
  health_ = ComputeHealth();
  context_.handler.OnLinkChange(context_.now, *this);
  if (is_up) {
    state_exchange_.Retransmit();
  } else {
    ReplayUnacknowledgedFrames();
  }
}

void Link::UpdateHoldDown() {
  if (peer_.kind != PeerKind::kRouter) return;  // Only routers are interchangeable.
  const Time now = context_.now;
  if (!is_up_) {
    damper_.RecordFailure(last_receive_time_);
  } else if (is_degraded_) {
    damper_.RecordDegradation(now);
  } else if (const Duration hold_down = damper_.RecordRecovery(now); hold_down > 0s) {
    context_.events.ReportEvent({Event::Severity::kInfo, "link_held_down",
                                 fmt::format("other routers are preferred to {} for {}",
                                             ToString(peer_), FormatDuration(hold_down))});
  }
  is_held_down_ = damper_.IsHeldDown(now);
}

void Link::ReportStateChange() {
  if (!is_requested_ && !HasPeerFlag(BundleHeader::kRequested)) return;
  const bool is_healthy = is_up_ && !is_degraded_;
  has_failed_ |= !is_healthy;
  if (!has_failed_) return;
  if (!is_up_) context_.counters.Add(LinkCounter::kLinkFailures);
  const std::string_view state = GetName(GetStatus().state);
  context_.events.ReportEvent(
      {is_healthy ? Event::Severity::kInfo : Event::Severity::kWarning,
       fmt::format("link_{}", state),
       fmt::format("the link to {} at {} is {}", ToString(peer_), ToString(endpoint_), state)});
}

void Link::ReplayUnacknowledgedFrames() {
  const Duration max_packet_age = context_.config.settings.max_packet_age;
  bool has_outbound_packet = false;
  replay_ring_.Drain([&](Time open_time, MutableBytes frames) {
    const AgeScale age_scale = AgeScale::Create(open_time, max_packet_age);
    while (std::optional<Frame> frame = TakeFrame(frames, age_scale)) {
      if (!IsForwarded(frame->type)) continue;
      if (frame->history.IsExpired(context_.now, max_packet_age)) {
        context_.drops.Add(LinkDrop::kStalePacket);
        continue;
      }
      if (std::exchange(frame->history.is_copy, true)) {
        context_.drops.Add(LinkDrop::kReplayLimit);
        continue;
      }
      context_.counters.Add(LinkCounter::kFramesReplayed);
      if (MarkAsCopy(*frame) && !std::exchange(has_outbound_packet, true)) {
        replay_monitor_.RecordReplay(context_.now);
      }
      context_.handler.OnUnacknowledgedFrame(context_.now, *frame);
    }
  });
}

LinkStatus Link::GetStatus() const {
  LinkStatus status{peer_, endpoint_, LinkState::kDown};
  if (is_up_) {
    status.state = is_degraded_ ? LinkState::kDegraded : LinkState::kUp;
  } else if (hears_peer_) {
    status.state = LinkState::kOneWay;
  } else if (rejecting_peer_version_) {
    status.peer_version = *rejecting_peer_version_;
    status.state = status.peer_version == kProtocolVersion ? LinkState::kKeyMismatch
                                                           : LinkState::kVersionMismatch;
  }
  return status;
}

}  // namespace shardnat::wire
