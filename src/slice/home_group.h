#pragma once

// Lets a group admit a tenant's flows without referrals. See journal/home-groups.md.
//
// A tenant's record names at most one home group, which may hold sessions that have no referral.
//   1. No other slice concludes that a flow of the tenant has no session before that group has
//      confirmed a miss under the same generation of the record.
//   2. The group concludes by itself once it has all of the tenant's addresses, and every other
//      slice has committed that generation and had no session of the tenant. None can get one then.
//   3. Only the group removes itself from the record, when it has no session of the tenant.

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "slice/address_policy.h"
#include "slice/lookup.h"
#include "slice/overflow.pb.h"

namespace shardnat::slice {

// For PacketHeader::group_miss: the group must answer to the slice in the header's route.
inline constexpr uint32_t kAwaitsGroupMiss = 1;

// Rule 1, for a `step` of PlanLookupStep(). Returns the relay to the home group that must replace
// it, if any.
std::optional<LookupStep> PlanGroupQuery(SliceId slice, const AddressTable& addresses,
                                         const TransitPacket& packet, const LookupStep& step);

// One slice's part in these rules, during one epoch.
class HomeGroup {
 public:
  HomeGroup(SliceContext& context, ReplicatedTable& table, replication::Log& log,
            const AddressPolicy& address_policy)
      : context_(context), table_(table), log_(log), address_policy_(address_policy) {}

  // `packet` has found no session and no referral. Returns nullopt unless this slice is the group
  // that must conclude its lookup, or answer a query.
  std::optional<LookupStep> PlanGroupStep(const TransitPacket& packet) const;

  // Returns the tenants of `query` that have no session here. It may be sent after a barrier.
  proto::TenantList ListEmptyTenants(const proto::TenantList& query) const;
  void HandleEmptyTenants(SliceId source, const proto::TenantList& answer);
  // Returns the time of the next call, unless the commit index changes earlier.
  Time Poll(Time now);

 private:
  // The slices are asked in the order of their ids, so a tenant that keeps a shared session costs
  // one entry of one message in each scan.
  struct Progress {
    uint64_t generation = 0;
    uint32_t next_slice = 0;  // Those with lower ids have confirmed.
  };
  using Queries = absl::btree_map<SliceId, std::vector<TenantId>>;

  // Adds the tenant's next query, or marks it as exclusive if no slice remains.
  void AdvanceTenant(TenantId tenant, Queries& queries);
  void SendQueries(const Queries& queries);
  void ScanTenants();

  SliceContext& context_;
  ReplicatedTable& table_;
  replication::Log& log_;
  const AddressPolicy& address_policy_;

  absl::btree_map<TenantId, Progress> progress_;
  std::vector<store::TenantRecord> departed_tenants_;  // They wait for `departure_barrier_`.
  replication::LogIndex departure_barrier_ = 0;
  Time next_scan_time_ = Time::min();
};

}  // namespace shardnat::slice
