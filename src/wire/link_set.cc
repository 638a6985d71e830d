#include "wire/link_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "absl/container/inlined_vector.h"
#include "base/check.h"
#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr size_t kMaxLinkCount = std::numeric_limits<uint16_t>::max();
// Hosts and upstream peers cannot use up the indexes that shards and routers need, and accepted
// links cannot use up those that Connect() needs.
constexpr size_t kMaxLinkCountForEdge = 32'768;
constexpr size_t kMaxLinkCountForAccept = 49'152;

// Links with consecutive indexes share a heartbeat phase. That saves wakeups, while thousands of
// heartbeats are still spread over the interval.
constexpr int kLinksPerPhase = 16;
constexpr Duration kPhaseStep = 3700us;

// Fewer links stay in the CPU cache anyway.
constexpr size_t kMinLinkCountForPrefetch = 32;
constexpr size_t kPrefetchBatchSize = 16;

constexpr Duration kMaxAckDelay = 30ms;
constexpr Duration kRejectionEventInterval = 10s;

bool IsValidPeer(PeerId peer) {
  if (peer.worker >= kMaxWorkerCount) return false;
  switch (peer.kind) {
    case PeerKind::kShard:
      return peer.node <= std::numeric_limits<std::underlying_type_t<ShardId>>::max();
    case PeerKind::kRouter:
      return peer.node < kMaxRouterCount;
    case PeerKind::kHost:
      return peer.worker == 0;
    case PeerKind::kUpstream:
      return true;
  }
  return false;
}

bool MayLink(PeerId self, PeerId peer) {
  if (!IsValidPeer(peer) || peer == self) return false;
  return self.kind == PeerKind::kRouter || peer.kind == PeerKind::kRouter ||
         (self.kind == PeerKind::kShard && peer.kind == PeerKind::kShard);
}

// Each train delays those behind it by microseconds. After the first packets themselves come the
// log and its acks, for which first packets wait.
void OrderForSending(std::span<Link*> links) {
  // NOLINTNEXTLINE(bugprone-nondeterministic-pointer-iteration-order): no address is compared.
  const auto others = std::partition(links.begin(), links.end(),
                                     [](const Link* link) { return link->HasFirstPacket(); });
  std::partition(others, links.end(),
                 [](const Link* link) { return link->GetPeer().kind == PeerKind::kShard; });
}

}  // namespace

LinkSet::LinkSet(Config config, Random random, DatagramSender& sender, EventSink& events,
                 LinkHandler& handler)
    : context_{std::move(config), std::move(random), sender, events, handler},
      heartbeat_phase_(context_.random.DrawBelow(Duration(1s).count())) {}

Link& LinkSet::Connect(PeerId peer, Endpoint base) {
  const PeerId self = context_.config.self;
  SHARDNAT_CHECK(MayLink(self, peer));
  const Endpoint endpoint =
      GetWorkerEndpoint(base, peer.worker, GetSocketIndex(peer.kind, self.kind));
  Link* link = FindLink(peer);
  if (link == nullptr) link = &CreateLink(peer, endpoint);
  if (link->is_requested_ && link->endpoint_ == endpoint) return *link;
  Disconnect(peer);
  link->is_requested_ = true;
  link->endpoint_ = endpoint;
  requested_peers_[endpoint] = peer;
  return *link;
}

void LinkSet::Disconnect(PeerId peer) {
  Link* link = FindLink(peer);
  if (link == nullptr || !link->is_requested_) return;
  link->is_requested_ = false;
  requested_peers_.erase(link->endpoint_);
}

Link* LinkSet::FindLink(PeerId peer) {
  const auto entry = links_by_peer_.find(peer);
  return entry == links_by_peer_.end() ? nullptr : entry->second;
}

void LinkSet::SetKeys(KeyRing keys) {
  if (keys == context_.config.keys) return;
  context_.config.keys = std::move(keys);
  for (const auto& [peer, link] : links_by_peer_) link->HandleKeyRingChange();
}

void LinkSet::Receive(Time now, std::span<const Datagram> datagrams) {
  AdvanceTime(now);
  context_.counters.Add(LinkCounter::kDatagramsReceived, datagrams.size());
  const bool should_prefetch = links_.size() >= kMinLinkCountForPrefetch;
  while (!datagrams.empty()) {
    const auto batch = datagrams.first(std::min(datagrams.size(), kPrefetchBatchSize));
    datagrams = datagrams.subspan(batch.size());
    if (should_prefetch) PrefetchLinks(batch);
    for (const Datagram& datagram : batch) ReceiveDatagram(datagram);
  }
}

