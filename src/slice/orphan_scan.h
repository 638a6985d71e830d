#pragma once

#include "slice/referral.h"
#include "slice/replicated_table.h"

namespace shardnat::slice {

// Reports each orphan, a session whose referrer has left the map, to the home of its flow, which
// then refers the flow here. No report is acknowledged, so the scan repeats while an orphan exists.
class OrphanScan {
 public:
  OrphanScan(SliceContext& context, const ReplicatedTable& table)
      : context_(context), table_(table) {}

  // The context's map must be no older than the version floor. Returns the time of the next call.
  Time Poll(Time now);

 private:
  // Scans a bounded number of session ids. Returns whether it sent a report.
  bool ReportNextOrphans();

  SliceContext& context_;
  const ReplicatedTable& table_;

  MapVersion version_ = 0;
  nat::SessionId next_session_id_ = 0;
  bool has_reported_in_pass_ = false;
  Time next_step_time_ = kNever;
};

}  // namespace shardnat::slice
