#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "base/prefetch.h"
#include "quota/account.h"
#include "quota/ledger.h"
#include "quota/ledger_ring.h"
#include "quota/message_gate.h"
#include "quota/pacer.h"
#include "quota/rate_account.h"
#include "quota/retry_queue.h"

namespace shardnat::quota {

struct QuotaSettings {
  Duration retransmission_interval = 25ms;  // Longer if the log's round trip is long.
  // How long a slice refuses on its own after the ledger has confirmed that the cap is reached.
  Duration refusal_cache_duration = 20ms;
  // How long first packets wait for the ledger's answer to a RateRequest.
  Duration rate_request_timeout = 50ms;

  bool operator==(const QuotaSettings&) const = default;
};

// Cluster-wide limits. An absent value means no limit.
struct Limits {
  std::optional<uint64_t> session_cap;
  std::optional<uint64_t> new_flows_per_second;  // With a burst of one second.

  bool operator==(const Limits&) const = default;
};

using LimitsByTenant = absl::btree_map<TenantId, Limits>;

enum class Verdict : uint8_t { kAllowed, kNeedsGrant, kNeedsRateToken, kCapReached, kRateExceeded };

// The slice, as its QuotaManager sees it.
class QuotaDelegate {
 public:
  virtual ~QuotaDelegate() = default;

  // Includes sessions with an uncommitted Create or Delete.
  virtual uint32_t GetSessionCount(TenantId tenant) const = 0;
  // The number of flows that await admission.
  virtual uint32_t GetWaitingCount(TenantId tenant) const = 0;
  // The verdict for `tenant` may have changed. Unused quota may be returned right after the call.
  virtual void RetryAdmission(Time now, TenantId tenant) = 0;
  virtual void SendQuotaMessage(SliceId destination, Bytes message) = 0;
  // A peer has map `version`, which is newer than the local one.
  virtual void RequestMap(MapVersion version) = 0;
  // When the ledger's bucket for `tenant` is full again. The value outlives the ownership.
  virtual Time GetBucketFullTime(TenantId tenant) const = 0;
  virtual void SetBucketFullTime(TenantId tenant, Time time) = 0;
};

// Enforces the tenants' cluster-wide limits on one slice, during one epoch of ownership. It holds
// the slice's account for every tenant with a cap, and the ledgers that hash to the slice. Slices
// exchange quota only under equal map versions, so they agree on where each ledger is.
class QuotaManager {
 public:
  // `settings`, `log` and `delegate` must outlive the manager.
  QuotaManager(SliceId slice, Epoch epoch, const QuotaSettings& settings, replication::Log& log,
               QuotaDelegate& delegate);

  // `slices` are all slices that can hold a session under map `version`.
  void SetMap(MapVersion version, SliceCapacities slices);
  // Changes only the tenants in `limits`, and takes time for each. A new owner leaves that to
  // Poll(), so that it does not lengthen the stall of a takeover. Tenants in use come first.
  void SetLimits(LimitsByTenant limits);

  void PrefetchTenant(TenantId id) const { PrefetchElement(tenants_, id); }
  Verdict CheckNewFlow(Time now, TenantId id) const;
  // The following three are called after the change that they name.
  void RecordNewSession(Time now, TenantId id);
  void RecordEndedSession(TenantId id);
  // The same, but a session may also have returned without a check.
  void RecordCountChange(TenantId id);
  void RecordWaitingCountChange(TenantId id);

  // Returns false if `bytes` are malformed.
  bool HandleMessage(Time now, SliceId source, Bytes bytes);
  // Sends the messages that are due, and returns the time of the next call.
  Time Poll(Time now);

 private:
  struct Tenant {
    Limits limits;
    std::optional<Account> account;
    Time refusal_end_time = Time::min();
    // Every admission loads the whole struct, and few tenants have a rate.
    std::unique_ptr<RateAccount> rate_account;   // Null also for a rate of 0.
    std::unique_ptr<RateLimiter> ledger_bucket;  // Used only on the ledger's slice.
  };

