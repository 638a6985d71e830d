#pragma once

#include <vector>

#include "replication/replicated_state.h"

namespace shardnat::quota {

// A log whose commits and buddy the test controls.
struct FakeLog : replication::Log {
  replication::LogIndex Append(Bytes record) override {
    unsent_records.emplace_back(record.begin(), record.end());
    return ++last_index;
  }
  replication::LogIndex AppendBarrier() override { return ++last_index; }
  replication::LogIndex GetCommitIndex() const override { return commit_index; }
  bool HasBuddy() const override { return has_buddy; }
  bool CanAdmit() const override { return has_buddy && !has_backlog; }
  Time GetConfirmationTime() const override { return confirmation_time; }
  Duration GetRoundTripTime() const override { return round_trip_time; }
  Duration GetInheritedLag() const override { return inherited_lag; }

  std::vector<std::vector<uint8_t>> unsent_records;
  replication::LogIndex last_index = 0;
  replication::LogIndex commit_index = 0;
  bool has_buddy = true;
  bool has_backlog = false;
  Time confirmation_time;
  Duration round_trip_time{};
  Duration inherited_lag{};
};

}  // namespace shardnat::quota
