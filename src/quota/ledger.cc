#include "quota/ledger.h"

#include <algorithm>
#include <tuple>

namespace shardnat::quota {
namespace {

// An account keeps at most two unused blocks, so all together keep at most half of the free quota.
constexpr uint64_t kMinFreeBlocksPerSlice = 4;

// How long a new ledger asks a slice before it proceeds without it. This outlasts a failover.
constexpr Duration kSilentSliceTimeout = 200ms;
// Just below the interval at which an account repeats its Report.
constexpr Duration kMinRequestInterval = 20ms;

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

uint64_t GetDemand(const Report& report) {
  return uint64_t{report.session_count} + report.waiting_count;
}

}  // namespace

Ledger::Ledger(TenantId tenant, Term term, uint32_t cap, const SliceCapacities& slices)
    : tenant_(tenant), term_(term), cap_(cap) {
  for (const auto& [slice, capacity] : slices) members_[slice].limit = capacity;
}

void Ledger::SetCap(uint32_t cap) {
  if (cap < cap_) {
    inherited_limit_sum_ = 0;
    has_inherited_block_ = false;
  }
  cap_ = cap;
}

void Ledger::SetSlices(const SliceCapacities& slices) {
  absl::erase_if(members_, [&](const auto& member) { return !slices.contains(member.first); });
  for (const auto& [slice, capacity] : slices) {
    members_.try_emplace(slice, Member{.is_limit_known = true});
  }
}

void Ledger::AskSilentSlices(Time now) {
  if (now < next_request_time_) return;
  next_request_time_ = now + kMinRequestInterval;
  start_time_ = std::min(start_time_, now);
  for (auto& [slice, member] : members_) member.needs_grant |= !member.is_limit_known;
}

void Ledger::HandleReport(Time now, SliceId slice, const Report& report) {
  const auto found = members_.find(slice);
  if (found == members_.end()) return;
  Member& member = found->second;
  member.needs_grant = true;
  // A waiting packet must not depend on the paced retransmission of the first Grants.
  if (report.waiting_count > 0 && !is_granting_) AskSilentSlices(now);
  if (report.term != term_ || report.cap > cap_ ||
      std::tie(report.epoch, report.sequence) <=
          std::tie(member.report.epoch, member.report.sequence)) {
    return;
  }
  if (!member.is_limit_known) {
    inherited_limit_sum_ += report.limit;
    has_inherited_block_ |= report.block_size > 0;
  }
  member = {.report = report, .limit = report.limit, .is_limit_known = true, .needs_grant = true};
}

bool Ledger::IssueGrants(Time now, bool is_retransmission, Outbox& outbox) {
  const uint64_t usable_cap = GetUsableCap();
  if (is_granting_) {
    AdjustBlockSize(usable_cap);
  } else if (ShouldStartGranting(now)) {
    StartGranting(usable_cap);
  }
  RaiseLimits(usable_cap);
  const bool is_cap_reached = IsCapReached();
  bool has_unanswered_grant = false;
  for (auto& [slice, member] : members_) {
    // An added slice holds no quota, and reports to all ledgers at its own pace.
    const bool is_added = member.is_limit_known && member.report.term != term_;
    if (HasStarted() && !is_added && !IsUpToDate(member)) {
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
                                 .limit = member.is_limit_known ? member.limit : 0,
                                 .cap = cap_,
                                 .block_size = GetBlockSize(member),
                                 .is_cap_reached = is_refused});
  }
  return has_unanswered_grant;
}

bool Ledger::ShouldStartGranting(Time now) const {
  bool has_silent_slice = false;
  bool has_waiting_packet = false;
  for (const auto& [slice, member] : members_) {
    has_silent_slice |= !member.is_limit_known;
    has_waiting_packet |= member.report.waiting_count > 0;
  }
  return !has_silent_slice || (has_waiting_packet && now - kSilentSliceTimeout >= start_time_);
}

// Slices that keep their block size need no further message.
void Ledger::StartGranting(uint64_t usable_cap) {
  is_granting_ = true;
  for (const auto& [slice, member] : members_) {
    block_size_ = std::max<uint64_t>(block_size_, member.report.block_size);
  }
  AdjustBlockSize(usable_cap);
  for (auto& [slice, member] : members_) {
    member.needs_grant |= member.report.block_size != block_size_;
  }
}

// A silent slice holds no more sessions than it has ports, and none of the quota that an earlier
// ledger granted to the other slices.
uint64_t Ledger::GetUsableCap() const {
  uint64_t silent_capacity = 0;
  for (const auto& [slice, member] : members_) {
    if (!member.is_limit_known) silent_capacity += member.limit;
  }
  return std::max(SubtractSaturating(cap_, silent_capacity),
                  has_inherited_block_ ? std::min<uint64_t>(cap_, inherited_limit_sum_) : 0);
}

void Ledger::AdjustBlockSize(uint64_t usable_cap) {
  uint64_t demand = 0;
  for (const auto& [slice, member] : members_) demand += GetDemand(member.report);
  const uint64_t max_size =
      SubtractSaturating(usable_cap, demand) / (kMinFreeBlocksPerSlice * members_.size());
  // Each change costs a message to every slice, so the free quota must halve or double first.
  const uint64_t new_size = max_size / 2;
  if (block_size_ <= max_size && new_size <= 2 * block_size_) return;
  block_size_ = new_size;
  for (auto& [slice, member] : members_) member.needs_grant = true;
}

void Ledger::RaiseLimits(uint64_t usable_cap) {
  uint64_t available = usable_cap;
  for (const auto& [slice, member] : members_) {
    if (member.is_limit_known) available = SubtractSaturating(available, member.limit);
  }
  // Waiting packets are served before any slice gets a spare block.
  for (const uint64_t spare : {uint64_t{0}, block_size_}) {
    for (auto& [slice, member] : members_) {
      if (member.report.term != term_) continue;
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
