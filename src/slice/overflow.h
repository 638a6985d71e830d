#pragma once

#include <optional>

#include "slice/address_policy.h"
#include "slice/group_selector.h"
#include "slice/home_group.h"
#include "slice/lookup.h"
#include "slice/port_directory.h"
#include "slice/referral_recovery.h"
#include "slice/referral_sweep.h"
#include "slice/referral_target.h"

namespace shardnat::slice {

// Routes the flows that get their ports outside their home slices, during one epoch, as both their
// referrer and their target. It also ends the slice's closure. See referral.h.
class Overflow {
 public:
  Overflow(SliceContext& context, Epoch epoch, ReplicatedTable& table, replication::Log& log,
           AddressPolicy& address_policy);

  // Must be called after each change of the context's map, which must not be null.
  void HandleMapChange();
  // Returns false if `bytes` are malformed.
  bool HandleMessage(Time now, SliceId source, Bytes bytes);
  void HandleCommit(replication::LogIndex commit_index) { target_.HandleCommit(commit_index); }
  // The context's map must be no older than the version floor. Returns the time of the next call.
  Time Poll(Time now);

  // `packet` has found no session of its VM. Returns nullopt unless a referral decides its step, or
  // this slice as a home group.
  std::optional<LookupStep> PlanReferralStep(Time now, TransitPacket& packet);
  // See PlanGroupQuery().
  std::optional<LookupStep> PlanHomeGroupQuery(const TransitPacket& packet, const LookupStep& step);
  // `packet` has passed admission, but this slice has no port for it. Returns nullopt if no slice
  // has one.
  std::optional<LookupStep> PlanStepWithoutPort(Time now, const TransitPacket& packet);
  // Whether the flow of `packet`, which had no session, may have got one on another slice since.
  bool MayHaveMoved(const TransitPacket& packet) const;

  const PortDirectory& directory() const { return directory_; }

 private:
  bool HasCurrentMap() const;
  bool AcceptsReferrals() const {
    return (is_home_ || context_.IsDedicated()) && !table_.closure().IsClosed();
  }
  ReferralId TakeNextId();

  // As referrer.
  LookupStep FollowReferral(const TransitPacket& packet, const ReferralTable::Entry& entry) const;
  std::optional<SliceId> ChooseTarget(Time now, const packet::FlowKey& flow);
  void HandleReturnedPacket(Time now, TransitPacket& packet);
  void HandleRecoveryPage(SliceId source, const proto::RecoveryPage& page);
  void AdoptOrphan(SliceId target, const packet::FlowKey& flow);
  // As target.
  LookupStep PlanTargetStep(const TransitPacket& packet);
  LookupStep RevokeAndReturn(const TransitPacket& packet, uint8_t flags);

  // A referrer and a target that disagree about a tenant's addresses both adopt the newer ones.
  void SendTenantAddresses(SliceId destination, TenantId tenant);
  bool HandleTenantAddresses(SliceId source, const proto::TenantAddresses& message);
  void AnswerTenantQuery(SliceId source, const proto::TenantList& query);
  void AnswerPortQuery(SliceId source, const proto::PortQuery& query);
  Time PollClosure(Time now);
  Time PollRecovery(Time now);

  SliceContext& context_;
  ReplicatedTable& table_;
  ReferralTable& referrals_;
  replication::Log& log_;
  AddressPolicy& address_policy_;
  GroupSelector groups_;
  PortDirectory directory_;
  ReferralSweep sweep_;
  ReferralRecovery recovery_;
  ReferralTarget target_;
  HomeGroup home_group_;

  ReferralId last_id_;
  // Of any bucket. Only then can a drain wait for referred sessions; see HolderScan.
  bool is_home_ = false;
};

// Returns the slice that has referred `packet` to this one, or nat::kNoReferrer.
SliceId GetReferrer(const TransitPacket& packet);

}  // namespace shardnat::slice
