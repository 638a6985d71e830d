#include "nat/udp_address_index.h"

#include "base/check.h"

namespace shardnat::nat {
namespace {

uint64_t MakePairKey(Ipv4Address remote_address, Ipv4Address public_address) {
  return uint64_t{remote_address.value} << 32 | public_address.value;
}

// Returns null unless the addresses of the inbound UDP `fragment` have exactly one session.
auto* FindUniquePair(auto& pairs, const packet::PacketView& fragment) {
  const auto pair =
      fragment.flow_protocol == packet::Protocol::kUdp
          ? pairs.find(MakePairKey(fragment.GetSourceAddress(), fragment.GetDestinationAddress()))
          : pairs.end();
  return pair != pairs.end() && pair->second.session_count == 1 ? &pair->second : nullptr;
}

}  // namespace

void UdpAddressIndex::InsertSession(const Session& session) {
  if (session.protocol != packet::Protocol::kUdp) return;
  Pair& pair = pairs_[MakePairKey(session.remote_address, session.public_address)];
  ++pair.session_count;
  pair.port_sum += session.public_port;
}

void UdpAddressIndex::EraseSession(const Session& session) {
  if (session.protocol != packet::Protocol::kUdp) return;
  const auto entry = pairs_.find(MakePairKey(session.remote_address, session.public_address));
  SHARDNAT_CHECK(entry != pairs_.end());
  Pair& pair = entry->second;
  pair.port_sum -= session.public_port;
  if (pair.shared_port == session.public_port) pair.unmatched_flow_end_time = Time::min();
  if (--pair.session_count == 0) pairs_.erase(entry);
}

std::optional<uint16_t> UdpAddressIndex::FindUniquePort(Time now,
                                                        const packet::PacketView& fragment) const {
  const Pair* pair = FindUniquePair(pairs_, fragment);
  if (pair == nullptr || now < pair->unmatched_flow_end_time) return std::nullopt;
  return pair->port_sum;
}

void UdpAddressIndex::RecordUnmatchedFlow(const packet::PacketView& first_fragment, Time end_time) {
  if (Pair* pair = FindUniquePair(pairs_, first_fragment)) {
    pair->shared_port = pair->port_sum;
    pair->unmatched_flow_end_time = end_time;
  }
}

}  // namespace shardnat::nat
