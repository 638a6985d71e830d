#pragma once

// The store's records other than the slice record. In each, `revision` is that of the key and is
// not part of the value, and `generation` increases with every write.

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "placement/placement_map.h"
#include "store/transaction.h"

namespace shardnat::store {

// The timers that keep one shard's packets from a port that another shard has bound again.
struct PortTiming {
  Duration max_packet_age{};
  Duration port_quarantine{};

  bool operator==(const PortTiming&) const = default;
};

// The highest SliceRecord::initial_epoch of each slice prefix.
using PrefixEpochs = std::map<Ipv4Prefix, Epoch>;

struct IncarnationRange {
  Incarnation first = 0;
  Incarnation last = 0;

  bool operator==(const IncarnationRange&) const = default;
};

// What a shard states about itself when it starts. It does not imply that the shard is alive.
struct ShardRegistration {
  bool SharesMachineWith(const ShardRegistration& other) const {
    return !machine_id.empty() && machine_id == other.machine_id && endpoint == other.endpoint;
  }
  // Whether `earlier` can translate nothing once this incarnation's workers run.
  bool HasDisabled(Incarnation earlier) const {
    return (first_local_incarnation != 0 && first_local_incarnation <= earlier &&
            earlier < incarnation) ||
           (earlier != 0 && lost_local_incarnations.first <= earlier &&
            earlier <= lost_local_incarnations.last);
  }

  ShardId id{};
  Incarnation incarnation = 0;
  Endpoint endpoint;  // The base for GetWorkerEndpoint().
  int worker_count = 1;
  Ipv4Prefix prefix;
  std::string failure_domain;  // Empty: the shard shares a domain with no other.
  std::string admin_address;
  uint32_t process_id = 0;
  PortTiming timing;  // As configured. All 0 if the shard runs release 0.5.0 or earlier.
  // The slices of any shard that this shard's disk records, and that the store lacked at its start.
  PrefixEpochs lost_slices;
  // The longest idle timeout of a tenant when the store lost slices. Later registrations keep it.
  Duration lost_timeout{};
  std::string machine_id;  // The same after a reboot. Empty if it is unknown.
  // The shard's incarnations from this one on have run on this machine, with this `endpoint`.
  Incarnation first_local_incarnation = 0;
  // So have these, whose registration the store had lost. Another shard has added them.
  IncarnationRange lost_local_incarnations;
  uint32_t restart_count = 0;  // The earlier processes of `incarnation`.
  // The incarnation whose saved records this process has merged with the store's, or 0.
  Incarnation seed_incarnation = 0;

  Revision revision = 0;

  bool operator==(const ShardRegistration&) const = default;
};

enum class Membership : uint8_t { kActive, kDraining, kRemoved };

// What the operator has asked of a shard. A shard without an intent has not been added.
struct ShardIntent {
  ShardId id{};
  uint64_t generation = 0;
  Membership membership = Membership::kActive;
  // The incarnation that must hand over all its replicas; 0 for none.
  Incarnation evacuated_incarnation = 0;
  // By native slice, the SliceRecord::initial_epoch whose lost flows an operator declared ended.
  std::map<SliceId, Epoch> reopened_epochs;

  Revision revision = 0;

  bool operator==(const ShardIntent&) const = default;
};

// A tenant's overrides. An absent value means the shards' configured default.
struct TenantSettings {
  std::optional<uint64_t> session_cap;
  std::optional<uint64_t> new_flow_rate;  // Flows per second in the whole cluster.
  std::optional<Duration> tcp_established_timeout;
  std::optional<Duration> tcp_opening_timeout;
  std::optional<Duration> tcp_closed_timeout;
  std::optional<Duration> udp_timeout;
  std::optional<Duration> icmp_timeout;
  std::optional<Duration> tcp_half_closed_timeout;

  bool operator==(const TenantSettings&) const = default;
};

struct DedicatedAddress {
  Ipv4Address address;
  SliceId group{};

  bool operator==(const DedicatedAddress&) const = default;
};

// The only addresses that a tenant's new flows may get. Without any, it uses the shared ones.
struct TenantAddresses {
  // The group of all `usable` addresses, if there is exactly one.
  std::optional<SliceId> FindSoleGroup() const {
    const auto is_elsewhere = [&](const auto& entry) { return entry.group != usable[0].group; };
    if (usable.empty() || std::ranges::any_of(usable, is_elsewhere)) return std::nullopt;
    return usable[0].group;
  }

  uint64_t generation = 0;     // Rises like AddressRecord::generation; 0 if it never had any.
  MapVersion map_version = 0;  // A version of the map that has every group of `usable`.
  std::vector<DedicatedAddress> usable{};
  // It may hold sessions of the tenant that have no referral. See slice/home_group.h.
  std::optional<SliceId> home_group{};

  bool operator==(const TenantAddresses&) const = default;
};

struct TenantRecord {
  TenantId id{};
  uint64_t generation = 0;
  TenantSettings settings;

  Revision revision = 0;
  TenantAddresses addresses{};

  bool operator==(const TenantRecord&) const = default;
};

// The buckets in which a previous holder has no session left. It applies only to `map_version`.
struct ReleaseRecord {
  SliceId id{};
  MapVersion map_version = 0;
  std::vector<placement::Bucket> buckets;  // Ascending.

  Revision revision = 0;

  bool operator==(const ReleaseRecord&) const = default;
};

Transaction::Write EncodeRecord(const ShardRegistration& record);
Transaction::Write EncodeRecord(const ShardIntent& record);
Transaction::Write EncodeRecord(const TenantRecord& record);
Transaction::Write EncodeRecord(const ReleaseRecord& record);
Transaction::Write EncodeRecord(const placement::PlacementMap& map);

// Each fails if the value is malformed or has a newer format version.
absl::StatusOr<ShardRegistration> DecodeShardRegistration(const KeyValue& entry);
absl::StatusOr<ShardIntent> DecodeShardIntent(const KeyValue& entry);
absl::StatusOr<TenantRecord> DecodeTenantRecord(const KeyValue& entry);
absl::StatusOr<ReleaseRecord> DecodeReleaseRecord(const KeyValue& entry);
absl::StatusOr<placement::MapPointer> DecodeMapRecord(const KeyValue& entry);

// Makes `transaction` write `record`, on the condition that its key still has `revision`.
template <typename Record>
void AddCompareAndSwap(Transaction& transaction, const Record& record, Revision revision) {
  transaction.writes.push_back(EncodeRecord(record));
  transaction.conditions.push_back({transaction.writes.back().key, revision});
}

}  // namespace shardnat::store
