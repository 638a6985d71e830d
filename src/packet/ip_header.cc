#include "packet/ip_header.h"

#include "packet/checksum.h"

namespace shardnat::packet::ipv4 {

void WriteHeader(MutableBytes packet, Protocol protocol, Ipv4Address source,
                 Ipv4Address destination, uint8_t tos) {
  packet[0] = kVersionWithoutOptions;
  packet[kTosOffset] = tos;
  Store16(&packet[kLengthOffset], packet.size());
  Store16(&packet[kIdOffset], 0);
  Store16(&packet[kFragmentFieldOffset], kDontFragment);
  packet[kTtlOffset] = kDefaultTtl;
  packet[kProtocolOffset] = ToNumber(protocol);
  Store32(&packet[kSourceOffset], source.value);
  Store32(&packet[kDestinationOffset], destination.value);
  StoreIpChecksum(packet.data());
}

}  // namespace shardnat::packet::ipv4
