#pragma once

// Facts about public addresses that follow from a ClusterState.

#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "store/cluster_state.h"

namespace shardnat::store {

enum class AddressState : uint8_t {
  kAdding,  // Its `address add` has not finished.
  kFree,    // Dedicated, and without a tenant.
  kActive,
  kDraining,
  kDrained,
  kReleasing,
};

std::string_view GetName(AddressState state);

std::span<const AddressBlock> GetAddressBlocks(const ClusterState& state);
Revision GetAddressPoolRevision(const ClusterState& state);

// All prefixes of `slice`, starting with that of its record.
std::vector<Ipv4Prefix> ListPrefixes(const ClusterState& state, const SliceRecord& slice);

// For a group whose record lacks its kind. It is dedicated unless it has buckets and none of its
// addresses was ever allocated.
SliceKind InferGroupKind(const ClusterState& state, const SliceRecord& group);

// Returns null if `address` is in no slice, or only in removed ones.
const SliceRecord* FindSliceOfAddress(const ClusterState& state, Ipv4Address address);
// Like FindSliceOfAddress(), but fails with kNotFound.
absl::StatusOr<const SliceRecord*> FindAddress(const ClusterState& state, Ipv4Address address);

// Whether the map's entry of `slice` has `address`, which is the last step of its addition.
bool IsInMap(const ClusterState& state, SliceId slice, Ipv4Address address);

// Returns a record without a revision if the store has none.
AddressRecord GetAddressRecord(const ClusterState& state, Ipv4Address address);

// `slice` is that of the address.
AddressState GetAddressState(const ClusterState& state, const SliceRecord& slice,
                             const AddressRecord& record);

// Visits every address of every slice that is not removed, in ascending order.
void VisitAddresses(const ClusterState& state,
                    absl::FunctionRef<void(Ipv4Address, const SliceRecord&)> visit);

}  // namespace shardnat::store
