#include "slice/holder_summaries.h"

#include <algorithm>
#include <utility>

#include "wire/records.h"

namespace shardnat::slice {
namespace {

constexpr Duration kSummaryRetransmissionInterval = 100ms;
// A summary still lists flows that have ended, and a new flow with such a tuple visits the holder.
constexpr Duration kRefreshInterval = 60s;

}  // namespace

void HolderSummaries::HandleMapChange() {
  if (context_.map->version() != placement::GetVersion(map_)) UpdateHolders();
}

void HolderSummaries::UpdateHolders() {
  const placement::MapPointer old_map = std::exchange(map_, context_.map);
  // Under a skipped version, any holder may have been the home again.
  if (map_->version() > placement::GetVersion(old_map) + 1) holders_.clear();

  absl::flat_hash_set<SliceId> needed_ids;
  for (const auto [bucket, id] : map_->contents().holdings) {
    if (map_->GetHome(bucket) != context_.id) continue;
    needed_ids.insert(id);
    if (old_map && old_map->GetHome(bucket) != context_.id) holders_.erase(id);
  }
  absl::erase_if(holders_, [&](const auto& entry) { return !needed_ids.contains(entry.first); });
  for (const SliceId id : needed_ids) {
    holders_.try_emplace(id, Holder{.min_version = map_->version(), .transfer = Transfer()});
  }
  poll_time_ = Time::min();
}

bool HolderSummaries::MayHaveFlow(SliceId holder, const packet::FlowKey& flow) const {
  const auto found = holders_.find(holder);
  if (found == holders_.end()) return true;
  const std::optional<HashSet>& hashes = found->second.hashes;
  return !hashes || hashes->contains(ComputeFlowHash(flow));
}

bool HolderSummaries::HandlePage(SliceId holder, Bytes bytes) {
  const auto header = wire::DecodeRecord<SummaryPageHeader>(bytes);
  if (!header) return false;
  const auto found = holders_.find(holder);
  if (found == holders_.end()) return true;
  auto& [min_version, hashes, transfer] = found->second;
  // Under a newer version than the local one, some of this slice's buckets may have other homes.
  if (!transfer || header->version < min_version || header->version > map_->version()) return true;
  if (header->id != transfer->id && header->offset == 0) transfer = Transfer{.id = header->id};
  if (header->id != transfer->id || header->offset != transfer->offset) return true;

  const auto page = wire::DecodeRecords<FlowHash>(bytes.subspan(sizeof(SummaryPageHeader)));
  transfer->hashes.insert(page.begin(), page.end());
  transfer->offset += page.size();
  transfer->request_time = poll_time_ = Time::min();
  if (transfer->offset >= header->total_count) {
    hashes = std::move(transfer->hashes);
    transfer.reset();
  }
  return true;
}

Time HolderSummaries::Poll(Time now) {
  if (now < poll_time_) return poll_time_;
  const bool needs_refresh = now >= refresh_time_;
  if (needs_refresh) UpdateHolders();
  if (holders_.empty()) return poll_time_ = refresh_time_ = kNever;
  if (needs_refresh || refresh_time_ == kNever) refresh_time_ = now + kRefreshInterval;

  poll_time_ = refresh_time_;
  for (auto& [id, holder] : holders_) {
    if (needs_refresh && !holder.transfer) holder.transfer = Transfer();
    if (!holder.transfer) continue;
    Transfer& transfer = *holder.transfer;
    if (transfer.request_time <= now) {
      transfer.request_time = now + kSummaryRetransmissionInterval;
      context_.output.SendMessage(
          id, tunnel::Topic::kSummaryRequest,
          wire::EncodeRecord(SummaryRequest{transfer.id, transfer.offset, holder.min_version}));
    }
    poll_time_ = std::min(poll_time_, transfer.request_time);
  }
  return poll_time_;
}

}  // namespace shardnat::slice
