#include "etcd/watcher.h"

#include "base/status.h"
#include "etcd/listing.h"
#include "os/clock.h"
#include "store/keys.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kPageTimeout = 5s;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;
// The gateway needs about 13 us to list a key, so scheduled listings take a quarter of a core.
constexpr Duration kListingDelayPerKey = 50us;

absl::StatusOr<store::Revision> DecodeRevision(const absl::StatusOr<std::string>& body) {
  RETURN_IF_ERROR(body.status());
  ASSIGN_OR_RETURN(const EntryBatch probe, DecodeRangeResponse(*body));
  return probe.revision;
}

}  // namespace

void Watcher::Start(std::function<void(store::ClusterStatePointer)> on_state) {
  on_state_ = std::move(on_state);
  SelectMember();
}

void Watcher::SetSeed(store::ClusterStatePointer seed) {
  builder_.SetSeed(std::move(seed));
  if (state_ == nullptr) return;
  state_ = builder_.ApplyChanges(state_->revision, {});
  on_state_(state_);
}

void Watcher::ForgetLostRecords() {
  forgets_lost_records_ = true;
  RestartWithListing();
}

void Watcher::SelectMember() {
  caller_.StartCall(kRangePath, EncodeProbeRequest(), caller_.ExtendTimeout(kProbeTimeout),
                    [this, start_time = os::ReadClock()](const auto& response) {
                      RestartOnError(HandleSelection(response, start_time));
                    });
}

absl::Status Watcher::HandleSelection(const absl::StatusOr<HedgedCaller::Response>& response,
                                      Time start_time) {
  RETURN_IF_ERROR(response.status());
  ASSIGN_OR_RETURN(const EntryBatch probe, DecodeRangeResponse(response->body));
  member_index_ = response->member_index;
  needs_listing_ |=
      probe.revision < cursor_.revision() || (state_ && state_->store_id != probe.store_id);
  if (needs_listing_) {
    ListKeys();
    builder_.SetStoreId(probe.store_id);
  } else {
    pending_probe_ = {probe.revision, start_time};
    StartWatch(cursor_.PrepareResumption());
    ScheduleListing();  // The cursor compares only one write.
  }
  return absl::OkStatus();
}

void Watcher::ListKeys() {
  if (std::exchange(forgets_lost_records_, false)) builder_ = store::ClusterStateBuilder();
  newest_listed_entry_ = {};
  const auto on_page = [this](const KeyRange& range, std::span<const store::KeyValue> entries) {
    builder_.MergePage(range.start, range.end, entries);
    for (const store::KeyValue& entry : entries) {
      if (entry.revision > newest_listed_entry_.revision) newest_listed_entry_ = entry;
    }
  };
  const auto on_completion =
      [this, start_time = os::ReadClock()](const absl::StatusOr<store::Revision>& revision) {
        RestartOnError(HandleListing(revision, start_time), listing_backoff_);
      };
  StartListing(loop_, {member_index_,
                       {MakePrefixRange(store::kKeyPrefix)},
                       caller_.ExtendTimeout(kPageTimeout),
                       on_page,
                       on_completion});
}

absl::Status Watcher::HandleListing(const absl::StatusOr<store::Revision>& revision,
                                    Time start_time) {
  RETURN_IF_ERROR(revision.status());
  needs_listing_ = false;
  listing_backoff_.Reset();
  EntryBatch listing{*revision};
  if (newest_listed_entry_.revision != 0) listing.entries = {newest_listed_entry_};
  cursor_ = WatchCursor(listing);
  state_ = builder_.ApplyChanges(*revision, {});
  on_state_(state_);
  has_gap_ = false;
  pending_probe_ = {*revision, start_time};
  ConfirmState();
  StartWatch(*revision + 1);
  return absl::OkStatus();
}

