#pragma once

#include "etcd/hedged_caller.h"
#include "store/cluster_state_builder.h"

namespace shardnat::etcd {

// Follows shardnat's keys: it lists them, watches from that revision on the member that answered,
// and starts over after any error. Starting over with a listing covers compaction, and a store that
// returns empty or from a backup. Use only on the loop's thread.
class Watcher {
 public:
  Watcher(HttpLoop& loop, HedgedCaller& caller) : loop_(loop), caller_(caller) {}

  void Start(std::function<void(store::ClusterStatePointer)> on_state);

 private:
  void RequestListing();
  absl::Status HandleListing(const absl::StatusOr<HedgedCaller::Response>& response);
  absl::Status HandleWatchLine(std::string_view line);
  void ScheduleProbe(size_t member_index);
  void RestartAfterError(const absl::Status& error);

  HttpLoop& loop_;
  HedgedCaller& caller_;
  std::function<void(store::ClusterStatePointer)> on_state_;
  store::ClusterStateBuilder builder_;
  std::optional<HttpLoop::TransferId> watch_;
  absl::Status watch_error_;
  bool has_logged_outage_ = false;
};

}  // namespace shardnat::etcd
