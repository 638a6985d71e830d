#pragma once

#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/counters.h"
#include "wire/peer.h"

namespace shardnat::wire {

// The first byte of every datagram.
uint8_t GetProtocolVersion();

enum class LinkState : uint8_t {
  kUp,
  kDegraded,         // Up, but lossy or slow.
  kOneWay,           // The peer is heard, but does not hear this end.
  kDown,             // The peer is silent.
  kKeyMismatch,      // The peer's handshakes verify under no key of the ring.
  kVersionMismatch,  // The peer uses another protocol version.
};
std::string_view GetName(LinkState state);

struct LinkStatus {
  PeerId peer;
  Endpoint endpoint;
  LinkState state = LinkState::kDown;
  uint8_t peer_version = GetProtocolVersion();
  Incarnation peer_incarnation = 0;
  bool is_requested = false;  // By this end.
};

enum class LinkCounter : uint8_t {
  kDatagramsSent,
  kDatagramsReceived,
  kHandshakes,
  kLinkFailures,
  kFramesReplayed,
  kReplayRingOverflows,
  kCount,
};
std::string_view GetName(LinkCounter counter);

enum class LinkDrop : uint8_t {
  kMalformedDatagram,
  kVersionMismatch,
  kAuthenticationFailed,
  kReplayedDatagram,
  kUnexpectedPeer,
  kLinkNotEstablished,
  kOversizeFrame,
  kCount,
};
std::string_view GetName(LinkDrop drop);

struct LinkSetStatus {
  std::vector<LinkStatus> links;  // Ordered by peer.
  CounterMap counters;            // By LinkCounter.
  CounterMap drops;               // By LinkDrop.
};

}  // namespace shardnat::wire
