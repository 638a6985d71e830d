#include "quota/quota_manager.h"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

namespace shardnat::quota {
namespace {

// These bound the duration of one Poll().
constexpr int kMaxReportsPerPoll = 512;
constexpr size_t kMaxLedgerMembersPerPoll = 4096;
constexpr size_t kMaxLimitChangesPerPoll = 256;

// The average interval between two paced entries of one kind, for any number of tenants.
constexpr Duration kEntrySpacing = 1ms;
// A change of the map can lose the Reports of all tenants with waiting packets at once.
constexpr int64_t kRequestBurstSize = 1024;
// The first Grants of these many ledgers share a datagram to each slice.
constexpr int kLedgersPerStart = 20;

// A first packet can wait for two of these.
constexpr Duration kMaxRetransmissionInterval = 400ms;

constexpr uint64_t kMaxRate = 1'000'000'000;
constexpr uint64_t kMaxSessionCap = std::numeric_limits<uint32_t>::max();

}  // namespace

QuotaManager::QuotaManager(SliceId slice, Epoch epoch, const QuotaSettings& settings,
                           replication::Log& log, QuotaDelegate& delegate)
    : slice_(slice),
      epoch_(epoch),
      settings_(settings),
      log_(log),
      delegate_(delegate),
      gate_(log),
      term_(Term{epoch} << 32),
      request_pacer_(kEntrySpacing, kRequestBurstSize),
      background_pacer_(kEntrySpacing, Pacer::kMinBatchSize) {}

void QuotaManager::SetMap(MapVersion version, SliceCapacities slices) {
  if (version <= map_version_) return;
  // Under a skipped version, any ledger may have been on another slice.
  const bool is_consecutive = version == map_version_ + 1 && !ring_.IsEmpty();
  if (!is_consecutive) ledgers_.clear();
  map_version_ = version;
  slices_ = std::move(slices);
  std::vector<SliceId> ids;
  for (const auto& [id, capacity] : slices_) ids.push_back(id);
  const LedgerRing old_ring =
      std::exchange(ring_, slices_.contains(slice_) ? LedgerRing(ids) : LedgerRing());
  gate_.Clear();
  ++term_;
  for (auto& [id, ledger] : ledgers_) ledger.SetSlices(slices_);
  for (auto& [id, tenant] : tenants_) {
    PlaceLedger(id, tenant.limits.session_cap);
    if (ring_.IsEmpty()) continue;
    if (is_consecutive && old_ring.FindLedgerSlice(id) == ring_.FindLedgerSlice(id)) continue;
    if (tenant.rate_account) {
      moved_buckets_[id] = std::nullopt;
      next_previous_balance_time_ = Time::min();
    }
    if (!tenant.account) continue;
    tenant.account->ResetTerm();
    // A ledger that has moved asks every slice by itself.
    if (!is_consecutive) ScheduleAnnouncement(id);
  }
}

void QuotaManager::SetLimits(LimitsByTenant limits) {
  if (pending_limits_.empty()) {
    pending_limits_ = std::move(limits);
  } else {
    for (const auto& [id, new_limits] : limits) pending_limits_[id] = new_limits;
  }
  if (!IsAwaitingFirstBuddy()) ApplyPendingLimits();
}

bool QuotaManager::IsAwaitingFirstBuddy() const {
  return log_.GetCommitIndex() == 0 && !log_.HasBuddy();
}

void QuotaManager::ApplyPendingLimits() {
  for (size_t count = 0; count < kMaxLimitChangesPerPoll && !pending_limits_.empty(); ++count) {
    const auto node = pending_limits_.extract(pending_limits_.begin());
    ApplyLimits(node.key(), node.mapped());
  }
}

void QuotaManager::ApplyPendingLimits(TenantId id) {
  if (const auto node = pending_limits_.extract(id)) ApplyLimits(id, node.mapped());
}

void QuotaManager::ApplyLimits(TenantId id, Limits limits) {
  ++term_;
  if (limits == Limits{}) {
    tenants_.erase(id);
    ledgers_.erase(id);
    return;
  }
  if (limits.session_cap > kMaxSessionCap) limits.session_cap = kMaxSessionCap;
  Tenant& tenant = tenants_[id];
  if (limits.session_cap != tenant.limits.session_cap)
    SetSessionCap(id, tenant, limits.session_cap);
  if (limits.new_flows_per_second != tenant.limits.new_flows_per_second) {
    const uint64_t rate = std::min(limits.new_flows_per_second.value_or(0), kMaxRate);
    tenant.rate_account = rate == 0 ? nullptr : std::make_unique<RateAccount>(id, rate);
    if (tenant.ledger_bucket) delegate_.SetBucketFullTime(id, Time::min());
    tenant.ledger_bucket = rate == 0 ? nullptr : std::make_unique<RateLimiter>(rate);
  }
  tenant.limits = limits;
}

void QuotaManager::SetSessionCap(TenantId id, Tenant& tenant, std::optional<uint64_t> cap) {
  PlaceLedger(id, cap);
  tenant.refusal_end_time = Time::min();
  if (!cap) {
    tenant.account.reset();
    return;
  }
  const uint32_t session_count = delegate_.GetSessionCount(id);
  if (!tenant.account) {
    tenant.account.emplace(id, epoch_, *cap, session_count);
  } else {
    tenant.account->SetCap(*cap, session_count);
  }
  ScheduleAnnouncement(id);
}

void QuotaManager::ScheduleAnnouncement(TenantId id) {
  // Otherwise the next map does it.
  if (!ring_.IsEmpty()) unannounced_accounts_.emplace(ring_.FindLedgerSlice(id), id);
}

void QuotaManager::PlaceLedger(TenantId id, std::optional<uint64_t> cap) {
  if (!cap || ring_.IsEmpty() || ring_.FindLedgerSlice(id) != slice_) {
    ledgers_.erase(id);
    return;
  }
  Ledger& ledger = ledgers_.try_emplace(id, id, term_, *cap, slices_).first->second;
  ledger.SetCap(*cap);
  (ledger.HasStarted() ? due_ledgers_ : unstarted_ledgers_).insert(id);
}

QuotaManager::Tenant* QuotaManager::FindTenant(TenantId id) {
  const auto found = tenants_.find(id);
  return found == tenants_.end() ? nullptr : &found->second;
}

Verdict QuotaManager::CheckNewFlow(Time now, TenantId id) const {
  if (pending_limits_.contains(id)) return Verdict::kNeedsGrant;
  const auto found = tenants_.find(id);
  if (found == tenants_.end()) return Verdict::kAllowed;
  const Tenant& tenant = found->second;
  const RateAccount* rate = tenant.rate_account.get();
  if (tenant.limits.new_flows_per_second && (rate == nullptr || rate->IsExhausted(now))) {
    return Verdict::kRateExceeded;
  }
  const Verdict rate_verdict =
      rate != nullptr && !rate->HasToken() ? Verdict::kNeedsRateToken : Verdict::kAllowed;
  if (!tenant.account) return rate_verdict;
  const uint32_t session_count = delegate_.GetSessionCount(id);
  if (session_count >= tenant.limits.session_cap) return Verdict::kCapReached;
  if (session_count < tenant.account->GetLimit()) return rate_verdict;
  return now < tenant.refusal_end_time ? Verdict::kCapReached : Verdict::kNeedsGrant;
}

void QuotaManager::RecordNewSession(Time /*now*/, TenantId id) {
  Tenant* tenant = FindTenant(id);
  if (tenant == nullptr) return;
  if (tenant->rate_account) tenant->rate_account->UseToken();
  if (tenant->account) ScheduleReportIfNeeded(id, *tenant->account);
}

void QuotaManager::RecordEndedSession(TenantId id) {
  Tenant* tenant = FindTenant(id);
  if (tenant == nullptr || !tenant->account) return;
  tenant->refusal_end_time = Time::min();
  tenant->account->TrimLimit(delegate_.GetSessionCount(id));
  ScheduleReportIfNeeded(id, *tenant->account);
}

void QuotaManager::RecordCountChange(TenantId id) {
  Tenant* tenant = FindTenant(id);
  if (tenant != nullptr && tenant->account)
    tenant->account->CoverSessions(delegate_.GetSessionCount(id));
  RecordEndedSession(id);
}

void QuotaManager::RecordWaitingCountChange(TenantId id) {
  ApplyPendingLimits(id);
  const Tenant* tenant = FindTenant(id);
  if (tenant == nullptr) return;
  if (tenant->account) ScheduleReportIfNeeded(id, *tenant->account);
  if (tenant->rate_account) due_rate_accounts_.insert(id);
}

Demand QuotaManager::GetDemand(TenantId id, const Account& account) const {
  const uint32_t session_count = delegate_.GetSessionCount(id);
  // While there is unused quota, packets wait for something other than a grant.
  return {session_count, session_count < account.GetLimit() ? 0 : delegate_.GetWaitingCount(id)};
}

void QuotaManager::ScheduleReportIfNeeded(TenantId id, const Account& account) {
  if (account.NeedsReport(GetDemand(id, account))) due_accounts_.insert(id);
}

bool QuotaManager::HandleMessage(Time now, SliceId source, Bytes bytes) {
  std::optional<Message> message = ParseMessage(bytes);
  if (!message) return false;
  const MapVersion version = message->header.map_version;
  if (version > map_version_) {
    delegate_.RequestMap(version);
  } else if (version < map_version_) {
    outbox_.AddDestination(source);
  } else if (const auto received = gate_.FilterMessage(now, {source, *std::move(message)})) {
    DispatchMessage(now, *received);
  }
  return true;
}

void QuotaManager::DispatchMessage(Time now, const ReceivedMessage& received) {
  if (ring_.IsEmpty()) return;
  for (const Entry& entry : received.message.entries) {
    std::visit(
        [&](const auto& value) {
          ApplyPendingLimits(value.tenant);
          HandleEntry(now, received.source, value);
        },
        entry);
  }
}

void QuotaManager::HandleEntry(Time now, SliceId source, const Report& report) {
  const auto ledger = ledgers_.find(report.tenant);
  if (ledger == ledgers_.end()) return;
  ledger->second.HandleReport(now, source, report);
  due_ledgers_.insert(report.tenant);
}

void QuotaManager::HandleEntry(Time now, SliceId source, const Grant& grant) {
  const TenantId id = grant.tenant;
  Tenant* tenant = FindTenant(id);
  if (tenant == nullptr || !tenant->account || source != ring_.FindLedgerSlice(id)) return;
  if (tenant->account->HandleGrant(grant)) {
    tenant->refusal_end_time = now + settings_.refusal_cache_duration;
  }
  delegate_.RetryAdmission(now, id);
  tenant->account->TrimLimit(delegate_.GetSessionCount(id));
  ScheduleReportIfNeeded(id, *tenant->account);
}

void QuotaManager::ChangeLedgerBucket(Time now, TenantId id,
                                      absl::FunctionRef<void(RateLimiter&)> change) {
  Tenant* tenant = FindTenant(id);
  // Another slice may know of a limit that this slice does not know yet, or no longer.
  if (tenant == nullptr || !tenant->ledger_bucket) return;
  RateLimiter& bucket = *tenant->ledger_bucket;
  bucket.RaiseRefillDelay(now, std::max(delegate_.GetBucketFullTime(id), now) - now);
  change(bucket);
  delegate_.SetBucketFullTime(id, now + bucket.GetRefillDelay(now));
}

void QuotaManager::HandleEntry(Time now, SliceId source, const RateRequest& request) {
  RateBalance balance{request.tenant};
  ChangeLedgerBucket(now, request.tenant, [&](RateLimiter& bucket) {
    balance = AnswerRateRequest(now, request, bucket);
  });
  outbox_.AddEntry(source, balance);
}

void QuotaManager::HandleEntry(Time now, SliceId /*source*/, const RateBalance& balance) {
  Tenant* tenant = FindTenant(balance.tenant);
  if (tenant == nullptr || !tenant->rate_account) return;
  tenant->rate_account->HandleBalance(now, balance);
  due_rate_accounts_.insert(balance.tenant);
  delegate_.RetryAdmission(now, balance.tenant);
}

void QuotaManager::HandleEntry(Time now, SliceId /*source*/, const RateRefund& refund) {
  ChangeLedgerBucket(now, refund.tenant,
                     [&](RateLimiter& bucket) { bucket.ReturnTokens(refund.token_count); });
}

void QuotaManager::HandleEntry(Time now, SliceId /*source*/, const PreviousBalance& balance) {
  const auto delay = std::min<Duration>(balance.refill_delay_us * 1us, RateLimiter::kBurstDuration);
  ChangeLedgerBucket(now, balance.tenant,
                     [&](RateLimiter& bucket) { bucket.RaiseRefillDelay(now, delay); });
}

Time QuotaManager::Poll(Time now) {
  if (ring_.IsEmpty()) return kNever;
  const bool had_pending_limits = !pending_limits_.empty();
  ApplyPendingLimits();
  while (const auto received = gate_.PopMessage()) DispatchMessage(now, *received);
  ExpireRateRequests(now);
  StartLedgers(now);
  SendDueEntries(now);
  // A new owner's first messages travel while it gets a buddy, and its first commit releases their
  // answers. The answers to more would only overflow the queue of its gate.
  const bool may_send_paced_entries = !IsAwaitingFirstBuddy();
  if (may_send_paced_entries) SendPacedEntries(now);
  if (now >= next_previous_balance_time_) SendPreviousBalances(now);
  SendRateEntries(now);
  outbox_.FlushMessages({epoch_, map_version_}, [&](SliceId destination, Bytes message) {
    delegate_.SendQuotaMessage(destination, message);
  });

  if (had_pending_limits) return now;  // Waiting packets are retried.
  if (!due_accounts_.empty() || !due_ledgers_.empty() || !due_rate_accounts_.empty()) return now;
  const Time rate_deadline = rate_requests_.empty()
                                 ? kNever
                                 : rate_requests_.front().first + settings_.rate_request_timeout;
  return std::max(now, std::min({may_send_paced_entries ? GetPacedDeadline() : kNever,
                                 rate_deadline, next_previous_balance_time_}));
}

void QuotaManager::SendDueEntries(Time now) {
  for (int count = 0; count < kMaxReportsPerPoll && !due_accounts_.empty(); ++count) {
    SendReportIfNeeded(now, due_accounts_.extract(due_accounts_.begin()).value());
  }
  for (size_t count = 0; count < kMaxLedgerMembersPerPoll && !due_ledgers_.empty();
       count += slices_.size()) {
    SendGrants(now, due_ledgers_.extract(due_ledgers_.begin()).value(),
               /*is_retransmission=*/false);
  }
}

// The round trip to the buddy stands for that to a ledger, which is not measured.
Duration QuotaManager::GetRetransmissionInterval() const {
  return std::max(settings_.retransmission_interval,
                  std::min(2 * log_.GetRoundTripTime(), kMaxRetransmissionInterval));
}

Time QuotaManager::GetPacedDeadline() const {
  const Time background_time =
      std::min({unanswered_accounts_.GetDeadline(), unanswered_ledgers_.GetDeadline(),
                unannounced_accounts_.empty() ? kNever : Time::min()});
  return std::min({std::max(request_pacer_.GetDeadline(), requesting_accounts_.GetDeadline()),
                   std::max(background_pacer_.GetDeadline(), background_time),
                   unstarted_ledgers_.empty() ? kNever : next_ledger_start_time_});
}

void QuotaManager::SendPacedEntries(Time now) {
  const auto retransmit = [&](RetryQueue& queue, auto send, size_t max_count) {
    size_t count = 0;
    while (count < max_count) {
      const std::optional<TenantId> id = queue.PopDueTenant(now);
      if (!id) break;
      count += (this->*send)(now, *id);
    }
    return count;
  };
  request_pacer_.RecordEntries(now,
                               retransmit(requesting_accounts_, &QuotaManager::RetransmitReport,
                                          request_pacer_.GetAllowance(now)));
  const size_t max_count = background_pacer_.GetAllowance(now);
  background_pacer_.RecordEntries(
      now, retransmit(unanswered_accounts_, &QuotaManager::RetransmitReport, max_count));
  background_pacer_.RecordEntries(
      now, retransmit(unanswered_ledgers_, &QuotaManager::RetransmitGrants, max_count));
  background_pacer_.RecordEntries(now, SendAnnouncements(now, max_count));
}

size_t QuotaManager::SendAnnouncements(Time now, size_t max_count) {
  size_t count = 0;
  while (count < max_count && !unannounced_accounts_.empty()) {
    count += SendReportIfNeeded(
        now, unannounced_accounts_.extract(unannounced_accounts_.begin()).value().second);
  }
  return count;
}

void QuotaManager::StartLedgers(Time now) {
  if (now < next_ledger_start_time_ || !pending_limits_.empty()) return;
  int count = 0;
  while (count < kLedgersPerStart && !unstarted_ledgers_.empty()) {
    const auto found =
        ledgers_.find(unstarted_ledgers_.extract(unstarted_ledgers_.begin()).value());
    if (found == ledgers_.end() || found->second.HasStarted()) continue;
    found->second.AskSilentSlices(now);
    due_ledgers_.insert(found->first);
    ++count;
  }
  next_ledger_start_time_ = now + count * std::ssize(slices_) * kEntrySpacing;
}

void QuotaManager::SendReport(Time now, const Report& report) {
  outbox_.AddEntry(ring_.FindLedgerSlice(report.tenant), report);
  (report.waiting_count > 0 ? requesting_accounts_ : unanswered_accounts_)
      .PushTenant(report.tenant, now + GetRetransmissionInterval());
}

size_t QuotaManager::SendReportIfNeeded(Time now, TenantId id) {
  Tenant* tenant = FindTenant(id);
  if (tenant == nullptr || !tenant->account) return 0;
  const Demand demand = GetDemand(id, *tenant->account);
  if (!tenant->account->NeedsReport(demand)) return 0;
  SendReport(now, tenant->account->StartReport(demand, ++last_sequence_));
  return 1;
}

size_t QuotaManager::RetransmitReport(Time now, TenantId id) {
  // A Report that was written for a former ledger must not reach the current one.
  if (SendReportIfNeeded(now, id) > 0) return 1;
  const Tenant* tenant = FindTenant(id);
  if (tenant == nullptr || !tenant->account) return 0;
  const Report& report = tenant->account->GetLastReport();
  // A request that was answered but not satisfied gets a second Grant, which can be lost too.
  if (!tenant->account->IsAwaitingGrant() && report.waiting_count == 0) return 0;
  SendReport(now, report);
  return 1;
}

size_t QuotaManager::SendGrants(Time now, TenantId id, bool is_retransmission) {
  const auto ledger = ledgers_.find(id);
  if (ledger == ledgers_.end()) return 0;
  const size_t old_count = outbox_.GetEntryCount();
  if (ledger->second.IssueGrants(now, is_retransmission, outbox_)) {
    unanswered_ledgers_.PushTenant(id, now + GetRetransmissionInterval());
  }
  return outbox_.GetEntryCount() - old_count;
}

void QuotaManager::ExpireRateRequests(Time now) {
  for (int count = 0; count < kMaxReportsPerPoll && !rate_requests_.empty(); ++count) {
    const auto [send_time, id] = rate_requests_.front();
    Tenant* tenant = FindTenant(id);
    const bool is_unanswered = tenant != nullptr && tenant->rate_account &&
                               tenant->rate_account->IsAwaitingBalance() &&
                               tenant->rate_account->GetRequestTime() == send_time;
    if (is_unanswered && now < send_time + settings_.rate_request_timeout) return;
    rate_requests_.pop_front();
    if (!is_unanswered) continue;
    tenant->rate_account->HandleTimeout(now, delegate_.GetWaitingCount(id), slices_.size());
    due_rate_accounts_.insert(id);
    delegate_.RetryAdmission(now, id);
  }
}

void QuotaManager::SendPreviousBalances(Time now) {
  for (auto& [id, full_time] : moved_buckets_) {
    const Tenant* tenant = FindTenant(id);
    const bool has_rate = tenant != nullptr && tenant->rate_account;
    // A refund or a new rate makes the time earlier.
    full_time = std::min(full_time.value_or(kNever),
                         has_rate ? tenant->rate_account->GetBucketFullTime(now) : now);
    if (*full_time <= now) continue;
    outbox_.AddEntry(ring_.FindLedgerSlice(id),
                     PreviousBalance{{id, static_cast<uint32_t>((*full_time - now) / 1us)}});
  }
  absl::erase_if(moved_buckets_, [&](const auto& bucket) { return bucket.second <= now; });
  next_previous_balance_time_ =
      moved_buckets_.empty() ? kNever : now + settings_.retransmission_interval;
}

void QuotaManager::SendRateEntries(Time now) {
  for (int count = 0; count < kMaxReportsPerPoll && !due_rate_accounts_.empty(); ++count) {
    const TenantId id = due_rate_accounts_.extract(due_rate_accounts_.begin()).value();
    Tenant* tenant = FindTenant(id);
    if (tenant == nullptr || !tenant->rate_account) continue;
    const uint32_t waiting_count = delegate_.GetWaitingCount(id);
    const RateRefund refund = tenant->rate_account->StartRefund(waiting_count);
    if (refund.token_count > 0) outbox_.AddEntry(ring_.FindLedgerSlice(id), refund);
    const RateRequest request = tenant->rate_account->StartRequest(now, waiting_count);
    if (request.token_count == 0) continue;
    outbox_.AddEntry(ring_.FindLedgerSlice(id), request);
    rate_requests_.emplace_back(now, id);
  }
}

}  // namespace shardnat::quota
