#pragma once

// The public addresses that belong to no shard, and what operators have decided about single ones.

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "store/transaction.h"

namespace shardnat::store {

// A part of an added prefix. It stays in its group for ever, and serves flows once the group's
// entry in the placement map has it too.
struct AddressBlock {
  Ipv4Prefix prefix;
  SliceId group{};

  auto operator<=>(const AddressBlock&) const = default;
};

enum class PoolId : uint8_t {};

// The store has one, with id 0, so that no two additions can overlap.
struct AddressPool {
  PoolId id{};
  uint64_t generation = 0;
  std::vector<AddressBlock> blocks;  // Sorted and disjoint.

  Revision revision = 0;

  bool operator==(const AddressPool&) const = default;
};

enum class AddressId : uint32_t {};

inline AddressId ToAddressId(Ipv4Address address) { return AddressId{address.value}; }
inline Ipv4Address ToAddress(AddressId id) { return {ToNumber(id)}; }

// The times are in microseconds since the Unix epoch. Sessions can outlast `release_time_us`, but
// not the start of the address's next allocation.
struct Allocation {
  TenantId tenant{};
  uint64_t start_time_us = 0;
  uint64_t release_time_us = 0;  // 0 until the release.

  bool operator==(const Allocation&) const = default;
};

inline constexpr size_t kMaxAllocationHistorySize = 32;

// An address that was never allocated or drained has no record.
struct AddressRecord {
  // Whether the tenant of the last allocation has not released the address.
  bool IsAllocated() const {
    return !allocations.empty() && allocations.back().release_time_us == 0;
  }
  // The tenant that may have sessions on a dedicated address.
  std::optional<TenantId> GetTenant() const {
    if (allocations.empty() || (!IsAllocated() && !is_emptying)) return std::nullopt;
    return allocations.back().tenant;
  }

  AddressId id{};
  // An operator's change raises it to the wall-clock time, so it rises across a restore too.
  uint64_t generation = 0;
  bool is_drained = false;  // It takes no new flow, and is not allocated again.
  // From a drain or a release until its slice's owner has confirmed that it has no session.
  bool is_emptying = false;
  // The TenantAddresses::generation that has taken it from its tenant.
  uint64_t tenant_generation = 0;
  std::vector<Allocation> allocations;  // The last kMaxAllocationHistorySize, oldest first.

  Revision revision = 0;

  bool operator==(const AddressRecord&) const = default;
};

std::string GetAddressPoolKey();
std::string GetAddressKey(Ipv4Address address);

Transaction::Write EncodeRecord(const AddressPool& record);
Transaction::Write EncodeRecord(const AddressRecord& record);

// Each fails if the value is malformed or has a newer format version.
absl::StatusOr<AddressPool> DecodeAddressPool(const KeyValue& entry);
absl::StatusOr<AddressRecord> DecodeAddressRecord(const KeyValue& entry);

}  // namespace shardnat::store
