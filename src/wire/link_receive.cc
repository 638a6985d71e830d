// The part of Link that verifies received bundles and delivers their frames.

#include "wire/link.h"
#include "wire/records.h"

namespace shardnat::wire {

void Link::ReceiveBundle(const Datagram& datagram, const BundleHeader& header) {
  const MutableBytes message = datagram.bytes.first(sizeof(BundleHeader) + header.frames_size);
  const std::optional<uint64_t> counter = AuthenticateBundle(datagram.source, message);
  if (!counter) return context_.drops.Add(LinkDrop::kAuthenticationFailed);
  const uint64_t previous_highest = replay_window_.GetHighest();
  if (!replay_window_.Insert(*counter)) return context_.drops.Add(LinkDrop::kReplayedDatagram);

  uint64_t ack = ExpandCounter(header.acknowledged_counter, progress_.sent_counter);
  if (ack > progress_.sent_counter) ack = 0;
  if (ack > progress_.acknowledged_counter) {
    progress_.acknowledged_counter = ack;
    if (peer_.kind == PeerKind::kShard) replay_ring_.Acknowledge(ack);
  }
  if (*counter > previous_highest + 1 && is_up_ && context_.config.self.kind == PeerKind::kShard) {
    ack_tracker_.RecordGap(previous_highest + 1, context_.now, heartbeat_.interval,
                           context_.output_progress);
  }
  if (HasShardAtEitherEnd()) {
    replay_monitor_.RecordReceivedBundle(context_.now, *counter, ack, header.replay_notice);
  }
  ++progress_.received_count;
  if (*counter > previous_highest) {
    // What an outage has lost says nothing about the link after it.
    progress_.expected_count += hears_peer_ ? *counter - previous_highest : 1;
    peer_flags_ = header.flags;
  }
  quality_.Update(context_.now, progress_, is_up_);
  quality_.RecordBundle(IsPeerOverloaded() || context_.monitor.IsOverloaded(context_.now));

  last_receive_time_ = context_.now;
  if (!std::exchange(hears_peer_, true)) QueueHeartbeat();
  const Time open_time = GetOpenTime(header, ack);
  peer_activity_time_ = std::max(peer_activity_time_, open_time);
  is_recovery_late_ =
      (is_recovery_late_ || (!is_up_ && has_failed_)) && quality_.IsLate(context_.now - open_time);
  is_last_bundle_stale_ = open_time <= context_.now - context_.config.settings.max_packet_age;
  UpdateState();
  DeliverFrames(message.subspan(sizeof(BundleHeader)), *counter, open_time);
}

Time Link::GetOpenTime(const BundleHeader& header, uint64_t ack) const {
  // A sender that has received nothing has no timestamp either.
  if (ack == 0 || quality_.IsAncient(ack)) {
    return context_.now - context_.config.settings.max_packet_age;
  }
  const auto elapsed_ms = static_cast<int16_t>(ToTimestamp(context_.now) - header.open_timestamp);
  // It is negative only if this node's clock has stopped for a while.
  return std::chrono::floor<std::chrono::milliseconds>(context_.now) -
         std::max<int>(elapsed_ms, 0) * 1ms;
}

std::optional<uint64_t> Link::AuthenticateBundle(Endpoint source, Bytes message) {
  if (const auto counter = keys_.VerifyBundle(message, replay_window_.GetHighest())) return counter;
  std::unique_ptr<LinkKey> key = keys_.TakeConfirmedKey(message);
  if (key == nullptr) return std::nullopt;
  if (!is_requested_) endpoint_ = source;
  InstallKey(std::move(key));
  return keys_.VerifyBundle(message, replay_window_.GetHighest());
}

void Link::DeliverFrames(MutableBytes frames, uint64_t counter, Time open_time) {
  const Duration max_packet_age = context_.config.settings.max_packet_age;
  const AgeScale age_scale = AgeScale::Create(open_time, max_packet_age);
  bool must_delay_ack = context_.config.self.kind == PeerKind::kShard;
  while (const std::optional<Frame> frame = TakeFrame(frames, age_scale)) {
    if (IsForwarded(frame->type)) {
      if (frame->history.IsExpired(context_.now, max_packet_age)) {
        context_.drops.Add(LinkDrop::kStalePacket);
        if (HasPacket(frame->type)) context_.RecordPacketLoss(peer_.kind);
        continue;
      }
      if (std::exchange(must_delay_ack, false)) {
        ack_tracker_.RecordBundle(counter, context_.now, context_.output_progress);
        replay_monitor_.RecordRetainedFrame(context_.now, is_up_);
      }
    } else if (frame->type == FrameType::kStateChunk || frame->type == FrameType::kStateAck) {
      if (state_exchange_.HandleFrame(*frame)) context_.handler.OnLinkChange(context_.now, *this);
      continue;
    } else if (frame->type == FrameType::kTimestamp) {
      if (const auto timestamp = DecodeRecord<Timestamp>(frame->body)) {
        peer_clock_.RecordTimestamp(context_.now, *timestamp);
      }
      continue;
    }
    context_.handler.OnFrame(context_.now, *this, *frame);
  }
  if (!frames.empty()) context_.drops.Add(LinkDrop::kMalformedDatagram);
}

}  // namespace shardnat::wire
