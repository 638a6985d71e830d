#include "wire/replay_monitor.h"

#include <algorithm>
#include <utility>

namespace shardnat::wire {

ReplayNotice ReplayMonitor::RecordSentBundle(uint64_t counter, uint64_t ack) {
  if (probe_counter_ == 0 || number_offset_ + ack < probe_number_) {
    probe_counter_ = counter;
    probe_number_ = number_offset_ + ack;
  }
  // One step for any number of replays, so that a burst cannot wrap the counter around.
  if (std::exchange(sent_reported_count_, history_.reported_count) != history_.reported_count) {
    ++sent_notice_.worker_count;
  }
  return sent_notice_;
}

void ReplayMonitor::RecordReceivedBundle(Time now, uint64_t counter, uint64_t ack,
                                         ReplayNotice notice) {
  current_number_ = number_offset_ + counter;
  if (current_number_ < highest_number_) return;
  highest_number_ = current_number_;

  const ReplayNotice previous = std::exchange(received_notice_, notice);
  if (notice.link_count != previous.link_count) {
    history_.last_time = now;
    SuspectUnconfirmedBundles(now, highest_number_ - 1);
  }
  if (notice.worker_count != previous.worker_count) {
    history_.last_time = now;
    // Only routers repeat a report, so it reaches every shard and cannot loop.
    if (!is_shard_) history_.RecordAndReport(now);
  }
  if (probe_counter_ != 0 && ack >= probe_counter_) {
    confirmed_number_ = std::max(confirmed_number_, probe_number_);
    probe_counter_ = 0;
  }
}

void ReplayMonitor::RecordRetainedFrame(Time now, bool is_link_up) {
  highest_retained_number_ = std::max(highest_retained_number_, current_number_);
  if (!is_link_up) SuspectUnconfirmedBundles(now, highest_number_);
}

void ReplayMonitor::RecordReplay(Time now) {
  ++sent_notice_.link_count;
  history_.RecordAndReport(now);
}

void ReplayMonitor::HandleLinkFailure(Time now, bool is_peer_a_router) {
  if (is_peer_a_router) history_.last_time = now;  // The router's reports no longer arrive.
  SuspectUnconfirmedBundles(now, highest_number_);
}

void ReplayMonitor::HandlePeerRestart(Time now) {
  SuspectUnconfirmedBundles(now, highest_number_);
  number_offset_ = highest_number_;
  received_notice_ = {};
  probe_counter_ = 0;
}

CopyStatus ReplayMonitor::GetCopyStatus(uint32_t bundle_number) const {
  const uint64_t number = highest_number_ - static_cast<uint32_t>(highest_number_ - bundle_number);
  for (const Range& range : suspect_ranges_) {
    if (number > range.after && number <= range.last) return CopyStatus::kMayHaveCopy;
  }
  return number <= confirmed_number_ ? CopyStatus::kUnique : CopyStatus::kNotYetKnown;
}

void ReplayMonitor::SuspectUnconfirmedBundles(Time now, uint64_t last_number) {
  // This worker may have passed such a frame on.
  if (highest_retained_number_ > confirmed_number_) history_.RecordAndReport(now);
  if (confirmed_number_ > suspect_ranges_.front().last) {
    std::shift_right(suspect_ranges_.begin(), suspect_ranges_.end(), 1);
    suspect_ranges_.front().after = confirmed_number_;
    suspect_ranges_.back().after = 0;
  }
  suspect_ranges_.front().last = last_number;
}

}  // namespace shardnat::wire
