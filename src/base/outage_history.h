#pragma once

#include <deque>

#include "base/time.h"

namespace shardnat {

// When a node may have lost packets, so that busy sessions seem idle.
class OutageHistory {
 public:
  // Records a loss at `time`. Losses at most 1 s apart form one outage.
  void RecordOutage(Time time);

  // Returns how long after `packet_time`, that of a session's last packet, its idle timeout starts:
  // twice the length of the outages since then, because senders back off, but not beyond the last.
  Duration GetDelay(Time packet_time) const;

 private:
  struct Outage {
    Time start;
    Time end;
  };

  std::deque<Outage> outages_;  // Newest first.
};

}  // namespace shardnat
