#include "slice/holder_scan.h"

#include <algorithm>
#include <utility>

namespace shardnat::slice {
namespace {

// Every packet of the worker waits for one step.
constexpr uint32_t kEntriesPerPoll = 128;
// A new summary restarts the transfers of the previous one, so they must be able to finish.
constexpr Duration kSummaryInterval = 10s;

}  // namespace

Time HolderScan::Poll(Time now) {
  if (version_ != context_.map->version() || (phase_ == Phase::kIdle && now >= next_scan_time_)) {
    StartScan(now);
  }
  if (phase_ == Phase::kScanning && ScanSessions() && ScanReferrals()) FinishScan();
  if (phase_ == Phase::kAwaitingBarrier && log_.GetCommitIndex() >= barrier_) PublishResults(now);
  if (phase_ == Phase::kScanning) return now;
  return phase_ == Phase::kIdle ? std::max(now, next_scan_time_) : kNever;
}

void HolderScan::StartScan(Time now) {
  if (version_ != context_.map->version()) next_summary_time_ = now;
  version_ = context_.map->version();
  candidates_ = context_.map->GetHeldBuckets(context_.id);
  hashes_.reset();
  if (candidates_.empty()) {
    summary_source_.PublishSummaries(version_, {});
    phase_ = Phase::kIdle;
    next_scan_time_ = kNever;
    return;
  }
  phase_ = Phase::kScanning;
  next_scan_time_ = now + context_.settings.release_scan_interval;
  next_session_id_ = 0;
  has_referred_session_ = false;
  referral_cursor_.reset();
  is_bucket_occupied_.assign(context_.map->bucket_count(), false);
  if (now >= next_summary_time_) hashes_.emplace();
}

bool HolderScan::ScanSessions() {
  const nat::SessionStore& sessions = table_.sessions();
  const nat::SessionId end = std::min(next_session_id_ + kEntriesPerPoll, sessions.GetIdLimit());
  for (; next_session_id_ < end; ++next_session_id_) {
    const nat::Session* session = sessions.GetSession(next_session_id_);
    if (session == nullptr) continue;
    has_referred_session_ |= session->referrer != nat::kNoReferrer;
    RecordFlow(session->GetFlow());
  }
  return end == sessions.GetIdLimit();
}

bool HolderScan::ScanReferrals() {
  return table_.referrals().Scan(
      referral_cursor_, kEntriesPerPoll,
      [this](const packet::FlowKey& flow, const Referral& /*referral*/) { RecordFlow(flow); });
}

void HolderScan::RecordFlow(const packet::FlowKey& flow) {
  const placement::Bucket bucket =
      context_.map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address);
  is_bucket_occupied_[bucket] = true;
  if (!hashes_) return;
  const SliceId home = context_.map->GetHome(bucket);
  if (home != context_.id) (*hashes_)[home].push_back(ComputeFlowHash(flow));
}

void HolderScan::FinishScan() {
  // Neither has a bucket here, and the slice's removal would forget both.
  if ((has_referred_session_ || table_.closure().AwaitsLeases()) &&
      !context_.map->IsHome(context_.id)) {
    is_bucket_occupied_[candidates_.front()] = true;
  }
  std::erase_if(candidates_, [&](placement::Bucket bucket) { return is_bucket_occupied_[bucket]; });
  if (candidates_.empty() && !hashes_) {
    phase_ = Phase::kIdle;
    return;
  }
  phase_ = Phase::kAwaitingBarrier;
  barrier_ = log_.AppendBarrier();
}

void HolderScan::PublishResults(Time now) {
  phase_ = Phase::kIdle;
  if (!candidates_.empty()) context_.output.ReleaseBuckets(version_, candidates_);
  if (!hashes_) return;
  summary_source_.PublishSummaries(version_, std::move(*hashes_));
  next_summary_time_ = now + kSummaryInterval;
}

}  // namespace shardnat::slice
