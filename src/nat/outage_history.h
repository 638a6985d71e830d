#pragma once

#include <cstdint>
#include <deque>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"

namespace shardnat::nat {

// When packets may have been lost on their way to this worker, so that busy sessions seem idle.
class OutageHistory {
 public:
  // Each records a loss at `time`, unless that is Time::min(). Losses at most 1 s apart form one
  // outage.

  // Concerns every session.
  void RecordOutage(Time time) { RecordLoss(time, common_outages_); }
  // Concerns the sessions with this Session::router_hint.
  void RecordRouterOutage(Time time, uint32_t router_hint) {
    RecordLoss(time, router_outages_[router_hint]);
  }

  // Returns when the idle timeout starts of a session whose last packet arrived at `packet_time`:
  // later by twice the length of the outages since then, because senders back off, but not after
  // the last of them.
  Time GetIdleStart(Time packet_time, uint32_t router_hint) const;

 private:
  struct Outage {
    Time start;
    Time end;
  };
  using Outages = std::deque<Outage>;  // Newest first.

  static void RecordLoss(Time time, Outages& outages);
  static Time ComputeIdleStart(Time packet_time, const Outages& outages);

  Outages common_outages_;
  absl::flat_hash_map<uint32_t, Outages> router_outages_;
};

}  // namespace shardnat::nat
