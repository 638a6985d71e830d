#include "slice/holder_scan.h"

#include <algorithm>
#include <utility>

#include "slice/lookup.h"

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
  if (phase_ == Phase::kScanning && ScanSessions() && ScanReferrals() && ScanRefusals())
    FinishScan();
  if (phase_ == Phase::kAwaitingBarrier && log_.GetCommitIndex() >= barrier_) PublishResults(now);
  if (phase_ == Phase::kScanning) return now;
  return phase_ == Phase::kIdle ? std::max(now, next_scan_time_) : kNever;
}

bool HolderScan::CanCopySkipSlice(const TransitPacket& packet) const {
  const placement::PlacementMap* map = context_.map.get();
  if (map == nullptr) return false;
  const packet::FlowKey flow = packet.GetFlow();
  // An earlier page had arrived or expired before the packet entered the gateway.
  const Time start_time =
      packet.header.history.first_arrival_time - context_.settings.first_packet_timeout;
  if (summary_source_.HasSentSummaryWithout(flow, GetLastSlice(packet.header), start_time)) {
    return true;
  }
  const placement::Bucket bucket =
      map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address);
  const SliceId home = map->GetHome(bucket);
  if (map->version() < packet.header.map_version || home == context_.id) return false;
  return std::ranges::count(map->GetPreviousHolders(bucket), context_.id) == 0 ||
         released_buckets_.contains(bucket) ||
         summary_source_.HasSentSummaryWithout(flow, home, start_time);
}

void HolderScan::StartScan(Time now) {
  if (version_ != context_.map->version()) {
    version_start_time_ = next_summary_time_ = now;
    released_buckets_.clear();
  }
  version_ = context_.map->version();
  candidates_ = context_.map->GetHeldBuckets(context_.id);
  hashes_.reset();
  if (candidates_.empty()) {
    summary_source_.PublishSummaries(now, version_, {});
    phase_ = Phase::kIdle;
    next_scan_time_ = kNever;
    return;
  }
  phase_ = Phase::kScanning;
  next_scan_time_ = now + context_.settings.release_scan_interval;
  next_session_id_ = 0;
  has_referred_session_ = false;
  referral_cursor_.reset();
  refusal_cursor_ = table_.refused_packets().StartReading();
  is_bucket_occupied_.assign(context_.map->bucket_count(), false);
  if (now >= next_summary_time_) hashes_.emplace();
}

bool HolderScan::ScanSessions() {
  const nat::SessionStore& sessions = table_.sessions();
  const nat::SessionId end = std::min(next_session_id_ + kEntriesPerPoll, sessions.GetIdLimit());
  // A session that ends during the scan can add its flow to the refused packets.
  if (next_session_id_ < end) refusal_cursor_ = table_.refused_packets().StartReading();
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

bool HolderScan::ScanRefusals() {
  for (uint32_t count = 0; count < kEntriesPerPoll; ++count) {
    const RefusedPacket* refused = table_.refused_packets().ReadNext(refusal_cursor_);
    if (refused == nullptr) return true;
    if (refused->bucket < is_bucket_occupied_.size()) {
      RecordFlow(refused->bucket, refused->flow_hash);
    }
  }
  return false;
}

void HolderScan::RecordFlow(placement::Bucket bucket, FlowHash hash) {
  is_bucket_occupied_[bucket] = true;
  if (!hashes_) return;
  const SliceId home = context_.map->GetHome(bucket);
  if (home != context_.id) (*hashes_)[home].push_back(hash);
}

void HolderScan::RecordFlow(const packet::FlowKey& flow) {
  RecordFlow(context_.map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address),
             ComputeFlowHash(flow));
}

void HolderScan::FinishScan() {
  if (has_referred_session_ && !context_.map->IsHome(context_.id)) {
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
  published_version_start_time_ = version_start_time_;
  if (!candidates_.empty()) context_.output.ReleaseBuckets(version_, candidates_);
  released_buckets_.insert(candidates_.begin(), candidates_.end());
  if (!hashes_) return;
  summary_source_.PublishSummaries(now, version_, std::move(*hashes_));
  next_summary_time_ = now + kSummaryInterval;
}

}  // namespace shardnat::slice
