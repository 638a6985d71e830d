#pragma once

// Turns a large packet into frames.

#include <vector>

#include "packet/large_packet.h"
#include "wire/frame_builder.h"
#include "wire/link.h"

namespace shardnat::wire {

// Sends one frame for each segment of `packet`, and copies the payload only once.
template <typename Header>
void SendSegments(Link& link, const Header& header, const packet::LargePacket& packet) {
  packet::WriteSegments(packet, [&](size_t size) {
    const Frame frame{
        .type = Header::kType,
        .body = link.AppendFrame(Header::kType, Header::kWireSize + size, header.history)};
    frame.SetHeader(header);
    return frame.GetPayload<Header>();
  });
}

// Calls `visit` with one frame for each segment of `packet`, valid during that call.
template <typename Header>
void ForEachSegmentFrame(const Header& header, const packet::LargePacket& packet,
                         absl::FunctionRef<void(const Frame&)> visit) {
  std::vector<uint8_t> body;
  Frame frame;
  packet::WriteSegments(packet, [&](size_t size) {
    if (!frame.body.empty()) visit(frame);
    frame = AllocateFrame(header, size, body);
    return frame.GetPayload<Header>();
  });
  visit(frame);
}

}  // namespace shardnat::wire
