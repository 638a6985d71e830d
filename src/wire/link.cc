#include "wire/link.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

namespace shardnat::wire {
namespace {

// How long an accepted link, and so the peer's published state, outlives the peer's silence.
constexpr Duration kSilentLinkLifetime = 60s;
// How long a link exists while neither end requests it, or while its first handshake is pending.
constexpr Duration kUnrequestedLinkLifetime = 2s;

}  // namespace

Link::Link(LinkContext& context, PeerId peer, Endpoint endpoint, uint64_t nonce)
    : context_(context),
      peer_(peer),
      socket_(GetSocketIndex(context.self.kind, peer.kind)),
      endpoint_(endpoint),
      session_(nonce),
      silence_(context.now, context.settings.shard_heartbeat.GetTimeout()),
      quality_(context.settings.health_period),
      frame_queue_(context.settings.underlay_mtu - kUnderlayHeaderSize),
      state_exchange_(GetMaxBodySize(context.settings.underlay_mtu),
                      [this](Bytes message) { SendMessage(FrameType::kState, message); }),
      last_requested_time_(context.now) {}

bool Link::QueueFrame(FrameType type, Bytes body) {
  if (!session_.HasPeer()) {
    context_.drops.Add(LinkDrop::kLinkNotEstablished);
    return false;
  }
  if (body.size() > GetMaxBodySize(context_.settings.underlay_mtu)) {
    context_.drops.Add(LinkDrop::kOversizeFrame);
    return false;
  }
  frame_queue_.AppendFrame(type, body);
  return true;
}

void Link::SendMessage(FrameType type, Bytes body) {
  if (QueueFrame(type, body)) QueueHeartbeat();
}

void Link::DeferMessage(FrameType type, Bytes body, Duration max_delay) {
  if (!QueueFrame(type, body)) return;
  if (frame_queue_.HasFullDatagram()) return QueueHeartbeat();
  if (flush_deadline_ == kNever) context_.links_with_deferred_frames.push_back(this);
  flush_deadline_ = std::min(flush_deadline_, context_.now + max_delay);
}

void Link::PublishState(Bytes state) {
  if (state_exchange_.SetState(state) && is_up_) state_exchange_.SendUnacknowledgedChunks();
}

void Link::QueueHeartbeat() {
  if (!std::exchange(needs_flush_, true)) context_.links_to_flush.push_back(this);
}

void Link::Flush(std::vector<DatagramTrain>& trains) {
  needs_flush_ = false;
  if (std::exchange(flush_deadline_, kNever) != kNever) {
    std::erase(context_.links_with_deferred_frames, this);
  }
  const LinkKey& key = context_.keys.SelectKey(peer_key_);
  const auto seal = [&](MutableBytes datagram, size_t frames_size) {
    SealDatagram(key, session_.MakeHeader(context_.now), datagram, frames_size);
  };
  frame_queue_.TakeTrains(endpoint_, socket_, seal, trains);
}

void Link::SendEmptyDatagram(Endpoint destination, const LinkKey& key,
                             const SessionHeader& session) {
  std::array<uint8_t, kDatagramOverhead> datagram;
  SealDatagram(key, session, datagram, /*frames_size=*/0);
  context_.SendDatagram(destination, socket_, datagram);
}

void Link::SealDatagram(const LinkKey& key, const SessionHeader& session, MutableBytes datagram,
                        size_t frames_size) {
  const WorkerMonitor& monitor = context_.monitor;
  const uint8_t flags = (silence_.HearsPeer() ? LinkHeader::kHearsPeer : 0) |
                        (is_requested_ ? LinkHeader::kRequested : 0) |
                        (quality_.IsLossy() ? LinkHeader::kDegraded : 0) |
                        (monitor.IsOverloaded(context_.now) ? LinkHeader::kOverloaded : 0) |
                        (context_.is_congested ? LinkHeader::kCongested : 0);
  StoreUnaligned(datagram.data(),
                 LinkHeader{.type = is_up_ ? DatagramType::kData : DatagramType::kHello,
                            .flags = flags,
                            .slowdown = static_cast<uint8_t>(monitor.GetSlowdown(context_.now)),
                            .frames_size = static_cast<uint32_t>(frames_size),
                            .sender = PeerRecord::FromPeerId(context_.self),
                            .receiver = PeerRecord::FromPeerId(peer_),
                            .incarnation = context_.incarnation,
                            .session = session});
  SignDatagram(key, datagram);
  context_.counters.Add(LinkCounter::kDatagramsSent);
}

void Link::ReceiveDatagram(Endpoint source, const LinkKey& key, const LinkHeader& header,
                           Bytes frames) {
  const Time now = context_.now;
  switch (session_.ClassifyHeader(header.session)) {
    case LinkSession::Verdict::kNeedsReply:
      return SendEmptyDatagram(source, key, session_.MakeReply(now, header.session));
    case LinkSession::Verdict::kReplayed:
      return context_.drops.Add(LinkDrop::kReplayedDatagram);
    case LinkSession::Verdict::kNewPeer:
      // A replaced process can still run. A restart can also lower the incarnation, by the clock.
      if (header.incarnation < peer_incarnation_ && silence_.HearsPeer()) {
        return context_.drops.Add(LinkDrop::kUnexpectedPeer);
      }
      AdoptPeer(source, key, header);
      break;
    case LinkSession::Verdict::kCurrent:
      break;
  }
  if (header.session.counter == 0) return;
  const std::optional<uint64_t> advance = session_.AcceptHeader(now, header.session);
  if (!advance) return context_.drops.Add(LinkDrop::kReplayedDatagram);
  if (*advance > 0) {
    peer_flags_ = header.flags;
    peer_key_ = key;
    silence_.SetSlowdown(std::clamp<int>(header.slowdown, 1, WorkerMonitor::kMaxSlowdown));
  }
  // What an outage has lost says nothing about the link after it.
  quality_.RecordDatagram(
      silence_.HearsPeer() ? *advance : 1,
      HasPeerFlag(LinkHeader::kOverloaded) || context_.monitor.IsOverloaded(now));
  if (!silence_.HearsPeer()) QueueHeartbeat();
  silence_.RecordDatagram(now);
  UpdateState();
  DeliverFrames(frames);
}

void Link::DeliverFrames(Bytes frames) {
  while (const std::optional<Frame> frame = TakeFrame(frames)) {
    if (frame->type != FrameType::kState) {
      context_.handler.OnFrame(context_.now, *this, *frame);
    } else if (state_exchange_.HandleMessage(frame->body)) {
      context_.handler.OnLinkChange(context_.now, *this);
    }
  }
  if (!frames.empty()) context_.drops.Add(LinkDrop::kMalformedDatagram);
}

void Link::AdoptPeer(Endpoint source, const LinkKey& key, const LinkHeader& header) {
  ForgetPeer();
  session_.AdoptPeer(context_.now, header.session);
  if (!is_requested_) endpoint_ = source;
  peer_key_ = key;
  peer_incarnation_ = header.incarnation;
  rejecting_peer_version_.reset();
  context_.counters.Add(LinkCounter::kHandshakes);
  QueueHeartbeat();
}

void Link::ForgetPeer() {
  silence_.ForgetPeer();
  peer_flags_ = 0;
  const bool had_state = !GetPeerState().empty();
  state_exchange_.HandlePeerRestart();
  if (is_up_) {
    UpdateState();
  } else if (had_state) {
    context_.handler.OnLinkChange(context_.now, *this);
  }
  frame_queue_.Clear();
}

void Link::HandleRejection(uint8_t peer_version) {
  if (is_up_ || rejecting_peer_version_ == peer_version) return;
  rejecting_peer_version_ = peer_version;
  const std::string cause =
      peer_version == GetProtocolVersion()
          ? "it does not have a key of this node"
          : fmt::format("it uses protocol version {}, and this node uses version {}", peer_version,
                        GetProtocolVersion());
  context_.events.ReportEvent({Event::Severity::kWarning, "handshake_failed",
                               fmt::format("{} rejected a handshake: {}", ToString(peer_), cause)});
}

Time Link::RunTimers(bool is_heartbeat_due) {
  const Time now = context_.now;
  const Duration interval = context_.settings.shard_heartbeat.interval;
  quality_.TakeSampleIfDue(now, session_, is_up_);
  const bool heard_peer = silence_.HearsPeer();
  const Time check_time =
      silence_.Poll(now, context_.monitor.MayHaveMissedInput(now, socket_, interval));
  // If only one direction has failed, this tells the peer at once.
  if (heard_peer != silence_.HearsPeer()) QueueHeartbeat();
  UpdateState();
  if (is_requested_ || HasPeerFlag(LinkHeader::kRequested)) last_requested_time_ = now;
  if (!is_heartbeat_due && session_.GetLastSendTime() != Time::min()) return check_time;

  if (is_up_) state_exchange_.SendUnacknowledgedChunks();
  // The source of a hello that nothing has confirmed gets only the reply.
  if (!is_requested_ && !session_.HasPeer()) return check_time;
  if (session_.GetLastSendTime() <= now - interval / 2) QueueHeartbeat();
  // The peer may lack the selected key.
  for (const LinkKey& key : context_.keys.GetKeys()) {
    if (!is_up_ && key != context_.keys.SelectKey(peer_key_)) {
      SendEmptyDatagram(endpoint_, key, session_.MakeHeader(now));
    }
  }
  return check_time;
}

bool Link::IsExpired() const {
  if (is_requested_) return false;
  return context_.now - last_requested_time_ > kUnrequestedLinkLifetime ||
         (!silence_.HearsPeer() &&
          context_.now - silence_.GetLastReceiveTime() > kSilentLinkLifetime);
}

void Link::UpdateState() {
  const bool is_up = silence_.HearsPeer() && HasPeerFlag(LinkHeader::kHearsPeer);
  const bool is_degraded =
      is_up && (quality_.IsLossy() || quality_.IsSlow() || HasPeerFlag(LinkHeader::kDegraded));
  if (is_up == is_up_ && is_degraded == is_degraded_) return;
  is_up_ = is_up;
  is_degraded_ = is_degraded;
  rejecting_peer_version_.reset();
  ReportStateChange();
  context_.handler.OnLinkChange(context_.now, *this);
  if (is_up) state_exchange_.SendUnacknowledgedChunks();
}

void Link::ReportStateChange() {
  if (!is_requested_ && !HasPeerFlag(LinkHeader::kRequested)) return;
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

LinkStatus Link::GetStatus() const {
  LinkStatus status{.peer = peer_,
                    .endpoint = endpoint_,
                    .peer_incarnation = peer_incarnation_,
                    .is_requested = is_requested_};
  if (is_up_) {
    status.state = is_degraded_ ? LinkState::kDegraded : LinkState::kUp;
  } else if (silence_.HearsPeer()) {
    status.state = LinkState::kOneWay;
  } else if (rejecting_peer_version_) {
    status.peer_version = *rejecting_peer_version_;
    status.state = status.peer_version == GetProtocolVersion() ? LinkState::kKeyMismatch
                                                               : LinkState::kVersionMismatch;
  }
  return status;
}

}  // namespace shardnat::wire