void LinkSet::RunTimers(Time now, InputState input_state) {
  AdvanceTime(now);
  context_.monitor.RecordPoll(now, input_state);
  while (!timers_.empty() && timers_.top().first <= now) {
    Link& link = *links_[timers_.top().second];
    timers_.pop();
    const Time deadline = link.RunTimers();
    if (link.IsExpired()) {
      link.hears_peer_ = false;
      link.UpdateState();  // The handler may respond with Connect(), which cancels the expiry.
    }
    if (link.IsExpired()) {
      DestroyLink(link);
    } else {
      timers_.emplace(deadline, link.index_);
    }
  }
}

Time LinkSet::Flush(Time now, Time oldest_held_arrival) {
  AdvanceTime(now);
  if (!context_.links_to_flush.empty()) {
    trains_.clear();
    OrderForSending(context_.links_to_flush);
    for (Link* link : context_.links_to_flush) trains_.push_back(link->FinishTrain());
    context_.links_to_flush.clear();
    context_.sender.Send(trains_);
  }
  ++context_.output_progress.flush_count;
  // The delay must stay well below that at which the peer considers the link slow.
  const Duration max_ack_delay =
      std::min(kMaxAckDelay, context_.config.settings.health_period / 16);
  context_.output_progress.oldest_held_arrival = std::max(oldest_held_arrival, now - max_ack_delay);

  Time deadline = timers_.empty() ? kNever : std::max(now, timers_.top().first);
  if (context_.monitor.IsDeviceInputStale(now)) deadline = now;
  context_.monitor.SetDeadline(deadline);
  return deadline;
}

bool LinkSet::IsDeviceInputStale(Time now) {
  AdvanceTime(now);
  return context_.monitor.IsDeviceInputStale(now);
}

CopyStatus LinkSet::GetCopyStatus(FrameOrigin origin, Time arrival_time) const {
  const auto entry = links_by_peer_.find(ToPeerId(origin.router));
  if (entry != links_by_peer_.end()) {
    return entry->second->replay_monitor().GetCopyStatus(origin.bundle_number);
  }
  // A packet and its copies exist for at most `max_packet_age`.
  const Duration max_packet_age = context_.config.settings.max_packet_age;
  if (context_.replay_history.last_time >= arrival_time - max_packet_age) {
    return CopyStatus::kMayHaveCopy;
  }
  return context_.now >= arrival_time + max_packet_age ? CopyStatus::kUnique
                                                       : CopyStatus::kNotYetKnown;
}

LinkSetStatus LinkSet::GetStatus() const {
  LinkSetStatus status;
  for (const auto& [peer, link] : links_by_peer_) status.links.push_back(link->GetStatus());
  context_.counters.AddTo(status.counters);
  context_.drops.AddTo(status.drops);
  return status;
}

void LinkSet::AdvanceTime(Time now) {
  // The notices of a replay during a stall have not been read yet.
  if (now - context_.now > context_.config.settings.max_packet_age / 2) {
    context_.replay_history.last_time = now;
  }
  context_.now = now;
  context_.monitor.RecordActivity(now);
}

Link& LinkSet::CreateLink(PeerId peer, Endpoint endpoint) {
  if (free_indexes_.empty()) {
    SHARDNAT_CHECK(links_.size() < kMaxLinkCount);
    free_indexes_.push_back(static_cast<uint16_t>(links_.size()));
    links_.emplace_back();
  }
  const uint16_t index = free_indexes_.back();
  free_indexes_.pop_back();
  const Duration phase = heartbeat_phase_ + index / kLinksPerPhase * kPhaseStep;
  links_[index] = std::make_unique<Link>(context_, index, peer, endpoint, phase);
  links_by_peer_[peer] = links_[index].get();
  timers_.emplace(Time::min(), index);
  return *links_[index];
}

void LinkSet::DestroyLink(Link& link) {
  const uint16_t index = link.index_;
  links_by_peer_.erase(link.peer_);
  link.ForgetPeer();
  std::erase(context_.links_to_flush, &link);
  links_[index].reset();
  free_indexes_.push_back(index);
}

Link* LinkSet::FindLinkByIndex(uint16_t index) const {
  return index < links_.size() ? links_[index].get() : nullptr;
}

