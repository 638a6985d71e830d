#include "wire/link_session.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

// On the receiver's clock.
Time GetEarliestSendTime(const SessionHeader& header) {
  return header.echo_time + header.echo_delay_us * 1us;
}

}  // namespace

LinkSession::Verdict LinkSession::ClassifyHeader(const SessionHeader& header) const {
  if (header.receiver_nonce != nonce_) return Verdict::kNeedsReply;
  if (header.sender_nonce == peer_nonce_) return Verdict::kCurrent;
  return GetEarliestSendTime(header) >= adoption_time_ ? Verdict::kNewPeer : Verdict::kReplayed;
}

void LinkSession::AdoptPeer(Time now, const SessionHeader& header) {
  peer_nonce_ = header.sender_nonce;
  adoption_time_ = now;
  replay_window_ = {};
  RecordTimes(now, header);
}

std::optional<uint64_t> LinkSession::AcceptHeader(Time now, const SessionHeader& header) {
  const uint64_t highest_counter = replay_window_.GetHighest();
  if (!replay_window_.Insert(header.counter)) return std::nullopt;
  if (header.counter < highest_counter) return 0;
  RecordTimes(now, header);
  return header.counter - highest_counter;
}

void LinkSession::RecordTimes(Time now, const SessionHeader& header) {
  peer_send_time_ = header.send_time;
  receive_time_ = now;
  acknowledged_time_ = header.echo_time;
  // The bound exceeds `now` only if this node's clock has stopped for a while.
  peer_activity_time_ = std::min(now, GetEarliestSendTime(header));
}

SessionHeader LinkSession::MakeHeader(Time now) {
  last_send_time_ = now;
  if (!peer_nonce_) return {.sender_nonce = nonce_, .send_time = now};
  const auto delay_us =
      static_cast<uint32_t>(std::min<int64_t>((now - receive_time_) / 1us, UINT32_MAX));
  return {nonce_, *peer_nonce_, ++sent_counter_, now, peer_send_time_, delay_us};
}

}  // namespace shardnat::wire
