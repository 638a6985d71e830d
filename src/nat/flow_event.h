#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "nat/end_reason.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

// A change to a binding, as one replica sees it. Owner and buddy both report every binding.
struct FlowEvent {
  enum class Kind : uint8_t {
    kCreated,
    kActive,  // An existing binding: received in a snapshot, or reported again every hour.
    kDeleted,
  };

  Kind kind = Kind::kCreated;
  bool is_owner = false;
  Duration age{};  // The time since the session's creation, with an error of about 100 ms.
  packet::FlowKey flow;
  VmId vm{};
  Endpoint public_endpoint;
  EndReason end_reason = EndReason::kUnknown;  // Only of kDeleted.
};

// States for which period one table's events are complete. Only a replica with a lease reports it.
struct Coverage {
  Ipv4Prefix prefix;
  // A binding that was reported since this time exists until its kDeleted event.
  Time table_start;
  // Every binding that has existed between these two times was reported.
  Time synchronized_start;
  Time confirmed_time;
};

inline constexpr Duration kCoverageReportInterval = 500ms;
// The interval between two kActive events of a session.
inline constexpr Duration kActiveReportInterval = 1h;

// Receives the events of one worker's tables. Its methods must not block.
class FlowEventSink {
 public:
  virtual ~FlowEventSink() = default;

  virtual void ReportFlowEvent(Time now, const FlowEvent& event) = 0;
  virtual void ReportCoverage(Time now, const Coverage& coverage) = 0;
};

}  // namespace shardnat::nat
