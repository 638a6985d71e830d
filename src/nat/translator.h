#pragma once

#include <cstdint>
#include <functional>

#include "nat/settings.h"
#include "packet/packet_view.h"

namespace shardnat::nat {

// The gateway is one IP hop. The caller answers such a packet with IcmpError::kTtlExceeded.
inline bool IsTtlExpired(const packet::PacketView& packet) { return packet.GetTtl() <= 1; }

// Rewrites packets in place: the endpoint, also in the quoted headers of an ICMP error; the TTL;
// the MSS of a SYN; and the checksums, incrementally. Options, DSCP and ECN are preserved.
//
// In both methods `packet` is valid, not a fragment, and its TTL has not expired. `bytes` is the
// memory of `packet.bytes` or a copy of it. The flow fields of `packet` are not updated.
class Translator {
 public:
  // The fast path's counters, so that the two never assign the same ID.
  using IpIdSource =
      std::function<uint16_t(Ipv4Address public_address, Ipv4Address remote_address)>;

  Translator(const Settings& settings, IpIdSource allocate_ip_id);

  // Also assigns a new IP ID to a packet that was or may be fragmented, because the IDs of two VMs
  // can collide behind one public address.
  void TranslateOutbound(const packet::PacketView& packet, MutableBytes bytes,
                         Endpoint public_endpoint);
  // Also assigns a new IP ID to a packet that will be fragmented. The sender's need not be unique:
  // with Don't Fragment it is often 0 (RFC 6864).
  void TranslateInbound(const packet::PacketView& packet, MutableBytes bytes,
                        Endpoint inside_endpoint) const;

 private:
  size_t tunnel_mtu_;
  uint16_t max_segment_size_;
  IpIdSource allocate_ip_id_;
};

}  // namespace shardnat::nat
