#include "slice/holder_release.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

constexpr nat::SessionId kSessionsPerPoll = 512;

}  // namespace

Time HolderRelease::Poll(Time now) {
  if (version_ != context_.map->version() || (phase_ == Phase::kIdle && now >= next_scan_time_)) {
    StartScan(now);
  }
  if (phase_ == Phase::kScanning) ContinueScan();
  if (phase_ == Phase::kAwaitingBarrier && log_.GetCommitIndex() >= barrier_) {
    context_.output.ReleaseBuckets(version_, candidates_);
    phase_ = Phase::kIdle;
  }
  if (phase_ == Phase::kScanning) return now;
  return phase_ == Phase::kIdle ? std::max(now, next_scan_time_) : kNever;
}

void HolderRelease::StartScan(Time now) {
  version_ = context_.map->version();
  candidates_ = context_.map->GetHeldBuckets(context_.id);
  if (candidates_.empty()) {
    phase_ = Phase::kIdle;
    next_scan_time_ = kNever;
    return;
  }
  phase_ = Phase::kScanning;
  next_scan_time_ = now + context_.settings.release_scan_interval;
  next_session_id_ = 0;
  is_bucket_occupied_.assign(context_.map->bucket_count(), false);
}

void HolderRelease::ContinueScan() {
  const nat::SessionId end = std::min(next_session_id_ + kSessionsPerPoll, sessions_.GetIdLimit());
  for (; next_session_id_ < end; ++next_session_id_) {
    const nat::Session* session = sessions_.GetSession(next_session_id_);
    if (session == nullptr) continue;
    is_bucket_occupied_[context_.map->GetBucket(session->tenant, session->inside_address,
                                                session->remote_address)] = true;
  }
  if (end < sessions_.GetIdLimit()) return;
  std::erase_if(candidates_, [&](placement::Bucket bucket) { return is_bucket_occupied_[bucket]; });
  if (candidates_.empty()) {
    phase_ = Phase::kIdle;
    return;
  }
  phase_ = Phase::kAwaitingBarrier;
  barrier_ = log_.AppendBarrier();
}

}  // namespace shardnat::slice
