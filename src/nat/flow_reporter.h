#pragma once

#include "nat/flow_event.h"
#include "nat/session_lifetimes.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Reports the bindings of one table to the flow log.
class FlowReporter {
 public:
  // `sink` may be null. All three must outlive the reporter.
  FlowReporter(const SessionStore& store, const SessionLifetimes& lifetimes, FlowEventSink* sink,
               Time now);

  void ReportEvent(Time now, FlowEvent::Kind kind, const Session& session, bool is_owner);
  // Reports the coverage and a bounded number of active sessions, if they are due.
  void ReportSynchronized(Time now, Time confirmed_time, bool is_owner);

 private:
  void ReportActiveSessions(Time now, bool is_owner);

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  FlowEventSink* sink_;
  Time next_active_report_time_;
  SessionId next_active_report_id_ = 1;
  Coverage coverage_;
  Time next_coverage_report_time_;
};

}  // namespace shardnat::nat
