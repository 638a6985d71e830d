#pragma once

// The messages with which a host ends the sessions of its VMs' finished flows.
//
// A host sends a kHostMessage of type kCloseNotices, with up to kMaxCloseNoticeCount notices of one
// VM, to the slice to which it would send the flows' packets. Any other slice works too, but more
// slowly: a notice follows lookups and referrals as a packet does. The host repeats each notice
// until a kShardMessage of type kCloseAcks returns it unchanged. An ack may come from any slice, in
// any grouping and more than once. It means that no session of that VM, flow and connection exists,
// and that a failover cannot bring one back. model/close_notice.pml checks the rules.
//
// A message of acks has the key of one VM, and may name every VM of that host: only the host and
// the shards know the key.
//
// A host sends a notice only once the flow's last numbered packet is older than
// `failover.max_packet_age`, whatever the timeouts are. The message's send time then proves to the
// slice's replicas that such a packet is stale, so it opens no session which no host knows.

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/address_types.h"
#include "tunnel/packet_marks.h"

namespace shardnat::tunnel {

// Names one TCP connection or DNS exchange. The session stores the highest `connection_number` of
// its flow's packets, and a notice ends it only if that number is not above the notice's.
struct CloseNotice {
  ConnectionNumber connection_number;
  Ipv4Address remote_address;
  uint16_t inside_port = 0;
  uint16_t remote_port = 0;
  uint8_t protocol = 0;  // TCP or UDP.
  std::array<uint8_t, 3> reserved{};

  bool operator==(const CloseNotice&) const = default;
};
static_assert(sizeof(CloseNotice) == 24);

struct CloseAck {
  VmId vm{};
  CloseNotice notice;

  bool operator==(const CloseAck&) const = default;
};
static_assert(sizeof(CloseAck) == 32);

// The limits of one message, which fits the smallest underlay MTU.
inline constexpr size_t kMaxCloseNoticeCount = 48;
inline constexpr size_t kMaxCloseAckCount =
    kMaxCloseNoticeCount * sizeof(CloseNotice) / sizeof(CloseAck);

// A shard collects a host's acks for this long, so the host must repeat a notice later than that.
inline constexpr std::chrono::milliseconds kMaxCloseAckDelay{320};

// The body of a kAccepted that answers a kHello: the timeouts of the VM's tenant. The last ones to
// arrive apply, also to existing flows. A host that has none for a VM sends no notice for it, and
// expires no entry.
struct FlowTimeouts {
  // The host sends a notice after this long without a packet...
  uint32_t tcp_opening_ms = 0;      // ...of a connect that no SYN-ACK has answered.
  uint32_t tcp_closed_ms = 0;       // ...of a closed connection.
  uint32_t tcp_half_closed_ms = 0;  // ...of a connection with a FIN in one direction. 0 is never.
  uint32_t answered_dns_ms = 0;     // ...of a DNS flow whose queries all have an answer.
  // The shard itself ends a session after this long without a packet.
  uint32_t tcp_established_ms = 0;
  uint32_t udp_ms = 0;
  uint32_t icmp_ms = 0;
  uint32_t outage_extension_ms = 0;  // The most by which outages delay those three.

  bool operator==(const FlowTimeouts&) const = default;
};

}  // namespace shardnat::tunnel
