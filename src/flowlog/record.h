#pragma once

#include <variant>

#include "flowlog/wall_time.h"
#include "nat/flow_event.h"

namespace shardnat::flowlog {

using EventKind = nat::FlowEvent::Kind;

// An existing binding has a record within this time, which allows for the duration of a report.
inline constexpr auto kMaxRecordInterval =
    std::chrono::ceil<std::chrono::seconds>(nat::kActiveReportInterval + 15min);
// Only the start time in a kCreated record is exact. The others come from a rounded age.
inline constexpr auto kMaxStartTimeError = 1s;

// A stored nat::FlowEvent.
struct BindingRecord {
  WallTime time;
  EventKind kind = EventKind::kCreated;
  WallTime start_time;  // Of the session.
  Endpoint public_endpoint;
  packet::FlowKey flow;  // `remote` is 0.0.0.0:0 unless destinations are logged.
  VmId vm{};
  nat::EndReason end_reason = nat::EndReason::kUnknown;  // Only of kDeleted and kEnded.
  bool has_stamp = false;  // The times are those of a nat::EndStamp, and equal in all logs.

  bool HasStamp() const { return has_stamp; }
  bool operator==(const BindingRecord&) const = default;
};

// A stored nat::Coverage. It holds only for the records after `last_loss_time`.
struct CoverageRecord {
  WallTime time;
  Ipv4Prefix prefix;
  WallTime table_start;
  WallTime synchronized_start;
  WallTime last_loss_time;  // The Unix epoch if this process has lost no record.
  WallTime confirmed_time;  // The Unix epoch in the records of releases up to 0.5.0.
};

using Record = std::variant<BindingRecord, CoverageRecord>;

inline WallTime GetTime(const Record& record) {
  return std::visit([](const auto& alternative) { return alternative.time; }, record);
}

// Records are indexed by their public endpoint, and coverage records by this value.
inline constexpr Endpoint kCoverageKey{};

inline Endpoint GetKey(const Record& record) {
  const auto* binding = std::get_if<BindingRecord>(&record);
  return binding == nullptr ? kCoverageKey : binding->public_endpoint;
}

}  // namespace shardnat::flowlog
