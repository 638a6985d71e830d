#pragma once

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
  // The sessions of one pair of addresses.
  struct Pair {
    uint32_t session_count = 0;
    uint16_t port_sum = 0;  // Of their public ports, so it is the port of an only session.
    // The session that was the only one when an unmatched flow was recorded, while it exists.
    uint16_t shared_port = 0;
    Time unmatched_flow_end_time = Time::min();
  };

  // A hash map would stall the worker when it grows.
  absl::btree_map<uint64_t, Pair> pairs_;
};

}  // namespace shardnat::nat
