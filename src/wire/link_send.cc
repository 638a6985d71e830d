// The part of Link that packs frames into bundles, and bundles into trains.

#include "packet/ip_header.h"
#include "wire/link.h"

namespace shardnat::wire {
namespace {

size_t GetSegmentSize(const LinkContext& context) {
  return context.config.settings.underlay_mtu - kUnderlayHeaderSize;
}

std::unique_ptr<TrainBuffer> AcquireBuffer(LinkContext& context) {
  if (context.free_buffers.empty()) return std::make_unique_for_overwrite<TrainBuffer>();
  std::unique_ptr<TrainBuffer> buffer = std::move(context.free_buffers.back());
  context.free_buffers.pop_back();
  return buffer;
}

}  // namespace

bool Link::OpenBundle(size_t frame_size) {
  const size_t segment_size = GetSegmentSize(context_);
  if (keys_.GetCurrent() == nullptr || frame_size > segment_size - kDatagramOverhead) return false;
  size_t offset = 0;
  if (train_ == nullptr) {
    train_ = AcquireBuffer(context_);
    context_.links_to_flush.push_back(this);
    PrefetchKey();
  } else {
    SealBundle();
    offset = (cursor_ - train_->data() + segment_size - 1) / segment_size * segment_size;
    if (offset + segment_size <= train_->size()) {
      // The buffer has held other tenants' packets, so the padding must be overwritten.
      std::fill(cursor_, train_->data() + offset, 0);
    } else {
      const DatagramTrain full_train = GetTrain();
      context_.sender.Send({&full_train, 1});
      offset = 0;
    }
  }
  open_bundle_ = train_->data() + offset;
  cursor_ = open_bundle_ + sizeof(BundleHeader);
  bundle_capacity_ = segment_size - kDatagramOverhead;
  age_scale_ = AgeScale::Create(context_.now, context_.config.settings.max_packet_age);
  // The peer needs a timestamp before the link is up.
  if ((!is_up_ || context_.now >= next_timestamp_time_) &&
      frame_size + kFramePrefixSize + TimestampHeader::kWireSize <= bundle_capacity_) {
    next_timestamp_time_ = context_.now + heartbeat_.interval / 2;
    SendFrame(TimestampHeader{ToTimestamp(context_.now)});
  }
  return true;
}

void Link::PrioritizeIfFirstPacket(Bytes packet) {
  const size_t flags_offset =
      packet::ipv4::GetHeaderSize(packet.data()) + packet::tcp::kFlagsOffset;
  has_first_packet_ |=
      packet::ipv4::GetProtocol(packet) != packet::Protocol::kTcp ||
      (flags_offset < packet.size() && (packet[flags_offset] & packet::tcp::kSyn) != 0);
}

MutableBytes Link::DropFrame(size_t body_size) {
  context_.drops.Add(keys_.GetCurrent() == nullptr ? LinkDrop::kLinkNotEstablished
                                                   : LinkDrop::kOversizeFrame);
  context_.dropped_frame.resize(body_size);
  return context_.dropped_frame;
}

void Link::SealBundle() {
  if (open_bundle_ == nullptr) return;
  quality_.Update(context_.now, progress_, is_up_);
  const LinkKey& key = *keys_.GetCurrent();
  const Bytes frames(open_bundle_ + sizeof(BundleHeader), cursor_);
  const uint64_t counter = ++progress_.sent_counter;
  const uint64_t ack =
      ack_tracker_.ComputeAck(replay_window_.GetHighest(), context_.now, context_.output_progress);
  const ReplayNotice notice =
      HasShardAtEitherEnd() ? replay_monitor_.RecordSentBundle(counter, ack) : ReplayNotice();
  StoreUnaligned(open_bundle_,
                 BundleHeader{.link_index = key.remote.link_index,
                              .frames_size = static_cast<uint16_t>(frames.size()),
                              .flags = GetLocalFlags(),
                              .replay_notice = notice,
                              .counter = counter,
                              .acknowledged_counter = ack,
                              .open_timestamp = peer_clock_.GetLowerBound(age_scale_.open_time)});
  if (bundle_has_forwarded_frame_ && peer_.kind == PeerKind::kShard && is_up_ &&
      !replay_ring_.Append(counter, age_scale_.open_time, frames)) {
    context_.counters.Add(LinkCounter::kReplayRingOverflows);
  }
  key.gmac.ComputeTag({counter, key.send_direction}, {open_bundle_, cursor_}, cursor_);
  cursor_ += Gmac::kTagSize;
  progress_.last_send_time = context_.now;
  context_.counters.Add(LinkCounter::kDatagramsSent);
  open_bundle_ = nullptr;
  bundle_capacity_ = 0;
  bundle_has_forwarded_frame_ = false;
}

uint8_t Link::GetLocalFlags() const {
  return (hears_peer_ ? BundleHeader::kHearsPeer : 0) |
         (is_requested_ ? BundleHeader::kRequested : 0) |
         (quality_.IsLossy() || context_.monitor.IsStarved() ? BundleHeader::kDegraded : 0) |
         (context_.monitor.IsOverloaded(context_.now) ? BundleHeader::kOverloaded : 0) |
         (is_key_retired_ ? BundleHeader::kKeyRetired : 0) | signals_;
}

void Link::SetSignal(LinkSignal signal, bool is_set) {
  if (((signals_ & ToNumber(signal)) != 0) == is_set) return;
  signals_ ^= ToNumber(signal);
  QueueHeartbeat();
}

void Link::QueueHeartbeat() {
  if (open_bundle_ == nullptr) OpenBundle(0);
}

DatagramTrain Link::GetTrain() const {
  const Bytes bytes(train_->data(), cursor_);
  const size_t segment_size = std::min(bytes.size(), GetSegmentSize(context_));
  return {endpoint_, socket_, static_cast<uint16_t>(segment_size), bytes};
}

DatagramTrain Link::FinishTrain() {
  has_first_packet_ = false;
  SealBundle();
  const DatagramTrain train = GetTrain();
  context_.free_buffers.push_back(std::move(train_));
  if (heartbeat_target_ != nullptr) heartbeat_target_->RecordSend();
  return train;
}

}  // namespace shardnat::wire
