#pragma once

// The packets that the gateway itself originates. Callers limit their rate.

#include <array>
#include <cstdint>

#include "base/time.h"
#include "packet/packet_view.h"

namespace shardnat::packet {

// An ICMP error has at most 576 bytes (RFC 1812 section 4.3.2.3).
using ResponseBuffer = std::array<uint8_t, 576>;

// The high byte is the ICMP type and the low byte is the code.
enum class IcmpError : uint16_t {
  kHostUnreachable = 0x0301,  // The refusal for a quota or for ports (RFC 6888 REQ-11).
  kFragmentationNeeded = 0x0304,
  // Unassigned codes, which only a slice and a host agent exchange.
  kCloseNotice = 0x03fd,  // Only between slices.
  kReachabilityQuery = 0x03fe,
  kReachabilityAnswer = 0x03ff,
  kTtlExceeded = 0x0b00,
};

// Builds in `buffer` a segment without options or payload.
MutableBytes BuildTcpSegment(Endpoint source, Endpoint destination, uint8_t flags,
                             uint32_t sequence, uint32_t ack, uint16_t window,
                             ResponseBuffer& buffer);

// Builds in `buffer` the RST that the sender of the valid packet `cause` accepts (RFC 9293 section
// 3.10.7.1). Returns an empty span if `cause` is not TCP or is itself a RST.
MutableBytes BuildTcpReset(const PacketView& cause, ResponseBuffer& buffer);

// Builds in `buffer` an ICMP error that names `flow` and carries `body`. It is addressed to the VM
// if it is a kReachabilityQuery, and otherwise comes from the VM.
MutableBytes BuildFlowMessage(IcmpError message, const FlowKey& flow, ResponseBuffer& buffer,
                              Bytes body, SliceId slice = {});
Bytes GetFlowMessageBody(const PacketView& message);

// Builds in `buffer` a kReachabilityQuery for the VM of `flow`, or its host's kReachabilityAnswer.
// As ICMP errors they name the flow, bypass the fast path and refresh
// nothing. The `duration` of a query is the idle time of a session that is about to expire, and
// that of its answer is the delay that the host's outages call for. Otherwise it is 0.
MutableBytes BuildReachabilityMessage(IcmpError message, const FlowKey& flow, SliceId slice,
                                      ResponseBuffer& buffer, Duration duration = 0s);
Duration GetReachabilityDuration(const PacketView& message);
inline bool IsIcmpError(const PacketView& packet, IcmpError error) {
  return packet.kind == PacketKind::kIcmpError &&
         Load16(packet.GetTransportBytes().data()) == ToNumber(error);
}

// Builds in `buffer` an error from `source` to the sender of the valid packet `cause`.
// It has the DSCP of `cause` (RFC 5508 section 7.7). `next_hop_mtu` is for kFragmentationNeeded.
// Returns an empty span if `cause` must not be answered (RFC 1812 section 4.3.2.7): an ICMP error,
// a fragment other than the first, or a special-purpose source or destination.
MutableBytes BuildIcmpError(const PacketView& cause, IcmpError error, Ipv4Address source,
                            ResponseBuffer& buffer, uint16_t next_hop_mtu = 0);

}  // namespace shardnat::packet
