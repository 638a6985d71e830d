#pragma once

#include <optional>

#include "wire/datagram.h"
#include "wire/replay_window.h"

namespace shardnat::wire {

// Decides which authentic datagrams of one link are fresh.
//
// Each end has a random nonce for as long as it keeps its state, and a datagram counts only if it
// names both nonces and a new counter. An end adopts another nonce of its peer only from a datagram
// that was sent after the previous adoption, as the echo of this end's clock proves. So a captured
// datagram has no effect, also after a restart of either end.
class LinkSession {
 public:
  enum class Verdict : uint8_t {
    kCurrent,
    kNewPeer,     // Call AdoptPeer().
    kNeedsReply,  // The sender lacks this end's nonce. Send it MakeReply().
    kReplayed,
  };

  explicit LinkSession(uint64_t nonce) : nonce_(nonce) {}

  Verdict ClassifyHeader(const SessionHeader& header) const;
  void AdoptPeer(Time now, const SessionHeader& header);
  // For a kCurrent `header` whose counter is not 0. Returns nullopt for a duplicate, and otherwise
  // by how much the counter exceeds all earlier ones, which is 0 if it was overtaken.
  std::optional<uint64_t> AcceptHeader(Time now, const SessionHeader& header);

  // Its counter is 0 unless HasPeer().
  SessionHeader MakeHeader(Time now);
  SessionHeader MakeReply(Time now, const SessionHeader& request) const {
    return {.sender_nonce = nonce_,
            .receiver_nonce = request.sender_nonce,
            .send_time = now,
            .echo_time = request.send_time};
  }

  bool HasPeer() const { return peer_nonce_.has_value(); }
  // All three are on the local clock. See Link for the first two.
  Time GetPeerActivityTime() const { return peer_activity_time_; }
  Time GetAcknowledgedTime() const { return acknowledged_time_; }
  Time GetLastSendTime() const { return last_send_time_; }
  Time EstimatePeerTime(Time now) const { return peer_send_time_ + (now - receive_time_); }

 private:
  void RecordTimes(Time now, const SessionHeader& header);

  const uint64_t nonce_;
  uint64_t sent_counter_ = 0;
  Time last_send_time_ = Time::min();

  std::optional<uint64_t> peer_nonce_;
  Time adoption_time_ = Time::min();
  ReplayWindow replay_window_;
  Time peer_send_time_;  // On the peer's clock.
  Time receive_time_;    // Of the datagram with `peer_send_time_`.
  Time peer_activity_time_ = Time::min();
  Time acknowledged_time_ = Time::min();
};

}  // namespace shardnat::wire