void Watcher::StartWatch(store::Revision start_revision) {
  if (!std::exchange(error_, absl::OkStatus()).ok() && events_ != nullptr) {
    events_->ReportEvent({Event::Severity::kInfo, "etcd_watch_resumed", "etcd is reachable again"});
  }
  watch_error_ = absl::OkStatus();
  HttpLoop::Request request{member_index_, kWatchPath, EncodeWatchRequest(start_revision)};
  request.on_line = [this](std::string_view line) {
    watch_error_ = HandleWatchLine(line);
    return watch_error_.ok();
  };
  request.on_completion = [this](const absl::StatusOr<std::string>& body) {
    watch_error_.Update(body.ok() ? absl::UnavailableError("etcd ended the watch") : body.status());
    RestartOnError(watch_error_);
  };
  watch_ = loop_.StartTransfer(std::move(request));
  ScheduleProbe(/*previous_revision=*/0);
}

absl::Status Watcher::HandleWatchLine(std::string_view line) {
  ASSIGN_OR_RETURN(std::vector<WatchEvent> events, DecodeWatchResponse(line));
  ASSIGN_OR_RETURN(const EntryBatch changes, cursor_.Advance(std::move(events)));
  if (cursor_.TakeGap()) {
    has_gap_ = true;
    ScheduleListing();
  }
  if (!changes.entries.empty()) {
    state_ = builder_.ApplyChanges(changes.revision, changes.entries);
    on_state_(state_);
  }
  ConfirmState();
  return absl::OkStatus();
}

void Watcher::ConfirmState() {
  if (!pending_probe_ || has_gap_ || !cursor_.IsVerified()) return;
  if (cursor_.revision() < pending_probe_->revision) return;
  confirmation_time_ = std::exchange(pending_probe_, std::nullopt)->time;
}

// A watch on a member that is dead, paused or without quorum stays open and silent. A linearizable
// read on the same member fails in all three cases. Its revision also reveals a watch that has
// stalled on a working member, which etcd's guarantees allow.
void Watcher::ScheduleProbe(store::Revision previous_revision) {
  const Time earliest_time = os::ReadClock() + kProbeInterval;
  HttpLoop::Request request{member_index_, kRangePath, EncodeProbeRequest(),
                            caller_.ExtendTimeout(kProbeTimeout)};
  request.on_completion = [this, previous_revision, earliest_time,
                           watch = watch_](const auto& body) {
    if (watch != watch_) return;
    const absl::StatusOr<store::Revision> revision = DecodeRevision(body);
    RestartOnError(revision.status());
    if (!revision.ok()) return;
    reconnection_backoff_.Reset();
    if (!pending_probe_) pending_probe_ = {*revision, earliest_time};
    ConfirmState();
    if (pending_probe_ && max_confirmation_age_ &&
        GetConfirmationTime() < earliest_time - *max_confirmation_age_) {
      return RestartWithListing();
    }
    if (cursor_.revision() < previous_revision) ScheduleListing();
    ScheduleProbe(*revision);
  };
  loop_.ScheduleTask(kProbeInterval, [this, request] { loop_.StartTransfer(request); });
}

void Watcher::ScheduleListing() {
  if (std::exchange(is_listing_scheduled_, true)) return;
  const size_t key_count = state_->registrations.size() * builder_.GetKeyCount();
  // The fixed part leaves etcd to the takeovers of a fault that has also interrupted the watch.
  const Duration delay = kListingDelayPerKey * (key_count / 2 + random_.DrawBelow(key_count + 1));
  loop_.ScheduleTask(delay, [this] {
    is_listing_scheduled_ = false;
    RestartWithListing();
  });
}

void Watcher::RestartWithListing() {
  needs_listing_ = true;
  if (!watch_) return;  // A restart is in progress.
  StopWatch();
  SelectMember();
}

void Watcher::StopWatch() {
  if (watch_) loop_.CancelTransfer(*std::exchange(watch_, std::nullopt));
}

void Watcher::RestartOnError(const absl::Status& status, Backoff& backoff) {
  if (status.ok()) return;
  if (std::exchange(error_, status).ok() && events_ != nullptr) {
    events_->ReportEvent(
        {Event::Severity::kWarning, "etcd_watch_interrupted", std::string(status.message())});
  }
  needs_listing_ |= !absl::IsUnavailable(status);
  StopWatch();
  loop_.ScheduleTask(backoff.DrawDelay(), [this] { SelectMember(); });
}

}  // namespace shardnat::etcd
