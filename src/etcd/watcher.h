#pragma once

#include <atomic>

#include "base/node_core.h"
#include "base/random.h"
#include "etcd/backoff.h"
#include "etcd/hedged_caller.h"
#include "etcd/watch_cursor.h"
#include "store/cluster_state_builder.h"

namespace shardnat::etcd {

// Follows shardnat's keys: it lists them and watches from that revision. After an interruption it
// resumes the watch on a member that answers. It lists again at once only if the history was
// compacted or has changed, because listings by all shards at the same time overload etcd. Use only
// on the loop's thread.
class Watcher {
 public:
  // `events` may be null.
  Watcher(HttpLoop& loop, HedgedCaller& caller, EventSink* events)
      : loop_(loop), caller_(caller), events_(events) {}

  void Start(std::function<void(store::ClusterStatePointer)> on_state);
  // See store::ClusterStateBuilder::SetSeed().
  void SetSeed(store::ClusterStatePointer seed);
  // Lists again as soon as the confirmation is older than `age`, as after writes to other prefixes.
  void SetMaxConfirmationAge(Duration age) { max_confirmation_age_ = age; }
  // Lists again, and forgets the records that etcd has lost.
  void ForgetLostRecords();

  // The last state has every write before this time. Any thread may call it.
  Time GetConfirmationTime() const { return confirmation_time_; }
  // Null before the first listing has completed.
  const store::ClusterStatePointer& state() const { return state_; }
  // The cause of the current interruption, if any.
  const absl::Status& error() const { return error_; }

 private:
  // The store's revision in a linearizable read that has started at `time`.
  struct Probe {
    store::Revision revision = 0;
    Time time;
  };

  void SelectMember();
  absl::Status HandleSelection(const absl::StatusOr<HedgedCaller::Response>& response,
                               Time start_time);
  void ListKeys();
  absl::Status HandleListing(const absl::StatusOr<store::Revision>& revision, Time start_time);
  void StartWatch(store::Revision start_revision);
  absl::Status HandleWatchLine(std::string_view line);
  // `previous_revision` is the store's revision in the previous probe of this watch, or 0.
  void ScheduleProbe(store::Revision previous_revision);
  // Lists again after a random delay that grows with the cost of a listing by every shard.
  void ScheduleListing();
  void RestartWithListing();
  // Advances the confirmation if the watch has reached `pending_probe_`.
  void ConfirmState();
  void StopWatch();
  // Does nothing if `status` is OK.
  void RestartOnError(const absl::Status& status) { RestartOnError(status, reconnection_backoff_); }
  void RestartOnError(const absl::Status& status, Backoff& backoff);

  HttpLoop& loop_;
  HedgedCaller& caller_;
  EventSink* const events_;
  std::function<void(store::ClusterStatePointer)> on_state_;
  Random random_ = Random::CreateFromEntropy();
  store::ClusterStateBuilder builder_;
  WatchCursor cursor_{EntryBatch{}};
  store::KeyValue newest_listed_entry_;
  size_t member_index_ = 0;
  std::optional<HttpLoop::TransferId> watch_;
  absl::Status watch_error_;
  store::ClusterStatePointer state_;
  std::optional<Probe> pending_probe_;  // The oldest that the watch has not reached.
  std::atomic<Time> confirmation_time_ = Time::min();
  std::optional<Duration> max_confirmation_age_;
  bool has_gap_ = false;  // Since the last listing.
  bool forgets_lost_records_ = false;
  bool needs_listing_ = true;
  bool is_listing_scheduled_ = false;
  absl::Status error_;
  Backoff reconnection_backoff_{100ms, 400ms};
  Backoff listing_backoff_{100ms, 10s};
};

}  // namespace shardnat::etcd
