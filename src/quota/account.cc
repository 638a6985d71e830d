#include "quota/account.h"

#include <algorithm>

namespace shardnat::quota {

Account::Account(TenantId tenant, Epoch epoch, uint32_t cap, uint32_t session_count)
    : last_report_{.tenant = tenant, .epoch = epoch, .cap = cap},
      limit_(session_count),
      booked_limit_(session_count) {}

void Account::TrimLimit(uint32_t session_count) {
  if (limit_ > session_count + 2 * block_size_) limit_ = session_count + block_size_;
}

void Account::CoverSessions(uint32_t session_count) {
  if (session_count <= limit_) return;
  limit_ = session_count;
  is_last_report_obsolete_ = true;
}

void Account::SetCap(uint32_t cap, uint32_t session_count) {
  if (cap < last_report_.cap) {
    block_size_ = 0;
    limit_ = session_count;
  }
  last_report_.cap = cap;
  is_last_report_obsolete_ = true;
}

void Account::ResetTerm() {
  term_ = 0;
  is_last_report_obsolete_ = true;
}

bool Account::HandleGrant(const Grant& grant) {
  if (grant.term > term_) {
    term_ = grant.term;
    is_last_report_obsolete_ = true;
  }
  if (is_last_report_obsolete_ || grant.term != term_ || grant.epoch != last_report_.epoch ||
      grant.sequence != last_report_.sequence || grant.cap > last_report_.cap) {
    return false;
  }
  is_awaiting_grant_ = false;
  block_size_ = grant.block_size;
  if (grant.limit > booked_limit_) {
    limit_ += grant.limit - booked_limit_;
    booked_limit_ = grant.limit;
  }
  return grant.is_cap_reached != 0;
}

bool Account::NeedsReport(Demand demand) const {
  if (is_last_report_obsolete_) return true;
  // A waiting packet must not depend on the paced retransmission of a background Report.
  if (is_awaiting_grant_) return demand.waiting_count > 0 && last_report_.waiting_count == 0;
  const bool is_quota_low = limit_ <= demand.session_count + block_size_ / 2;
  return limit_ < booked_limit_ || block_size_ != last_report_.block_size ||
         demand.waiting_count != last_report_.waiting_count ||
         (is_quota_low && demand.session_count != last_report_.session_count);
}

const Report& Account::StartReport(Demand demand, uint64_t sequence) {
  last_report_.sequence = sequence;
  last_report_.term = term_;
  last_report_.limit = limit_;
  last_report_.block_size = block_size_;
  last_report_.session_count = demand.session_count;
  last_report_.waiting_count = demand.waiting_count;
  booked_limit_ = limit_;
  is_awaiting_grant_ = true;
  is_last_report_obsolete_ = false;
  return last_report_;
}

}  // namespace shardnat::quota
