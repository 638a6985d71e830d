#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "absl/container/btree_map.h"
#include "base/time.h"
#include "nat/session.h"

namespace shardnat::nat {

// The UDP sessions by remote and public address. A fragment other than the first has no ports, so
// it can be attributed to a session only while no other flow uses its pair of addresses.
class UdpAddressIndex {
 public:
  // Both ignore sessions of other protocols.
  void InsertSession(const Session& session);
  void EraseSession(const Session& session);

  // Returns the public port of the only flow that the inbound `fragment` can belong to, if any.
  std::optional<uint16_t> FindUniquePort(Time now, const packet::PacketView& fragment) const;
  // A server may keep sending after a session has ended. `first_fragment` is of such a flow, which
  // shares its addresses until `end_time`.
  void RecordUnmatchedFlow(const packet::PacketView& first_fragment, Time end_time);

 private:
  struct Key {
    Ipv4Address remote_address;
    Ipv4Address public_address;
    uint16_t public_port;

    auto operator<=>(const Key&) const = default;
  };

  std::optional<Key> FindUniqueKey(const packet::PacketView& fragment) const;

  absl::btree_map<Key, Time> unmatched_flow_end_times_;  // One entry for each session.
};

}  // namespace shardnat::nat