  bool IsAwaitingFirstBuddy() const;
  void ApplyPendingLimits();
  // For a tenant that a waiting packet or a message needs now.
  void ApplyPendingLimits(TenantId id);
  void ApplyLimits(TenantId id, Limits limits);
  Tenant* FindTenant(TenantId id);
  void SetSessionCap(TenantId id, Tenant& tenant, std::optional<uint64_t> cap);
  void ScheduleAnnouncement(TenantId id);
  // Creates, updates or deletes the local ledger of `id`.
  void PlaceLedger(TenantId id, std::optional<uint64_t> cap);
  Demand GetDemand(TenantId id, const Account& account) const;
  void ScheduleReportIfNeeded(TenantId id, const Account& account);

  // Calls `change` with the ledger's bucket for `id`, if there is one, and saves the result.
  void ChangeLedgerBucket(Time now, TenantId id, absl::FunctionRef<void(RateLimiter&)> change);

  void DispatchMessage(Time now, const ReceivedMessage& received);
  void HandleEntry(Time now, SliceId source, const Report& report);
  void HandleEntry(Time now, SliceId source, const Grant& grant);
  void HandleEntry(Time now, SliceId source, const RateRequest& request);
  void HandleEntry(Time now, SliceId source, const RateBalance& balance);
  void HandleEntry(Time now, SliceId source, const RateRefund& refund);
  void HandleEntry(Time now, SliceId source, const PreviousBalance& balance);

  // These return the number of entries that they added to the outbox.
  size_t SendReportIfNeeded(Time now, TenantId id);
  size_t RetransmitReport(Time now, TenantId id);
  size_t RetransmitGrants(Time now, TenantId id) { return SendGrants(now, id, true); }
  size_t SendGrants(Time now, TenantId id, bool is_retransmission);

  void SendReport(Time now, const Report& report);
  void SendDueEntries(Time now);
  void SendPacedEntries(Time now);
  size_t SendAnnouncements(Time now, size_t max_count);
  void StartLedgers(Time now);
  Duration GetRetransmissionInterval() const;
  Time GetPacedDeadline() const;
  void ExpireRateRequests(Time now);
  void SendPreviousBalances(Time now);
  void SendRateEntries(Time now);

  const SliceId slice_;
  const Epoch epoch_;
  const QuotaSettings& settings_;
  const replication::Log& log_;
  QuotaDelegate& delegate_;
  MessageGate gate_;
  Outbox outbox_;

  MapVersion map_version_ = 0;
  SliceCapacities slices_;
  LedgerRing ring_;  // Empty while the map lacks this slice.

  LimitsByTenant pending_limits_;
  absl::flat_hash_map<TenantId, Tenant> tenants_;  // Those with a limit.
  absl::btree_map<TenantId, Ledger> ledgers_;
  Term term_;  // For new ledgers. It rises with every change of the map or the limits.
  uint64_t last_sequence_ = 0;

  // These are caused by a flow or a received message, and are sent at once.
  absl::btree_set<TenantId> due_accounts_;
  absl::btree_set<TenantId> due_ledgers_;

  // These are paced, because a failover makes them due for every tenant at once.
  RetryQueue requesting_accounts_;  // Their last Report has waiting packets.
  Pacer request_pacer_;
  RetryQueue unanswered_accounts_;
  RetryQueue unanswered_ledgers_;
  // Their ledger has had no Report from this owner. In the order of the ledgers' slices, so that
  // the Reports and all that follows from them fill their datagrams.
  absl::btree_set<std::pair<SliceId, TenantId>> unannounced_accounts_;
  Pacer background_pacer_;  // For the last three.
  absl::btree_set<TenantId> unstarted_ledgers_;
  Time next_ledger_start_time_;

  absl::btree_set<TenantId> due_rate_accounts_;  // They may have a request or a refund to send.
  std::deque<std::pair<Time, TenantId>> rate_requests_;  // With their send times, oldest first.

  // The tenants whose ledger has moved, each with the time at which the previous ledger's bucket
  // is full, which the next Poll() sets. A PreviousBalance is repeated until then.
  absl::btree_map<TenantId, std::optional<Time>> moved_buckets_;
  Time next_previous_balance_time_ = kNever;
};

}  // namespace shardnat::quota
