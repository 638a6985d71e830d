#pragma once

// The layouts of a link's UDP payloads, which are little-endian. docs/protocol.md describes their
// use.

#include <cstdint>

#include "wire/frame.h"
#include "wire/link_status.h"

namespace shardnat::wire {

// The second byte of every datagram. kHello and kRejection keep their values in every protocol
// version, so that incompatible nodes can tell each other.
enum class DatagramType : uint8_t {
  kHello,  // The sender's link is not up, so it asks for a Rejection if the receiver cannot verify
           // it.
  kRejection,
  kData,
};

// The unauthenticated answer to a hello with another version or an unknown key.
struct Rejection {
  uint8_t version = GetProtocolVersion();
  DatagramType type = DatagramType::kRejection;
};

struct PeerRecord {
  uint16_t node = 0;
  uint8_t worker = 0;
  PeerKind kind{};

  static PeerRecord FromPeerId(PeerId peer) {
    return {static_cast<uint16_t>(peer.node), static_cast<uint8_t>(peer.worker), peer.kind};
  }
  PeerId ToPeerId() const { return {kind, node, worker}; }
};

// The fields that a LinkSession maintains.
struct SessionHeader {
  uint64_t sender_nonce = 0;
  uint64_t receiver_nonce = 0;
  uint64_t counter = 0;  // 0 in a handshake datagram, which has no frames.
  Time send_time{};
  // The `send_time` of the receiver's latest datagram that the sender has, and for how long.
  Time echo_time{};
  uint32_t echo_delay_us = 0;
  uint32_t reserved = 0;
};

// Followed by frames, padding, and the tag of all that precedes it.
struct LinkHeader {
  static constexpr uint8_t kHearsPeer = 1 << 0;   // The sender receives this link's datagrams.
  static constexpr uint8_t kRequested = 1 << 1;   // The sender has called Connect().
  static constexpr uint8_t kDegraded = 1 << 2;    // The sender sees loss.
  static constexpr uint8_t kOverloaded = 1 << 3;  // The sender has more input than it can read.
  // Load may explain the sender's slow or lossy paths, so it should get no more.
  static constexpr uint8_t kCongested = 16;

  uint8_t version = GetProtocolVersion();
  DatagramType type = DatagramType::kHello;
  uint8_t flags = 0;
  uint8_t slowdown = 1;  // The sender's WorkerMonitor::GetSlowdown().
  uint32_t frames_size = 0;
  PeerRecord sender;
  PeerRecord receiver;
  Incarnation incarnation = 0;
  SessionHeader session{};
};
static_assert(sizeof(LinkHeader) == 72);

inline constexpr size_t kTagSize = 16;
inline constexpr size_t kDatagramOverhead = sizeof(LinkHeader) + kTagSize;
inline constexpr size_t kUnderlayHeaderSize = 28;  // IPv4 and UDP.

// The largest message: 1,380 bytes at an MTU of 1,500.
constexpr size_t GetMaxBodySize(size_t underlay_mtu) {
  return underlay_mtu - kUnderlayHeaderSize - kDatagramOverhead - sizeof(FramePrefix);
}

}  // namespace shardnat::wire
