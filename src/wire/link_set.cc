#include "wire/link_set.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr Duration kRejectionEventInterval = 10s;

bool MayLink(PeerId self, PeerId peer) {
  if (peer == self || peer.worker >= kMaxWorkerCount) return false;
  return peer.kind == PeerKind::kShard ||
         (peer.kind == PeerKind::kRouter && self.kind == PeerKind::kShard);
}

}  // namespace

LinkSet::LinkSet(const Config& config, Random random, DatagramSender& sender, EventSink& events,
                 LinkHandler& handler)
    : context_{config.self,     config.incarnation,
               config.settings, LinkKeys(config.keys),
               sender,          events,
               handler},
      random_(std::move(random)),
      heartbeat_phase_(random_.DrawBelow(Duration(1s).count())) {}

Link& LinkSet::Connect(PeerId peer, Endpoint base) {
  SHARDNAT_CHECK(MayLink(context_.self, peer));
  const Endpoint endpoint =
      GetWorkerEndpoint(base, peer.worker, GetSocketIndex(peer.kind, context_.self.kind));
  Link& link = FindOrCreateLink(peer, endpoint);
  link.is_requested_ = true;
  link.endpoint_ = endpoint;
  return link;
}

void LinkSet::Disconnect(PeerId peer) {
  if (Link* link = FindLink(peer)) link->is_requested_ = false;
}

Link* LinkSet::FindLink(PeerId peer) {
  const auto entry = links_.find(peer);
  return entry == links_.end() ? nullptr : &entry->second;
}

Link& LinkSet::FindOrCreateLink(PeerId peer, Endpoint endpoint) {
  if (Link* link = FindLink(peer)) return *link;
  next_timer_time_ = Time::min();
  return links_.try_emplace(peer, context_, peer, endpoint, random_()).first->second;
}

void LinkSet::AdvanceTime(Time now) {
  context_.now = now;
  context_.monitor.RecordActivity(now);
}

void LinkSet::Receive(Time now, std::span<const Datagram> datagrams) {
  AdvanceTime(now);
  context_.counters.Add(LinkCounter::kDatagramsReceived, datagrams.size());
  for (const Datagram& datagram : datagrams) ReceiveDatagram(datagram);
}

void LinkSet::RunTimers(Time now, InputState input_state) {
  AdvanceTime(now);
  context_.monitor.RecordPoll(now, input_state);
  if (now < next_timer_time_) return;
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  next_heartbeat_time_ =
      GetNextMultiple(now, context_.settings.shard_heartbeat.interval, heartbeat_phase_);
  next_timer_time_ = next_heartbeat_time_;
  for (auto entry = links_.begin(); entry != links_.end();) {
    Link& link = entry->second;
    const Time deadline = link.RunTimers(is_heartbeat_due);
    next_timer_time_ = std::min(next_timer_time_, deadline);
    // The handler may respond with Connect(), which cancels the expiry.
    if (link.IsExpired()) {
      link.silence_.ForgetPeer();
      link.UpdateState();
    }
    if (link.IsExpired()) {
      link.ForgetPeer();
      std::erase(context_.links_to_flush, &link);
      std::erase(context_.links_with_deferred_frames, &link);
      entry = links_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void LinkSet::SendHeartbeats(Time now) {
  AdvanceTime(now);
  for (auto& [peer, link] : links_) {
    if (link.IsUp()) link.QueueHeartbeat();
  }
  SendQueuedDatagrams();
}

void LinkSet::SendQueuedDatagrams() {
  trains_.clear();
  for (Link* link : context_.links_to_flush) link->Flush(trains_);
  context_.links_to_flush.clear();
  if (!trains_.empty()) context_.sender.Send(trains_);
}

Time LinkSet::Flush(Time now) {
  AdvanceTime(now);
  for (Link* link : context_.links_with_deferred_frames) {
    if (link->flush_deadline_ <= now) link->QueueHeartbeat();
  }
  SendQueuedDatagrams();

  Time deadline = std::max(now, next_timer_time_);
  for (const Link* link : context_.links_with_deferred_frames) {
    deadline = std::min(deadline, link->flush_deadline_);
  }
  context_.monitor.SetDeadline(deadline);
  return deadline;
}

LinkSetStatus LinkSet::GetStatus() const {
  LinkSetStatus status;
  for (const auto& [peer, link] : links_) status.links.push_back(link.GetStatus());
  context_.counters.AddTo(status.counters);
  context_.drops.AddTo(status.drops);
  return status;
}

void LinkSet::ReceiveDatagram(const Datagram& datagram) {
  const Bytes bytes = datagram.bytes;
  if (bytes.size() < sizeof(Rejection)) return context_.drops.Add(LinkDrop::kMalformedDatagram);
  const auto type = static_cast<DatagramType>(bytes[1]);
  if (bytes[0] != GetProtocolVersion()) {
    context_.drops.Add(LinkDrop::kVersionMismatch);
    if (type == DatagramType::kHello) {
      RejectHello(datagram,
                  fmt::format("it uses protocol version {}, and this node uses version {}",
                              bytes[0], GetProtocolVersion()));
    }
    return ReceiveRejection(datagram);
  }
  if (type == DatagramType::kRejection) return ReceiveRejection(datagram);
  if (bytes.size() < kDatagramOverhead) return context_.drops.Add(LinkDrop::kMalformedDatagram);

  const auto header = LoadUnaligned<LinkHeader>(bytes.data());
  const PeerId peer = header.sender.ToPeerId();
  if (header.receiver.ToPeerId() != context_.self || !MayLink(context_.self, peer)) {
    return context_.drops.Add(LinkDrop::kUnexpectedPeer);
  }
  const std::optional<LinkKey> key = context_.keys.FindSigningKey(context_.now, bytes);
  if (!key) {
    if (type == DatagramType::kHello) {
      RejectHello(datagram, fmt::format("no key verifies that it is {}", GetNodeName(peer)));
    }
    return context_.drops.Add(LinkDrop::kAuthenticationFailed);
  }
  if (header.frames_size > bytes.size() - kDatagramOverhead) {
    return context_.drops.Add(LinkDrop::kMalformedDatagram);
  }
  FindOrCreateLink(peer, datagram.source)
      .ReceiveDatagram(datagram.source, *key, header,
                       bytes.subspan(sizeof(header), header.frames_size));
}

void LinkSet::ReceiveRejection(const Datagram& datagram) {
  for (auto& [peer, link] : links_) {
    if (link.is_requested_ && link.endpoint_ == datagram.source) {
      link.HandleRejection(datagram.bytes[0]);
    }
  }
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