void LinkSet::PrefetchLinks(std::span<const Datagram> batch) const {
  absl::InlinedVector<const Link*, kPrefetchBatchSize> links;
  for (const Datagram& datagram : batch) {
    const auto header = DecodeRecord<BundleHeader>(datagram.bytes);
    const Link* link = header ? FindLinkByIndex(header->link_index) : nullptr;
    if (link == nullptr || (!links.empty() && links.back() == link)) continue;
    link->PrefetchState();
    links.push_back(link);
  }
  for (const Link* link : links) link->PrefetchKey();
}

void LinkSet::ReceiveDatagram(const Datagram& datagram) {
  const Bytes bytes = datagram.bytes;
  if (bytes.size() < sizeof(Rejection)) return context_.drops.Add(LinkDrop::kMalformedDatagram);
  const auto type = static_cast<DatagramType>(bytes[1]);
  if (bytes[0] != kProtocolVersion) {
    context_.drops.Add(LinkDrop::kVersionMismatch);
    if (type == DatagramType::kHello) {
      RejectHello(datagram,
                  fmt::format("it uses protocol version {}, and this node uses version {}",
                              bytes[0], kProtocolVersion));
    }
    return ReceiveRejection(datagram);
  }
  if (type == DatagramType::kRejection) return ReceiveRejection(datagram);
  if (type == DatagramType::kHello || type == DatagramType::kHelloReply) {
    return ReceiveHandshake(datagram);
  }
  if (type == DatagramType::kProcessHeartbeat && bytes.size() == sizeof(ProcessHeartbeatMessage)) {
    const auto message = LoadUnaligned<ProcessHeartbeatMessage>(bytes.data());
    Link* link = FindLinkByIndex(message.link_index);
    if (link == nullptr) return context_.drops.Add(LinkDrop::kUnknownLink);
    return link->HandleProcessHeartbeat(message);
  }
  const auto header = DecodeRecord<BundleHeader>(bytes);
  if (type != DatagramType::kBundle || !header ||
      kDatagramOverhead + header->frames_size > bytes.size()) {
    return context_.drops.Add(LinkDrop::kMalformedDatagram);
  }
  Link* link = FindLinkByIndex(header->link_index);
  if (link == nullptr) return context_.drops.Add(LinkDrop::kUnknownLink);
  link->ReceiveBundle(datagram, *header);
}

void LinkSet::ReceiveHandshake(const Datagram& datagram) {
  const auto message = DecodeRecord<HandshakeMessage>(datagram.bytes);
  if (!message) return context_.drops.Add(LinkDrop::kMalformedDatagram);
  const PeerId peer = message->sender.ToPeerId();
  if (message->receiver.ToPeerId() != context_.config.self ||
      !MayLink(context_.config.self, peer)) {
    return context_.drops.Add(LinkDrop::kUnexpectedPeer);
  }
  const bool is_hello = message->type == DatagramType::kHello;
  const std::optional<Key> key = FindSigningKey(context_.GetHandshakeKeys(peer), *message);
  if (!key) {
    if (is_hello) {
      RejectHello(datagram, fmt::format("no key verifies that it is {}", GetNodeName(peer)));
    }
    return context_.drops.Add(LinkDrop::kAuthenticationFailed);
  }
  Link* link = FindLink(peer);
  if (!is_hello) {
    if (link == nullptr) return context_.drops.Add(LinkDrop::kUnknownLink);
    return link->HandleHelloReply(*key, *message);
  }
  if (link == nullptr) {
    const size_t limit = IsEdge(peer.kind) ? kMaxLinkCountForEdge : kMaxLinkCountForAccept;
    if (links_by_peer_.size() >= limit) return context_.drops.Add(LinkDrop::kLinkLimit);
    link = &CreateLink(peer, datagram.source);
  }
  link->HandleHello(*key, *message, datagram.source);
}

void LinkSet::ReceiveRejection(const Datagram& datagram) {
  const auto entry = requested_peers_.find(datagram.source);
  if (entry != requested_peers_.end()) FindLink(entry->second)->HandleRejection(datagram.bytes[0]);
}

void LinkSet::RejectHello(const Datagram& datagram, std::string_view cause) {
  context_.SendDatagram(datagram.source, datagram.socket, EncodeRecord(Rejection{}));
  if (context_.now < next_rejection_event_time_) return;
  next_rejection_event_time_ = context_.now + kRejectionEventInterval;
  context_.events.ReportEvent(
      {Event::Severity::kWarning, "handshake_rejected",
       fmt::format("rejected a handshake from {}: {}", ToString(datagram.source), cause)});
}

}  // namespace shardnat::wire
