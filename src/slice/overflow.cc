#include "slice/overflow.h"

#include <algorithm>
#include <utility>

namespace shardnat::slice {
namespace {

// Each target that returns a packet adds two hops.
constexpr uint8_t kMaxHopCountForNewReferral = kMaxHopCount - 2;
// With the default fair share, a tenant is first refused when 1/9 of the ports are free.
constexpr uint64_t kShortageDivisor = 6;

bool HasFlag(const TransitPacket& packet, uint8_t flag) {
  return packet.IsRelayed() && (packet.header.flags & flag) != 0;
}

}  // namespace

SliceId GetReferrer(const TransitPacket& packet) {
  return HasFlag(packet, kIsReferred) ? GetReferralSender(packet.header).slice : nat::kNoReferrer;
}

Overflow::Overflow(SliceContext& context, Epoch epoch, ReplicatedTable& table,
                   replication::Log& log, AddressPolicy& address_policy)
    : context_(context),
      table_(table),
      referrals_(table.referrals()),
      log_(log),
      address_policy_(address_policy),
      directory_(context),
      sweep_(context, referrals_, log),
      recovery_(context, epoch),
      target_(context, epoch, table, log),
      home_group_(context, table, log, address_policy),
      last_id_{epoch} {}

void Overflow::HandleMapChange() {
  directory_.HandleMapChange();
  is_home_ = context_.map->IsHome(context_.id);
}

bool Overflow::HasCurrentMap() const {
  return context_.map && context_.map->version() >= table_.GetVersionFloor();
}

ReferralId Overflow::TakeNextId() {
  ++last_id_.sequence;
  return last_id_;
}

std::optional<LookupStep> Overflow::PlanReferralStep(Time now, TransitPacket& packet) {
  if (HasFlag(packet, kIsReferred)) return PlanTargetStep(packet);
  if (HasFlag(packet, kIsReturned)) HandleReturnedPacket(now, packet);
  const ReferralTable::Entry* entry = referrals_.Find(packet.GetFlow());
  if (entry == nullptr) return home_group_.PlanGroupStep(packet);
  if (HasCurrentMap() && context_.map->FindSlice(entry->referral.slice) == nullptr) {
    referrals_.Remove(packet.GetFlow(), Referral(entry->referral), log_);
    return std::nullopt;
  }
  return FollowReferral(packet, *entry);
}

std::optional<LookupStep> Overflow::PlanHomeGroupQuery(const TransitPacket& packet,
                                                       const LookupStep& step) {
  const std::optional<LookupStep> query =
      PlanGroupQuery(context_.id, table_.addresses(), packet, step);
  // The group has missed under another generation.
  if (query && packet.header.group_miss != 0) {
    SendTenantAddresses(query->next_header.slice, packet.header.tenant);
  }
  return query;
}

std::optional<LookupStep> Overflow::PlanStepWithoutPort(Time now, const TransitPacket& packet) {
  if (HasFlag(packet, kIsReferred)) return RevokeAndReturn(packet, kTargetHasNoPort);
  if (context_.IsDedicated()) return std::nullopt;
  const packet::FlowKey flow = packet.GetFlow();
  SHARDNAT_CHECK(referrals_.IsComplete() && referrals_.Find(flow) == nullptr);
  const std::optional<SliceId> target = ChooseTarget(now, flow);
  if (!target || packet.header.hop_count >= kMaxHopCountForNewReferral) return std::nullopt;
  context_.activity.Add(table_.MustRefer(flow.tenant) ? Activity::kDedicatedFlowReferred
                                                      : Activity::kFlowReferred);
  return FollowReferral(packet, referrals_.Add(flow, {*target, TakeNextId()}, log_));
}

std::optional<SliceId> Overflow::ChooseTarget(Time now, const packet::FlowKey& flow) {
  if (table_.MustRefer(flow.tenant)) {
    return groups_.ChooseGroup(now, flow, table_.addresses().GetTenant(flow.tenant));
  }
  directory_.RecordDemand(now, flow.tenant);
  return directory_.ChooseTarget(now, flow);
}

bool Overflow::MayHaveMoved(const TransitPacket& packet) const {
  return HasFlag(packet, kIsReferred) ? referrals_.IsRevoked(GetReferralSender(packet.header))
                                      : referrals_.Find(packet.GetFlow()) != nullptr;
}

LookupStep Overflow::FollowReferral(const TransitPacket& packet,
                                    const ReferralTable::Entry& entry) const {
  if (packet.header.hop_count >= kMaxHopCount) return {LookupAction::kDropAtHopLimit};
  // The buddy may lack a referral that an earlier owner made, so that one only finds a session.
  const bool is_own = entry.referral.id.epoch == last_id_.epoch && entry.log_index != 0;
  const bool is_uncommitted = is_own && entry.log_index > log_.GetCommitIndex();
  LookupStep step{is_uncommitted ? LookupAction::kRelayAfterBarrier : LookupAction::kRelay,
                  packet.header};
  step.next_header.map_version = table_.GetVersionFloor();
  SetReferralRoute(entry.referral.slice, kIsReferred | (is_own ? kMayCreateSession : 0),
                   {context_.id, entry.referral.id}, step.next_header);
  return step;
}

LookupStep Overflow::PlanTargetStep(const TransitPacket& packet) {
  if (packet.IsCopy()) return {LookupAction::kDropCopy};
  // The session is that of another VM with the same address.
  if (table_.sessions().FindByFlow(packet.GetFlow()) != nullptr) {
    return {LookupAction::kDropWithoutSession};
  }
  if (!packet.CanOpenSession() || !HasFlag(packet, kMayCreateSession) || MayHaveMoved(packet)) {
    return RevokeAndReturn(packet, /*flags=*/0);
  }
  if (!HasCurrentMap()) return {LookupAction::kWaitForMap};
  // A removed referrer may still run, and this slice may already have listed its orphans.
  if (context_.map->FindSlice(GetReferrer(packet)) == nullptr) {
    return RevokeAndReturn(packet, kTargetHasNoPort);
  }
  const TenantId tenant = packet.header.tenant;
  if (context_.IsDedicated() ? !table_.sessions().ports().HasUsableAddress(tenant)
                             : table_.MustRefer(tenant)) {
    SendTenantAddresses(GetReferrer(packet), tenant);
    return RevokeAndReturn(packet, /*flags=*/0);
  }
  if (!AcceptsReferrals()) return RevokeAndReturn(packet, kTargetHasNoPort);
  return {LookupAction::kAdmit};
}

LookupStep Overflow::RevokeAndReturn(const TransitPacket& packet, uint8_t flags) {
  const Referral referral = GetReferralSender(packet.header);
  referrals_.Revoke(referral, log_);
  context_.activity.Add(Activity::kReferralReturned);
  LookupStep step{LookupAction::kRelayAfterBarrier, packet.header};
  // No map has version 0, so the referrer starts the lookup again.
  step.next_header.map_version = 0;
  SetReferralRoute(referral.slice, kIsReturned | flags, {context_.id, referral.id},
                   step.next_header);
  return step;
}

void Overflow::HandleReturnedPacket(Time now, TransitPacket& packet) {
  const Referral referral = GetReferralSender(packet.header);
  referrals_.Remove(packet.GetFlow(), referral, log_);
  if (HasFlag(packet, kTargetHasNoPort)) {
    const packet::FlowKey flow = packet.GetFlow();
    directory_.RecordShortage(referral.slice, flow);
    if (table_.MustRefer(flow.tenant)) {
      groups_.RecordShortage(now, referral.slice, flow, table_.addresses().GetTenant(flow.tenant));
    }
  }
  packet.header.flags = 0;
  packet.header.route_length = 0;
}

bool Overflow::HandleMessage(Time now, SliceId source, Bytes bytes) {
  using Message = proto::OverflowMessage;
  Message message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return false;
  switch (message.body_case()) {
    case Message::kPortQuery:
      AnswerPortQuery(source, message.port_query());
      return true;
    case Message::kPortReport:
      directory_.HandleReport(now, source, message.port_report());
      return true;
    case Message::kReferralsToCheck:
      target_.CheckReferrals(source, message.referrals_to_check());
      return true;
    case Message::kRevokedReferrals:
      sweep_.HandleRevocations(source, message.revoked_referrals());
      return true;
    case Message::kRecoveryRequest:
      target_.AnswerRecoveryRequest(source, message.recovery_request());
      return true;
    case Message::kRecoveryPage:
      HandleRecoveryPage(source, message.recovery_page());
      return true;
    case Message::kTenantAddresses:
      return HandleTenantAddresses(source, message.tenant_addresses());
    case Message::kTenantsToCheck:
      AnswerTenantQuery(source, message.tenants_to_check());
      return true;
    case Message::kEmptyTenants:
      home_group_.HandleEmptyTenants(source, message.empty_tenants());
      return true;
    case Message::BODY_NOT_SET:
      break;
  }
  return false;
}

void Overflow::HandleRecoveryPage(SliceId source, const proto::RecoveryPage& page) {
  if (!recovery_.AcceptPage(source, page)) return;
  // The reset has also lost the version floor, and a newer map may have more slices to ask.
  table_.RaiseVersionFloor(page.version_floor());
  if (!HasCurrentMap()) context_.output.RequestMap(table_.GetVersionFloor());
  for (const proto::Flow& flow : page.orphans()) AdoptOrphan(source, DecodeFlow(flow));
  for (const proto::Flow& flow : page.flows()) {
    referrals_.Add(DecodeFlow(flow), {source, TakeNextId()}, log_);
    context_.activity.Add(Activity::kReferralRecovered);
  }
}

void Overflow::AdoptOrphan(SliceId target, const packet::FlowKey& flow) {
  if (referrals_.Find(flow) != nullptr || table_.sessions().FindByFlow(flow) != nullptr) return;
  referrals_.AddForExistingSession(flow, {target, TakeNextId()}, log_);
  context_.activity.Add(Activity::kReferralRecovered);
}

void Overflow::SendTenantAddresses(SliceId destination, TenantId tenant) {
  proto::OverflowMessage message;
  EncodeTenantAddresses(tenant, table_.addresses().GetTenant(tenant),
                        *message.mutable_tenant_addresses());
  SendOverflowMessage(context_, destination, message);
}

bool Overflow::HandleTenantAddresses(SliceId source, const proto::TenantAddresses& message) {
  const absl::StatusOr<store::TenantAddresses> addresses = DecodeTenantAddresses(message);
  if (!addresses.ok()) return false;
  const TenantId tenant{message.tenant()};
  address_policy_.AdoptTenant(tenant, *addresses);
  if (table_.addresses().GetTenant(tenant).generation > addresses->generation) {
    SendTenantAddresses(source, tenant);
  }
  return true;
}

void Overflow::AnswerTenantQuery(SliceId source, const proto::TenantList& query) {
  if (!target_.CanAnswer()) return;
  proto::OverflowMessage answer;
  *answer.mutable_empty_tenants() = home_group_.ListEmptyTenants(query);
  if (answer.empty_tenants().entries_size() > 0)
    target_.SendAfterBarrier(source, std::move(answer));
}

void Overflow::AnswerPortQuery(SliceId source, const proto::PortQuery& query) {
  proto::OverflowMessage message;
  proto::PortReport& report = *message.mutable_port_report();
  const nat::SessionTable& sessions = table_.sessions();
  report.set_free_port_count(AcceptsReferrals() ? sessions.ports().GetUsage().free_count : 0);
  report.set_has_buddy(log_.HasBuddy());
  for (const uint32_t tenant : query.tenants()) {
    const nat::TenantUsage usage = sessions.ports().GetTenantUsage(static_cast<TenantId>(tenant));
    if (!usage.IsWithinShare(context_.settings.nat.fair_share_alpha, report.free_port_count())) {
      report.add_tenants_over_share(tenant);
    }
  }
  SendOverflowMessage(context_, source, message);
}

Time Overflow::PollClosure(Time now) {
  Closure& closure = table_.closure();
  if (!closure.IsClosed()) return kNever;
  if (const Time end_time = closure.GetEndTime(table_.sessions()); now < end_time) return end_time;
  closure.Open(now, log_);
  return kNever;
}

Time Overflow::PollRecovery(Time now) {
  const MapVersion removal_version = context_.map->GetLastRemovalVersion();
  if (referrals_.HasRecovered(removal_version)) return kNever;
  // A new slice on used addresses starts like a reset one, but has never referred a flow.
  const bool is_new = context_.map->FindSlice(context_.id) == nullptr &&
                      (referrals_.IsComplete() || !context_.output.MayHaveLostFlows());
  const Time deadline = is_new ? kNever : recovery_.Poll(now, referrals_.IsComplete());
  if (deadline == kNever) referrals_.MarkRecovered(removal_version, log_);
  return deadline;
}

Time Overflow::Poll(Time now) {
  const Time deadline = std::min({PollClosure(now), PollRecovery(now), home_group_.Poll(now)});
  const nat::PortUsage ports = table_.sessions().ports().GetUsage();
  // Also if all addresses are drained: the first flow must not get its target without reports.
  const bool is_short =
      table_.closure().IsClosed() ||
      kShortageDivisor * (ports.free_count - ports.restricted_count) <= ports.total_count;
  return std::min({deadline, directory_.Poll(now, is_short && !context_.IsDedicated()),
                   sweep_.Poll(now, last_id_)});
}

}  // namespace shardnat::slice
