#pragma once

#include <cstdint>
#include <span>

#include "absl/container/btree_map.h"
#include "quota/messages.h"

namespace shardnat::quota {

// Divides one tenant's session cap among the slices' accounts. It raises a limit only while the
// limits sum to less than the cap.
//
// A ledger is not replicated. A new one grants nothing until every slice has reported its limit in
// the new term, and the accounts keep using their limits meanwhile. The same step recovers from a
// failover, a reset, a moved ledger and a cap that is set on a running tenant.
class Ledger {
 public:
  Ledger(TenantId tenant, Term term, uint64_t cap, std::span<const SliceId> slices);

  void SetCap(uint64_t cap) { cap_ = cap; }
  // Adopts the sorted `slices` of the next map version. Slices that it adds hold no quota yet.
  void SetSlices(std::span<const SliceId> slices);

  void HandleReport(SliceId slice, const Report& report);

  // Decides and adds to `outbox` the Grants that are due. With `is_retransmission`, repeats those
  // that are unanswered. Returns whether any is unanswered.
  bool IssueGrants(bool is_retransmission, Outbox& outbox);

 private:
  struct Member {
    Report report;
    uint64_t limit = 0;
    bool is_limit_known = false;
    bool needs_grant = true;
    bool knows_cap_reached = false;
  };

  void AdjustBlockSize();
  void RaiseLimits();
  bool IsCapReached() const;
  bool IsUpToDate(const Member& member) const {
    // Near the cap no quota is spare, so a raise whose Grant was lost must not stay booked.
    const bool has_unconfirmed_raise = block_size_ == 0 && member.limit > member.report.limit;
    return member.report.term == term_ && member.report.block_size == block_size_ &&
           !has_unconfirmed_raise;
  }

  TenantId tenant_;
  Term term_;
  uint64_t cap_;
  uint64_t block_size_ = 0;
  absl::btree_map<SliceId, Member> members_;
};

}  // namespace shardnat::quota
