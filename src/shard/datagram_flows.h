#pragma once

#include "packet/flow_key.h"
#include "packet/ip_header.h"
#include "tunnel/close_notice.h"
#include "tunnel/datagram.h"

namespace shardnat::shard {

// Calls `visit(const packet::FlowKey&)` for the TCP and UDP flows that a host's packet or close
// notices probably name. `header` starts the untrusted `datagram`. It checks only sizes, so the
// flows are fit only for a prefetch.
template <typename Visitor>
void VisitLikelyFlows(const tunnel::AttachedHeader& header, Bytes datagram, Visitor visit) {
  namespace ipv4 = packet::ipv4;
  const TenantId tenant = header.attachment.tenant;
  const Bytes body = datagram.subspan(sizeof(header));
  if (body.size() < ipv4::kMinHeaderSize + 2 * sizeof(uint16_t)) return;
  if (header.hop.type == tunnel::Type::kOutbound) {
    const uint8_t* ports = &body[ipv4::kMinHeaderSize];
    visit(packet::FlowKey{tenant,
                          ipv4::GetProtocol(body),
                          {ipv4::GetSourceAddress(body), Load16(ports)},
                          {ipv4::GetDestinationAddress(body), Load16(ports + sizeof(uint16_t))}});
  } else if (header.hop.type == tunnel::Type::kHostMessage &&
             header.stamp.message_type == tunnel::MessageType::kCloseNotices) {
    const Ipv4Address inside_address{Load32(body.data())};
    for (Bytes rest = body.subspan(sizeof(inside_address));
         rest.size() >= sizeof(tunnel::CloseNotice);
         rest = rest.subspan(sizeof(tunnel::CloseNotice))) {
      const auto notice = LoadUnaligned<tunnel::CloseNotice>(rest.data());
      visit(packet::FlowKey{tenant,
                            static_cast<packet::Protocol>(notice.protocol),
                            {inside_address, notice.inside_port},
                            {notice.remote_address, notice.remote_port}});
    }
  }
}

}  // namespace shardnat::shard
