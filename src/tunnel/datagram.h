#pragma once

// Builds and verifies whole datagrams outside the kernel. Each Append function adds one datagram to
// the end of `buffer`, and sets the header's types and MAC itself.

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/node_core.h"
#include "packet/packet_view.h"
#include "tunnel/mac.h"

namespace shardnat::tunnel {

using Buffer = std::vector<uint8_t>;

inline bool IsTunnelDatagram(Bytes datagram) {
  return IsTunnelDatagram(datagram.data(), datagram.data() + datagram.size());
}

// Returns nullopt if the untrusted `datagram` is shorter than a Header or has another format.
template <typename Header>
std::optional<Header> ReadHeader(Bytes datagram) {
  if (datagram.size() < sizeof(Header) ||
      !LoadUnaligned<HopHeader>(datagram.data()).HasKnownFormat())
    return std::nullopt;
  return LoadUnaligned<Header>(datagram.data());
}

// Adds Datagram::wait_time to HopHeader::age_us, if the untrusted `datagram` has that header.
void AddWaitTimeToAge(const Datagram& datagram);

// The range with which all segments of the valid `large_packet` get one MAC. Returns nullopt if
// each needs its own: it is not TCP with a payload, or has IP options or a SYN.
std::optional<SequenceRange> GetSequenceRange(const packet::PacketView& large_packet);

// `type` is kOutbound or kDelivery with a valid IPv4 packet as `body`, or kHostMessage or
// kShardMessage with any `body`.
void AppendAttachedDatagram(Type type, AttachedHeader header, const MacKey& key, Bytes body,
                            Buffer& buffer);
// `header` is that of an untrusted datagram, and `body` is the rest of it. An authentic packet has
// at least 20 bytes and its stated length, but may be invalid in any other way.
bool IsAuthentic(const AttachedHeader& header, const MacKey& key, Bytes body);

void AppendInboundDatagram(HopHeader header, Bytes packet, Buffer& buffer);

void AppendSliceMessage(SliceMessageHeader header, const ClusterKey& key, Bytes message,
                        Buffer& buffer);
bool IsAuthentic(const SliceMessageHeader& header, const ClusterKey& key, Bytes message);

void AppendProbe(PathIndex path, Round round, KeyId key_id, const MacKey& key, Buffer& buffer);
// For a probe or an echo.
bool IsAuthentic(const Probe& probe, const MacKey& key);

}  // namespace shardnat::tunnel
