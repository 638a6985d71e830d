#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "nat/end_reason.h"
#include "nat/tick.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

// When a session has ended or released its port, by its owner's calendar. It is replicated, so all
// replicas log the same times, and the end time and the public endpoint identify the session.
struct EndStamp {
  int64_t unix_milliseconds = 0;
  Tick age = 0;  // Of the session at that time.
};

// A change to a binding, as one replica sees it. Owner and buddy both report every binding.
struct FlowEvent {
  enum class Kind : uint8_t {
    kCreated,
    // An existing binding: received in a snapshot, reported again every hour, or, with a new start
    // time, given to the next connection of its flow.
    kActive,
    kDeleted,   // The session ends and releases its port.
    kReleased,  // A session that has had its kEnded event releases its port.
    kEnded,     // The session ends, but keeps its port for a former replica.
  };

  Kind kind = Kind::kCreated;
  bool is_owner = false;
  Duration age{};  // The time since the session's creation, with an error of about 100 ms.
  packet::FlowKey flow;
  VmId vm{};
  Endpoint public_endpoint;
  EndReason end_reason = EndReason::kUnknown;  // Only of kDeleted and kEnded.
  // It replaces the time of the report and `age`. An owner of release 0.7.0 sends none.
  std::optional<EndStamp> stamp;

  bool HasStamp() const { return stamp.has_value(); }
};

constexpr bool IsSessionEnd(FlowEvent::Kind kind) {
  return kind == FlowEvent::Kind::kDeleted || kind == FlowEvent::Kind::kEnded;
}
constexpr bool IsPortRelease(FlowEvent::Kind kind) {
  return kind == FlowEvent::Kind::kDeleted || kind == FlowEvent::Kind::kReleased;
}
constexpr bool IsExported(FlowEvent::Kind kind) {
  return kind == FlowEvent::Kind::kCreated || IsPortRelease(kind);
}

// States for which period one table's events are complete. Only a replica with a lease reports it.
struct Coverage {
  Ipv4Prefix prefix;
  // A binding that was reported since this time exists until the release of its port.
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

  virtual int64_t ToUnixMilliseconds(Time time) const = 0;
  virtual void ReportFlowEvent(Time now, const FlowEvent& event) = 0;
  // Whether it sends an owner's kCreated events and ports' releases to a collector.
  virtual bool IsExporting() const { return false; }
  // Sends such an event of any replica, without logging it.
  virtual void ExportFlowEvent(Time /*now*/, const FlowEvent& /*event*/) {}
  virtual void ReportCoverage(Time now, const Coverage& coverage) = 0;
};

}  // namespace shardnat::nat
