#include "sim/address_checker.h"

#include <algorithm>

#include "store/address_queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kAddressCommitPollInterval = 2ms;

}  // namespace

void AddressChecker::ObserveStore(const store::ClusterState& state) {
  std::set<SliceId> slices;
  for (const auto& [id, slice] : state.slices) {
    (slice.removed ? removed_slices_ : slices).insert(id);
    if (slice.kind != store::SliceKind::kDedicatedGroup) continue;
    for (const Ipv4Prefix prefix : ListPrefixes(state, slice)) dedicated_prefixes_.insert(prefix);
  }
  for (const auto& [tenant, record] : state.tenants) {
    Version version{record.addresses.generation};
    for (const auto& [address, group] : record.addresses.usable) {
      version.dedicated_addresses.insert(address);
    }
    AddVersion(
        version,
        {.history = &GetHistory(tenant_histories_, tenant), .tenant = tenant, .slices = slices});
  }
  bool has_changed = false;
  for (const auto& [id, record] : state.addresses) {
    const Ipv4Address address = ToAddress(id);
    if (record.generation <= addresses_[address].generation) continue;
    const store::AddressRecord previous = std::exchange(addresses_[address], record);
    if (previous.is_emptying && !record.is_emptying) ++world_.counters()["emptied_addresses"];
    if (record.allocations.size() > std::max<size_t>(previous.allocations.size(), 1)) {
      ++world_.counters()["address_reuses"];
    }
    has_changed = true;
    const store::SliceRecord* slice = FindSliceOfAddress(state, address);
    if (slice == nullptr || IsDedicated(address)) continue;
    AddVersion({.generation = record.generation, .is_drained = record.is_drained},
               {.history = &GetHistory(drain_histories_, address),
                .address = address,
                .slices = {slice->id}});
  }
  if (!has_changed) return;
  for (const Flow& flow : traffic_.flows()) CheckLiveFlow(flow);
}

void AddressChecker::AddVersion(Version version, PendingCommit commit) {
  if (version.generation <= commit.history->back().generation) return;
  commit.index = commit.history->size();
  commit.history->push_back(std::move(version));
  if (pending_commits_.empty()) {
    world_.ScheduleAfter(kAddressCommitPollInterval, [this] { PollCommits(); });
  }
  pending_commits_.push_back(std::move(commit));
}

// As `--wait`, it takes the answer of any shard that acts as the owner.
bool AddressChecker::HasCommitted(const PendingCommit& commit, SliceId slice) const {
  for (int index = 0; index < cluster_.GetShardCount(); ++index) {
    const slice::Slice* replica = cluster_.FindSlice(Node::Shard(index), slice);
    if (replica == nullptr) continue;
    const slice::AddressStatus status =
        replica->GetAddressStatus(commit.tenant.value_or(TenantId{}), commit.address);
    const uint64_t generation = commit.tenant ? status.tenant_generation : status.drain_generation;
    if (status.is_committed && generation >= commit.history->at(commit.index).generation)
      return true;
  }
  return removed_slices_.contains(slice);
}

void AddressChecker::PollCommits() {
  for (PendingCommit& commit : pending_commits_) {
    std::erase_if(commit.slices, [&](SliceId slice) { return HasCommitted(commit, slice); });
    if (commit.slices.empty()) commit.history->at(commit.index).commit_time = world_.now();
  }
  std::erase_if(pending_commits_,
                [](const PendingCommit& commit) { return commit.slices.empty(); });
  if (pending_commits_.empty()) return;
  world_.ScheduleAfter(kAddressCommitPollInterval, [this] { PollCommits(); });
}

bool AddressChecker::IsDedicated(Ipv4Address address) const {
  return std::ranges::any_of(dedicated_prefixes_,
                             [&](Ipv4Prefix prefix) { return prefix.Contains(address); });
}

bool AddressChecker::IsAllowed(const History& history, Time start_time, const auto& allows) {
  for (auto version = history.rbegin(); !allows(*version); ++version) {
    if (version->commit_time <= start_time) return false;
  }
  return true;
}

// A connection that reuses a tuple keeps its session if the gateway could not verify the close.
Time AddressChecker::GetSessionStartTime(const Flow& flow) const {
  const auto first = std::ranges::find_if(traffic_.flows(), [&](const Flow& other) {
    return other.key == flow.key &&
           (!other.public_endpoint || other.public_endpoint == flow.public_endpoint);
  });
  return first->start_time;
}

void AddressChecker::CheckAdmission(const Flow& flow) {
  CheckLiveFlow(flow);
  const Ipv4Address address = flow.public_endpoint->address;
  const bool is_dedicated = IsDedicated(address);
  if (is_dedicated) ++world_.counters()["dedicated_flows"];
  const auto allows_address = [&](const Version& version) {
    const std::set<Ipv4Address>& addresses = version.dedicated_addresses;
    return is_dedicated ? addresses.contains(address) : addresses.empty();
  };
  const auto is_allowed_since = [&](Time start_time) {
    return IsAllowed(GetHistory(tenant_histories_, flow.key.tenant), start_time, allows_address) &&
           IsAllowed(GetHistory(drain_histories_, address), start_time,
                     [](const Version& version) { return !version.is_drained; });
  };
  // The second test would suffice, but it searches all flows.
  if (is_allowed_since(flow.start_time) || is_allowed_since(GetSessionStartTime(flow))) return;
  world_.ReportViolation(fmt::format("wrong address: {} started at {} and got {}", ToString(flow),
                                     FormatTime(flow.start_time), ToString(address)));
}

void AddressChecker::CheckLiveFlow(const Flow& flow) {
  if (!flow.IsLive(world_.now())) return;
  const Ipv4Address address = flow.public_endpoint->address;
  const store::AddressRecord& record = addresses_[address];
  const bool is_foreign = IsDedicated(address) && record.GetTenant() != flow.key.tenant;
  if (!is_foreign && (!record.is_drained || record.is_emptying)) return;
  world_.ReportViolation(fmt::format("wrong address: {} is live on {}, which is {}", ToString(flow),
                                     ToString(address),
                                     is_foreign ? "not its tenant's" : "drained"));
}

}  // namespace shardnat::sim
