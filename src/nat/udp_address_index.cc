#include "nat/udp_address_index.h"

#include <algorithm>
#include <iterator>

namespace shardnat::nat {

void UdpAddressIndex::InsertSession(const Session& session) {
  if (session.protocol != packet::Protocol::kUdp) return;
  unmatched_flow_end_times_.emplace(
      Key{session.remote_address, session.public_address, session.public_port}, Time::min());
}

void UdpAddressIndex::EraseSession(const Session& session) {
  if (session.protocol != packet::Protocol::kUdp) return;
  unmatched_flow_end_times_.erase(
      Key{session.remote_address, session.public_address, session.public_port});
}

std::optional<uint16_t> UdpAddressIndex::FindUniquePort(Time now,
                                                        const packet::PacketView& fragment) const {
  const std::optional<Key> key = FindUniqueKey(fragment);
  if (!key || now < unmatched_flow_end_times_.at(*key)) return std::nullopt;
  return key->public_port;
}

void UdpAddressIndex::RecordUnmatchedFlow(const packet::PacketView& first_fragment, Time end_time) {
  if (const std::optional<Key> key = FindUniqueKey(first_fragment)) {
    unmatched_flow_end_times_[*key] = end_time;
  }
}

std::optional<UdpAddressIndex::Key> UdpAddressIndex::FindUniqueKey(
    const packet::PacketView& fragment) const {
  if (fragment.flow_protocol != packet::Protocol::kUdp) return std::nullopt;
  const Ipv4Address remote_address = fragment.GetSourceAddress();
  const Ipv4Address public_address = fragment.GetDestinationAddress();
  const auto first = unmatched_flow_end_times_.lower_bound({remote_address, public_address, 0});
  const auto end = unmatched_flow_end_times_.upper_bound({remote_address, public_address, 0xffff});
  if (first == end || std::next(first) != end) return std::nullopt;
  return first->first;
}

}  // namespace shardnat::nat
