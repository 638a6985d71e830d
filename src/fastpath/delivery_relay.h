#pragma once

#include "fastpath/plain_packet.h"
#include "fastpath/verdict.h"
#include "tunnel/mac.h"

namespace shardnat::fastpath {

// Takes the untrusted kDelivery of a shard that cannot reach the host itself. For an authentic one,
// it sets the delivery of `verdict`. The result is the outcome.
inline Counter RelayDelivery(const ShardEntry& shard, const uint8_t* datagram, const uint8_t* end,
                             Verdict& verdict) {
  const uint8_t* ip_header = datagram + sizeof(tunnel::AttachedHeader);
  if (ip_header + packet::ipv4::kMinHeaderSize > end) return Counter::kMalformedDatagram;
  tunnel::AttachedHeader& header = verdict.delivery;
  header = LoadUnaligned<tunnel::AttachedHeader>(datagram);
  tunnel::ClusterKey cluster_key;
  if (!tunnel::FindKey(shard.keys, header.attachment.key_id, cluster_key)) {
    return Counter::kUnauthenticDatagram;
  }
  const tunnel::MacKey key =
      tunnel::DeriveAttachmentKey(cluster_key.attachment_key, header.attachment,
                                  {Load32(ip_header + packet::ipv4::kDestinationOffset)});
  if (header.stamp.type != tunnel::Type::kDelivery ||
      header.mac != tunnel::ComputePacketMac(key, header.stamp, ip_header, end)) {
    return Counter::kUnauthenticDatagram;
  }
  verdict.packet_size = Load16(ip_header + packet::ipv4::kLengthOffset);
  verdict.delivery_destination = header.attachment.GetHostEndpoint();
  return Counter::kDeliveryRelayed;
}

}  // namespace shardnat::fastpath
