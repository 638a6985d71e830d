#pragma once

#include "base/time.h"
#include "nat/tcp_tracker.h"
#include "packet/packet_view.h"
#include "wire/frame.h"

namespace shardnat::slice {

// A valid, untranslated packet in writable memory, with what its frame said about it.
struct TransitPacket {
  packet::PacketView view;
  // The `hop_count` of a packet that came directly from its host is 0, and its `map_version` is
  // then the host's unverified claim. An inbound packet has only `ingress`, and `tenant` once it is
  // known.
  wire::LookupHeader header;
  nat::Direction direction = nat::Direction::kOutbound;
  Time arrival_time;  // At this owner.
  wire::FrameOrigin origin{};

  bool IsOutbound() const { return direction == nat::Direction::kOutbound; }
  bool IsRelayed() const { return header.hop_count > 0; }
  bool CanOpenSession() const { return IsOutbound() && view.CanOpenSession(); }
  // These three are for an outbound packet. See wire::MarkAsCopy().
  bool IsMarkedAsCopy() const {
    return IsRelayed() ? (header.flags & wire::LookupHeader::kCopyFlag) != 0
                       : header.map_version == wire::OutboundHeader::kCopyMark;
  }
  // Unknown unless this shard is the first that the packet has reached.
  wire::FrameOrigin GetDirectOrigin() const {
    return !IsRelayed() && origin.router == header.ingress ? origin : wire::FrameOrigin();
  }
  packet::FlowKey GetFlow() const { return view.GetOutboundFlow(header.tenant); }
  MutableBytes GetMutableBytes() const {
    return {const_cast<uint8_t*>(view.bytes.data()), view.bytes.size()};
  }
};

}  // namespace shardnat::slice
