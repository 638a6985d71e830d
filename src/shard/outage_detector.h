#pragma once

#include <optional>

#include "nat/outage_history.h"
#include "wire/router_links.h"

namespace shardnat::shard {

// Derives a worker's nat::OutageHistory from its links and from the routers' signals.
class OutageDetector {
 public:
  // The references must outlive the detector.
  OutageDetector(const wire::LinkSet& links, const wire::RouterLinks& routers,
                 nat::OutageHistory& history)
      : links_(links), routers_(routers), history_(history) {}

  // Must precede the slices' timers. Needs no timer, because heartbeats cause frequent calls.
  void Poll(Time now);

 private:
  void InspectRouter(Time now, const wire::Link& link, bool are_several_failing);

  const wire::LinkSet& links_;
  const wire::RouterLinks& routers_;
  nat::OutageHistory& history_;
  std::optional<Time> next_inspection_time_;
};

}  // namespace shardnat::shard
