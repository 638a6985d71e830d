#include "operations/address_list.h"

#include <algorithm>

#include "base/status.h"
#include "operations/whois.h"
#include "store/address_queries.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

flowlog::WallTime ToWallTime(uint64_t time_us) {
  return flowlog::FromUnixMilliseconds(static_cast<int64_t>(time_us / 1000));
}

json DescribeHolder(Ipv4Address address, const store::Allocation& allocation, bool is_released) {
  json answer = MakeWhoisAnswer(ToString(address), is_released ? "released" : "bound");
  answer["tenant"] = allocation.tenant;
  answer["start_time"] = flowlog::FormatWallTime(ToWallTime(allocation.start_time_us));
  if (allocation.release_time_us != 0) {
    answer["end_time"] = flowlog::FormatWallTime(ToWallTime(allocation.release_time_us));
  }
  return answer;
}

}  // namespace

std::vector<Ipv4Address> ListAddresses(const store::ClusterState& state,
                                       std::optional<TenantId> tenant) {
  std::vector<Ipv4Address> addresses;
  VisitAddresses(state, [&](Ipv4Address address, const store::SliceRecord& /*slice*/) {
    const store::AddressRecord* record = state.addresses.Find(store::ToAddressId(address));
    if (!tenant || (record != nullptr && record->GetTenant() == tenant)) {
      addresses.push_back(address);
    }
  });
  return addresses;
}

json DescribeAddress(const store::ClusterState& state, Ipv4Address address) {
  const store::SliceRecord& slice = *FindSliceOfAddress(state, address);
  const store::AddressRecord record = GetAddressRecord(state, address);
  const std::optional<TenantId> tenant = record.GetTenant();
  return {{"address", ToString(address)},
          {"kind", slice.kind == store::SliceKind::kDedicatedGroup ? "dedicated" : "shared"},
          {"tenant", tenant ? json(*tenant) : json()},
          {"state", GetName(GetAddressState(state, slice, record))},
          {"slice", ToString(slice.prefix)},
          {"owner", ToString(slice.owner.shard)},
          {"buddy", slice.buddy ? json(ToString(slice.buddy->shard)) : json()}};
}

SessionCounts::SessionCounts(OperatorClient& client) {
  for (const auto& [name, reply] : client.CallNodes(
           client.ListNodes("shard-"), {"/v1/addresses", json::object(), kStatusTimeout})) {
    if (!reply.ok()) continue;
    for (const json& slice : reply->at("slices")) {
      counts_[{name, slice.at("id").get<SliceId>()}] = slice.at("session_counts");
    }
  }
}

std::optional<uint64_t> SessionCounts::FindCount(const store::SliceRecord& slice,
                                                 Ipv4Address address) const {
  const auto found = counts_.find({ToString(slice.owner.shard), slice.id});
  if (found == counts_.end()) return std::nullopt;
  return found->second.value(ToString(address), uint64_t{0});
}

absl::StatusOr<json> FindAddressHolder(const store::ClusterState& state, Ipv4Address address,
                                       const std::optional<std::string>& time) {
  const store::SliceRecord* slice = FindSliceOfAddress(state, address);
  if (slice == nullptr || slice->kind != store::SliceKind::kDedicatedGroup) {
    return MakeInvalidArgument("{0} is not a dedicated address, so give a port: {0}:PORT",
                               ToString(address));
  }
  const store::AddressRecord record = GetAddressRecord(state, address);
  const std::vector<store::Allocation>& history = record.allocations;
  if (!time) {
    if (!record.GetTenant()) return MakeWhoisAnswer(ToString(address), "unbound");
    return DescribeHolder(address, history.back(), !record.IsAllocated());
  }
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange period, ParsePastTime(*time));
  const auto make_unknown = [&](const char* reason) {
    return MakeWhoisAnswer(ToString(address), "unknown", {reason});
  };
  const auto next = std::ranges::upper_bound(
      history, period.last, {}, [](const auto& entry) { return ToWallTime(entry.start_time_us); });
  if (next == history.begin()) {
    const auto is_earlier_slice = [&](const auto& entry) {
      return entry.second.removed && entry.second.prefix.Contains(address);
    };
    if (history.size() == store::kMaxAllocationHistorySize || slice->inherits_lost_flows ||
        std::ranges::any_of(state.slices, is_earlier_slice)) {
      return make_unknown("that time precedes the address's recorded allocations; give a port");
    }
    return MakeWhoisAnswer(ToString(address), "unbound");
  }
  const store::Allocation& allocation = *std::prev(next);
  if (std::prev(next) != history.begin() && ToWallTime(allocation.start_time_us) > period.first) {
    return make_unknown("the address got another tenant within that time; give a port");
  }
  return DescribeHolder(
      address, allocation,
      allocation.release_time_us != 0 && ToWallTime(allocation.release_time_us) < period.first);
}

}  // namespace shardnat::operations
