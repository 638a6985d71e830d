#pragma once

#include <deque>

#include "packet/flow_key.h"
#include "slice/counter_names.h"
#include "slice/transit_packet.h"

namespace shardnat::slice {

struct SliceContext;

// The refusals that no commit covers, until it is known whether their packets have a copy. Another
// owner may admit or refuse a copy, so only a packet without one counts as refused.
class UnverifiedRefusals {
 public:
  explicit UnverifiedRefusals(SliceContext& context) : context_(context) {}

  // Counts the unmarked `packet`, now or in a later Poll(), as either `refusal` or `drop`.
  void AddPacket(const TransitPacket& packet, Refusal refusal, Drop drop);
  // Counts a bounded number of packets, and returns `now` if more are due or else kNever. The
  // worker's heartbeats cause enough further calls.
  Time Poll(Time now);

 private:
  struct Entry {
    packet::FlowKey flow;
    Refusal refusal;
    Drop drop;
    wire::FrameOrigin origin;
    Time arrival_time;
  };

  // Counts nothing and returns false if the result is not yet known and `may_wait`.
  bool TryCountEntry(const Entry& entry, bool may_wait);

  SliceContext& context_;
  // Packets without an origin wait much longer, so they have their own queue.
  std::deque<Entry> direct_entries_;
  std::deque<Entry> indirect_entries_;
};

}  // namespace shardnat::slice
