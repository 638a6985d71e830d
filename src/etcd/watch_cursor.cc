#include "etcd/watch_cursor.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace shardnat::etcd {

WatchCursor::WatchCursor(const EntryBatch& listing) : revision_(listing.revision) {
  const auto last = std::ranges::max_element(listing.entries, {}, &store::KeyValue::revision);
  if (last != listing.entries.end()) last_event_ = {last->revision, *last};
}

store::Revision WatchCursor::PrepareResumption() {
  needs_verification_ = last_event_.has_value();
  return last_event_ ? last_event_->revision : revision_ + 1;
}

absl::StatusOr<EntryBatch> WatchCursor::Advance(std::vector<WatchEvent> events) {
  // etcd never splits the events of one revision between responses.
  if (!events.empty() && std::exchange(needs_verification_, false) &&
      std::find(events.begin(), events.end(), last_event_) == events.end()) {
    return MakeError(absl::StatusCode::kDataLoss, "etcd's history up to revision {} has changed",
                     revision_);
  }
  std::erase_if(events, [&](const WatchEvent& event) { return event.revision <= revision_; });
  if (!events.empty()) last_event_ = events.back();
  for (const WatchEvent& event : events) {
    has_gap_ |= event.revision > revision_ + 1;
    revision_ = event.revision;
  }
  EntryBatch batch{revision_};
  for (WatchEvent& event : events) batch.entries.push_back(std::move(event.entry));
  return batch;
}

}  // namespace shardnat::etcd
