#pragma once

#include <algorithm>

#include "absl/functional/function_ref.h"
#include "packet/packet_view.h"

namespace shardnat::packet {

// The IP header size that each fragment of the valid `packet` needs for its copied options.
size_t GetLaterFragmentHeaderSize(Bytes packet);

// Splits the valid IP packet or fragment `packet` into fragments of at most `mtu` bytes (68 if
// `mtu` is lower), in order. The bytes are valid only during the call of `emit`. The Don't Fragment
// flag is copied, not obeyed. A whole UDP datagram without a checksum gets one, by which the
// receiver detects a fragment of another datagram.
void SplitIntoFragments(Bytes packet, size_t mtu, absl::FunctionRef<void(Bytes)> emit);

// For budgets of work: about how many fragments a reassembled `packet` came in, and otherwise 1.
inline int EstimateFragmentCount(const PacketView& packet) {
  if (packet.fragment_size == 0) return 1;
  const size_t mtu = std::max<size_t>(packet.fragment_size, ipv4::kMinMtu);
  return 1 + packet.bytes.size() / (mtu - packet.ip_header_size);
}

// Calls `emit(Bytes)` with the current bytes of `packet`, or with their fragments if they exceed
// `mtu` or were reassembled. No fragment is larger than the largest that the sender made.
template <typename Emitter>
void ForEachFragment(const PacketView& packet, size_t mtu, Emitter emit) {
  if (packet.fragment_size != 0) mtu = std::min<size_t>(mtu, packet.fragment_size);
  if (packet.bytes.size() <= mtu) {
    emit(packet.bytes);
  } else {
    SplitIntoFragments(packet.bytes, mtu, emit);
  }
}

}  // namespace shardnat::packet
