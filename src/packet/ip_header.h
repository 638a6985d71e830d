#pragma once

// Access to an IPv4 header without a PacketView. `packet` has at least kMinHeaderSize bytes.

#include "base/address_types.h"
#include "base/bytes.h"
#include "packet/flow_types.h"
#include "packet/headers.h"

namespace shardnat::packet::ipv4 {

inline Ipv4Address GetSourceAddress(Bytes packet) { return {Load32(&packet[kSourceOffset])}; }
inline Ipv4Address GetDestinationAddress(Bytes packet) {
  return {Load32(&packet[kDestinationOffset])};
}
inline Protocol GetProtocol(Bytes packet) { return Protocol{packet[kProtocolOffset]}; }
// As the header states it.
inline size_t GetTotalSize(Bytes packet) { return Load16(&packet[kLengthOffset]); }

// Both addresses. As the key that spreads packets over equal next hops, it lets fragments and ICMP
// errors follow their flow.
inline uint64_t GetAddressPair(Bytes packet) {
  return LoadUnaligned<uint64_t>(&packet[kSourceOffset]);
}

// Writes a header for all of `packet`: without options, and with DF, kDefaultTtl and its checksum.
void WriteHeader(MutableBytes packet, Protocol protocol, Ipv4Address source,
                 Ipv4Address destination, uint8_t tos = 0);

}  // namespace shardnat::packet::ipv4
