#pragma once

#include "base/time.h"
#include "nat/session.h"
#include "packet/packet_view.h"
#include "tunnel/format.h"
#include "tunnel/transit_history.h"

namespace shardnat::slice {

// What the tunnel says about a packet. An inbound packet has only `slice` and `history`, and
// `tenant` once it is known.
struct PacketHeader {
  VmId vm{};
  TenantId tenant{};
  MapVersion map_version = 0;  // The host's unverified claim if `hop_count` is 0.
  SliceId slice{};             // The destination.
  std::array<SliceId, tunnel::kMaxRouteLength> route{};  // The slices to visit after `slice`.
  uint8_t route_length = 0;
  uint8_t flags = 0;      // See lookup.h.
  uint8_t hop_count = 0;  // The number of slices that have passed the packet on.
  tunnel::TransitHistory history{};
  tunnel::PacketMarks marks{};
  bool is_split = false;    // The packet is a fragment only because it did not fit in a lookup.
  bool has_credit = false;  // From this worker's fast path. See fastpath::AdmissionCredits.
  tunnel::CoarseTime host_send_time = 0;  // Only with a connection number.
  uint32_t group_miss = 0;  // See home_group.h. 0 until the packet has been sent to that group.
};

// A valid, untranslated packet in writable memory.
struct TransitPacket {
  packet::PacketView view;
  PacketHeader header;
  nat::Direction direction = nat::Direction::kOutbound;
  nat::SessionId likely_session = 0;  // The session for which it has last waited, or 0.
  bool has_passed_barrier = false;    // After its arrival, so this replica is not deposed.
  bool is_tag_deferred = false;       // Its session could not log its tag before that barrier.

  bool IsOutbound() const { return direction == nat::Direction::kOutbound; }
  bool IsRelayed() const { return header.hop_count > 0; }
  bool IsCopy() const { return header.history.is_copy; }
  // See fastpath/copy_rules.h.
  bool CanOpenSession() const { return IsOutbound() && !IsCopy() && view.CanOpenSession(); }
  packet::FlowKey GetFlow() const { return view.GetOutboundFlow(header.tenant); }  // If outbound.
  MutableBytes GetMutableBytes() const {
    return {const_cast<uint8_t*>(view.bytes.data()), view.bytes.size()};
  }
};

}  // namespace shardnat::slice
