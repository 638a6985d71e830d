#pragma once

// Queries of public addresses. Each `state` must have the records of the addresses.

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "operations/operator_client.h"

namespace shardnat::operations {

// In ascending order. With `tenant`, only its addresses, including those that it is releasing.
std::vector<Ipv4Address> ListAddresses(const store::ClusterState& state,
                                       std::optional<TenantId> tenant);

// `address` must be one of ListAddresses().
nlohmann::json DescribeAddress(const store::ClusterState& state, Ipv4Address address);

// The sessions of every address, as of the construction.
class SessionCounts {
 public:
  explicit SessionCounts(OperatorClient& client);

  // Returns nullopt if the owner of `slice` has not answered.
  std::optional<uint64_t> FindCount(const store::SliceRecord& slice, Ipv4Address address) const;

 private:
  std::map<std::pair<std::string, SliceId>, nlohmann::json> counts_;  // By owner and slice.
};

// Returns the tenant that has the dedicated `address`, or had it at `time`, in the form of
// FindCurrentBinding(). The result "released" names the only tenant whose sessions can remain.
absl::StatusOr<nlohmann::json> FindAddressHolder(const store::ClusterState& state,
                                                 Ipv4Address address,
                                                 const std::optional<std::string>& time);

}  // namespace shardnat::operations
