#pragma once

#include "nat/packet_tracker.h"
#include "nat/record_applier.h"
#include "nat/session_expiry.h"
#include "nat/session_logger.h"
#include "nat/session_table.h"

namespace shardnat::nat {

// One replica of a slice's sessions: the table, and the classes that change it in each role. It
// starts as a non-owner.
class SessionReplica {
 public:
  // See SessionTable.
  SessionReplica(const Settings& settings, Ipv4Prefix prefix, Random random, Time now,
                 SessionDelegate& delegate, SessionPool& pool, FlowEventSink* flow_events,
                 PortSpace::Options port_options = {});

  // Fills the empty table with the sessions and quarantines of the previous process.
  absl::Status Restore(Time now, const SavedTable& saved);

  // Logs each unconfirmed session, and is otherwise O(1). Unless `inheritance` is complete, a
  // session that is not overdue lives as if it had a packet at the end of the previous owner's
  // `confirmation_timeout`. With kLagging that includes overdue sessions.
  void StartOwning(Time now, Inheritance inheritance = Inheritance::kComplete,
                   Duration confirmation_timeout = 0s);
  void StopOwning();

  SessionTable& table() { return table_; }
  const SessionTable& table() const { return table_; }
  // As buddy or learner.
  RecordApplier& applier() { return applier_; }
  const RecordApplier& applier() const { return applier_; }
  // As owner.
  SessionLogger& logger() { return logger_; }
  const SessionLogger& logger() const { return logger_; }
  PacketTracker& tracker() { return tracker_; }
  SessionExpiry& expiry() { return expiry_; }

 private:
  SessionTable table_;
  RecordApplier applier_;
  SessionLogger logger_;
  PacketTracker tracker_;
  SessionExpiry expiry_;
};

}  // namespace shardnat::nat
