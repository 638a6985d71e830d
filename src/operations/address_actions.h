#pragma once

// Changes to public addresses. Each may be repeated, except where stated.

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "operations/operator_client.h"

namespace shardnat::operations {

// A change that etcd has, and that applies to every new flow once all slices have committed it.
struct AddressChange {
  store::ClusterStatePointer state;  // With the change.
  std::optional<TenantId> tenant;    // Absent for a shared or free address.
  std::vector<Ipv4Address> addresses;
};

// Reads the state that the functions of store/address_queries.h need.
absl::StatusOr<store::ClusterStatePointer> ReadAddressState(OperatorClient& client);

// Returns once the addresses of `prefix` have replicas and routes, and are in the placement map.
absl::Status AddAddresses(OperatorClient& client, Ipv4Prefix prefix, store::SliceKind kind);

// Gives `tenant` `count` more addresses with each call. The result has only the new ones.
absl::StatusOr<AddressChange> AllocateAddresses(OperatorClient& client, TenantId tenant,
                                                size_t count);
// Allocates until `tenant` has `total_count` addresses. The result has all of them.
absl::StatusOr<AddressChange> EnsureAddressCount(OperatorClient& client, TenantId tenant,
                                                 size_t total_count);
absl::StatusOr<AddressChange> AssignAddress(OperatorClient& client, TenantId tenant,
                                            Ipv4Address address);
// Has no effect if `expected_tenant` is given, and the address is another tenant's.
absl::StatusOr<AddressChange> ReleaseAddress(OperatorClient& client, Ipv4Address address,
                                             std::optional<TenantId> expected_tenant);
absl::StatusOr<AddressChange> DrainAddress(OperatorClient& client, Ipv4Address address,
                                           bool is_drained);

// Assigns or releases the addresses of many different tenants, in few transactions. Returns the
// last change of the non-empty `assignments`.
absl::StatusOr<AddressChange> ChangeAssignments(
    OperatorClient& client, std::span<const std::pair<TenantId, Ipv4Address>> assignments,
    bool is_assigned);

// Waits until every slice has committed `change`. Returns the prefixes of those that have not after
// `timeout`.
std::vector<std::string> WaitForCommits(OperatorClient& client, const AddressChange& change,
                                        Duration timeout);
// Suffices unless a slice is down.
inline constexpr Duration kAddressCommitTimeout = 2s;

// Waits for the end of a drain or a release, and calls `report_progress` when what remains changes.
absl::Status WaitUntilEmpty(OperatorClient& client, Ipv4Address address, Duration timeout,
                            const std::function<void(const std::string&)>& report_progress);

}  // namespace shardnat::operations
