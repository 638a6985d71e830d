#include "quota/ledger.h"

#include <algorithm>
#include <tuple>

namespace shardnat::quota {
namespace {

// An account keeps at most two unused blocks, so all together keep at most half of the free quota.
constexpr uint64_t kMinFreeBlocksPerSlice = 4;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

uint64_t GetDemand(const Report& report) {
  return uint64_t{report.session_count} + report.waiting_count;
}

}  // namespace

Ledger::Ledger(TenantId tenant, Term term, uint64_t cap, std::span<const SliceId> slices)
    : tenant_(tenant), term_(term), cap_(cap) {
  for (const SliceId slice : slices) members_.try_emplace(slice);
}

void Ledger::SetSlices(std::span<const SliceId> slices) {
  absl::erase_if(members_, [&](const auto& member) {
    return !std::binary_search(slices.begin(), slices.end(), member.first);
  });
  for (const SliceId slice : slices) members_.try_emplace(slice, Member{.is_limit_known = true});
}

void Ledger::HandleReport(SliceId slice, const Report& report) {
  const auto found = members_.find(slice);
  if (found == members_.end()) return;
  Member& member = found->second;
  member.needs_grant = true;
  if (report.term != term_ || std::tie(report.epoch, report.sequence) <=
                                  std::tie(member.report.epoch, member.report.sequence)) {
    return;
  }
  member = {.report = report, .limit = report.limit, .is_limit_known = true};
}

bool Ledger::IssueGrants(bool is_retransmission, Outbox& outbox) {
  if (std::all_of(members_.begin(), members_.end(),
                  [](const auto& member) { return member.second.is_limit_known; })) {
    AdjustBlockSize();
    RaiseLimits();
  }
  const bool is_cap_reached = IsCapReached();
  bool has_unanswered_grant = false;
  for (auto& [slice, member] : members_) {
    if (!IsUpToDate(member)) {
      has_unanswered_grant = true;
      member.needs_grant |= is_retransmission;
    }
    const bool is_refused = is_cap_reached && GetDemand(member.report) > member.limit;
    if (!member.needs_grant && (!is_refused || member.knows_cap_reached)) continue;
    member.needs_grant = false;
    member.knows_cap_reached = is_refused;
    outbox.AddEntry(slice, Grant{.tenant = tenant_,
                                 .epoch = member.report.epoch,
                                 .sequence = member.report.sequence,
                                 .term = term_,
                                 .limit = member.limit,
                                 .block_size = block_size_,
                                 .is_cap_reached = is_refused});
  }
  return has_unanswered_grant;
}

void Ledger::AdjustBlockSize() {
  uint64_t demand = 0;
  for (const auto& [slice, member] : members_) demand += GetDemand(member.report);
  const uint64_t max_size =
      SubtractSaturating(cap_, demand) / (kMinFreeBlocksPerSlice * members_.size());
  // Each change costs a message to every slice, so the free quota must halve or double first.
  const uint64_t new_size = max_size / 2;
  if (block_size_ <= max_size && new_size <= 2 * block_size_) return;
  block_size_ = new_size;
  for (auto& [slice, member] : members_) member.needs_grant = true;
}

void Ledger::RaiseLimits() {
  uint64_t available = cap_;
  for (const auto& [slice, member] : members_) {
    available = SubtractSaturating(available, member.limit);
  }
  // Waiting packets are served before any slice gets a spare block.
  for (const uint64_t spare : {uint64_t{0}, block_size_}) {
    for (auto& [slice, member] : members_) {
      const uint64_t amount =
          std::min(available, SubtractSaturating(GetDemand(member.report) + spare, member.limit));
      member.limit += amount;
      member.needs_grant |= amount > 0;
      available -= amount;
    }
  }
}

bool Ledger::IsCapReached() const {
  uint64_t session_count = 0;
  for (const auto& [slice, member] : members_) {
    // Only an account with a block size of 0 reports every session that ends.
    if (member.report.block_size == 0) session_count += member.report.session_count;
  }
  return session_count >= cap_;
}

}  // namespace shardnat::quota
