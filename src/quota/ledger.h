#pragma once

#include <cstdint>

#include "absl/container/btree_map.h"
#include "quota/messages.h"

namespace shardnat::quota {

// The slices of a map version, each with the most sessions that its ports allow.
using SliceCapacities = absl::btree_map<SliceId, uint64_t>;

// Divides one tenant's session cap among the slices' accounts. It raises a limit only while the
// limits sum to less than the cap.
//
// A ledger is not replicated. A new one grants no block until every slice has reported its limit in
// the new term, and the accounts keep using their limits meanwhile. The same step recovers from a
// failover, a reset, a moved ledger and a cap that is set on a running tenant.
//
// Until then, waiting packets get the quota that the silent slices cannot have: see GetUsableCap().
// If a slice stays silent while packets wait, the ledger divides that quota among the others.
class Ledger {
 public:
  Ledger(TenantId tenant, Term term, uint32_t cap, const SliceCapacities& slices);

  void SetCap(uint32_t cap);
  // Adopts the `slices` of the next map version. Slices that it adds hold no quota yet.
  void SetSlices(const SliceCapacities& slices);

  // Makes a Grant due for each slice that has not reported. Before the first call, which a Report
  // with waiting packets implies, the ledger only answers.
  void AskSilentSlices(Time now);
  bool HasStarted() const { return start_time_ != kNever; }

  void HandleReport(Time now, SliceId slice, const Report& report);

  // Decides and adds to `outbox` the Grants that are due, and returns whether any is unanswered. A
  // retransmission repeats those.
  bool IssueGrants(Time now, bool is_retransmission, Outbox& outbox);

 private:
  struct Member {
    Report report;
    uint64_t limit = 0;  // The slice's capacity unless `is_limit_known`.
    bool is_limit_known = false;
    bool needs_grant = false;
    bool knows_cap_reached = false;
  };

  bool ShouldStartGranting(Time now) const;
  void StartGranting(uint64_t usable_cap);
  // The bound on the sum of the known limits.
  uint64_t GetUsableCap() const;
  void AdjustBlockSize(uint64_t usable_cap);
  void RaiseLimits(uint64_t usable_cap);
  uint32_t GetBlockSize(const Member& member) const {
    return is_granting_ ? block_size_ : member.report.block_size;
  }
  bool IsCapReached() const;
  bool IsUpToDate(const Member& member) const {
    // Near the cap no quota is spare, so a raise whose Grant was lost must not stay booked.
    const bool has_unconfirmed_raise = block_size_ == 0 && member.limit > member.report.limit;
    return member.report.term == term_ && member.report.block_size == GetBlockSize(member) &&
           !has_unconfirmed_raise;
  }

  TenantId tenant_;
  Term term_;
  uint32_t cap_;
  uint64_t block_size_ = 0;
  bool is_granting_ = false;
  Time start_time_ = kNever;
  Time next_request_time_ = Time::min();
  uint64_t inherited_limit_sum_ = 0;  // Of the slices' first Reports.
  // A first Report had a block, so an earlier ledger kept the sum of all limits within the cap.
  bool has_inherited_block_ = false;
  absl::btree_map<SliceId, Member> members_;
};

}  // namespace shardnat::quota
