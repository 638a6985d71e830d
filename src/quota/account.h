#pragma once

#include <cstdint>
#include <optional>

#include "quota/messages.h"

namespace shardnat::quota {

// What a tenant holds and needs on one slice.
struct Demand {
  uint32_t session_count = 0;  // Includes sessions with an uncommitted Create or Delete.
  uint32_t waiting_count = 0;
};

// One slice's share of one tenant's session cap. It keeps between half a block and two blocks of
// unused quota, where the ledger sets the block size. With a block size of 0 it asks for every
// session and returns the quota of each that ends. Only the answer to the last Report counts.
class Account {
 public:
  // The account starts with no unused quota.
  Account(TenantId tenant, Epoch epoch, uint32_t cap, uint32_t session_count);

  // The slice may create a session while it has fewer than this many.
  uint64_t GetLimit() const { return limit_; }
  bool IsAwaitingGrant() const { return is_awaiting_grant_; }

  // Gives up the unused quota above two blocks. Call it after each session that ends.
  void TrimLimit(uint32_t session_count);
  // Takes the quota that a session has used without admission. The ledger then grants less to
  // others.
  void CoverSessions(uint32_t session_count);
  // Gives up all unused quota if `cap` is lower than before.
  void SetCap(uint32_t cap, uint32_t session_count);
  // The ledger has moved to another slice, whose terms are not comparable.
  void ResetTerm();

  // Returns true if the ledger confirms that the tenant has reached its cap.
  bool HandleGrant(const Grant& grant);

  bool NeedsReport(Demand demand) const;
  // `sequence` must exceed that of every earlier Report of this tenant in this epoch.
  const Report& StartReport(Demand demand, uint64_t sequence);
  // For retransmission.
  const Report& GetLastReport() const { return last_report_; }

 private:
  Report last_report_;
  Term term_ = 0;
  uint64_t limit_;
  uint64_t booked_limit_;  // The limit that the ledger is known to have recorded.
  uint64_t block_size_ = 0;
  bool is_awaiting_grant_ = false;
  bool is_last_report_obsolete_ = true;
};

}  // namespace shardnat::quota
