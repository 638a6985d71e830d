#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"

namespace shardnat::nat {

// When packets may last have been lost on their way to this worker. A session that seems idle may
// have had a packet until then, so its idle timeout starts no earlier.
class OutageHistory {
 public:
  // Concerns every session.
  void RecordOutage(Time time) { last_outage_time_ = std::max(last_outage_time_, time); }
  // Concerns the sessions with this Session::router_hint.
  void RecordRouterOutage(Time now, uint32_t router_hint) {
    last_router_outage_times_[router_hint] = now;
  }

  // Returns Time::min() if no outage has concerned the sessions with `router_hint`.
  Time GetLastOutageTime(uint32_t router_hint) const {
    const auto entry = last_router_outage_times_.find(router_hint);
    return entry == last_router_outage_times_.end() ? last_outage_time_
                                                    : std::max(last_outage_time_, entry->second);
  }

 private:
  Time last_outage_time_ = Time::min();
  absl::flat_hash_map<uint32_t, Time> last_router_outage_times_;
};

}  // namespace shardnat::nat
