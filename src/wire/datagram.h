#pragma once

// The layouts of UDP payloads. docs/protocol.md describes their use.

#include <array>
#include <cstdint>

#include "wire/frame.h"
#include "wire/gmac.h"
#include "wire/keys.h"
#include "wire/link_status.h"
#include "wire/peer_clock.h"
#include "wire/replay_monitor.h"

namespace shardnat::wire {

// The second byte of every datagram. kHello and kRejection keep their values in every protocol
// version, so that incompatible nodes can tell each other.
enum class DatagramType : uint8_t { kHello, kRejection, kHelloReply, kBundle, kProcessHeartbeat };

// The unauthenticated answer to a hello with another version or an unknown key.
struct Rejection {
  uint8_t version = kProtocolVersion;
  DatagramType type = DatagramType::kRejection;
};

// The bits of BundleHeader::flags that the user of a link sets.
enum class LinkSignal : uint8_t {
  // To a router: the sender has a better link to another router. From a router: most of its shards
  // say so, or have a degraded link to it.
  kAvoid = 1 << 5,
  // From a router to a shard: packets of any session may be lost before they reach the shard.
  kPacketLoss = 1 << 6,
  // From a router to a shard: it loses packets of most of its hosts.
  kHostPacketLoss = 1 << 7,
  // From a host, which never signals kPacketLoss: its configuration lists no other router.
  kSingleHomed = kPacketLoss,
};

// Followed by frames, the tag of the header and the frames, and padding that is ignored.
struct BundleHeader {
  static constexpr uint8_t kHearsPeer = 1 << 0;   // The sender receives this link's datagrams.
  static constexpr uint8_t kRequested = 1 << 1;   // The sender has called Connect().
  static constexpr uint8_t kDegraded = 1 << 2;    // The sender sees loss, or gets too little CPU.
  static constexpr uint8_t kOverloaded = 1 << 3;  // The sender has more input than it can read.
  static constexpr uint8_t kKeyRetired = 1 << 4;  // The sender needs a handshake with another key.
  static constexpr int kCounterBitCount = 24;

  uint8_t version = kProtocolVersion;
  DatagramType type = DatagramType::kBundle;
  uint16_t link_index = 0;  // In the receiver's LinkSet.
  uint16_t frames_size = 0;
  uint8_t flags = 0;
  ReplayNotice replay_notice{};  // Only on a link with a shard at either end.
  // The low bits of 64-bit counters. The full `counter` is the nonce of the tag.
  uint64_t counter : kCounterBitCount = 0;
  uint64_t acknowledged_counter : kCounterBitCount = 0;
  // The low bits of a Timestamp that the receiver's clock had reached when the bundle was opened.
  uint64_t open_timestamp : 16 = 0;
};
static_assert(sizeof(BundleHeader) + Gmac::kTagSize == kDatagramOverhead);

// Returns the counter nearest to `reference` that has the low kCounterBitCount bits of `low_bits`.
constexpr uint64_t ExpandCounter(uint64_t low_bits, uint64_t reference) {
  constexpr int kHighBitCount = 64 - BundleHeader::kCounterBitCount;
  return reference +
         (static_cast<int64_t>((low_bits - reference) << kHighBitCount) >> kHighBitCount);
}

// The sender's clock, for the receiver's PeerClock.
struct TimestampHeader {
  static constexpr FrameType kType = FrameType::kTimestamp;
  static constexpr size_t kWireSize = 4;

  Timestamp timestamp = 0;
};

// States that the sender's process runs. See ProcessHeartbeat.
struct ProcessHeartbeatMessage {
  uint8_t version = kProtocolVersion;
  DatagramType type = DatagramType::kProcessHeartbeat;
  uint16_t link_index = 0;  // In the receiver's LinkSet.
  // Of the preceding bytes, with `counter` as the nonce.
  std::array<uint8_t, Gmac::kTagSize> tag{};
  uint64_t counter = 0;
};

struct PeerRecord {
  uint32_t node = 0;
  uint16_t worker = 0;
  PeerKind kind{};
  uint8_t reserved = 0;

  static PeerRecord FromPeerId(PeerId peer) { return {peer.node, peer.worker, peer.kind}; }
  PeerId ToPeerId() const { return {kind, node, worker}; }
};

using HandshakeNonce = std::array<uint8_t, 16>;

// A hello or its reply.
struct HandshakeMessage {
  uint8_t version = kProtocolVersion;
  DatagramType type = DatagramType::kHello;
  uint16_t link_index = 0;         // In the sender's LinkSet.
  uint32_t worker_timeout_ms = 0;  // Of the sender's ProcessHeartbeat; 0 if it has none.
  PeerRecord sender;
  PeerRecord receiver;
  Incarnation incarnation = 0;
  uint64_t link_instance = 0;  // Random. Changes when the sender has lost the link's state.
  uint64_t counter = 0;        // Of the last bundle that the sender sent on the link.
  HandshakeNonce hello_nonce{};
  HandshakeNonce reply_nonce{};
  Signature signature{};
};

}  // namespace shardnat::wire
