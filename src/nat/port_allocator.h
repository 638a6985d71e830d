#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/random.h"
#include "nat/flow_hasher.h"
#include "nat/port_pool.h"
#include "nat/quarantine_queue.h"
#include "nat/served_ports.h"
#include "nat/settings.h"
#include "packet/flow_key.h"

namespace shardnat::nat {

enum class PortRefusal : uint8_t {
  kNone,
  kExhausted,  // Every port is bound, or quarantined for this flow.
  kFairShare,  // The remaining ports are reserved for tenants that hold fewer.
};

// total = bound + quarantined + free. It omits the free ports of disabled addresses.
struct PortUsage {
  uint32_t total_count = 0;
  uint32_t bound_count = 0;  // To a session in any status.
  uint32_t quarantined_count = 0;
  uint32_t free_count = 0;
  uint32_t restricted_count = 0;  // The free ports that are still in a same-remote quarantine.
  uint32_t retained_count = 0;    // See TenantUsage.

  // Restricted ports count as used, because a new flow to the busiest destination may not get one.
  double GetUtilization() const {
    return total_count == 0
               ? 0
               : 1 - (static_cast<double>(free_count) - restricted_count) / total_count;
  }
};

// The ports whose current or last session belongs to one tenant.
struct TenantUsage {
  uint32_t bound_count = 0;
  uint32_t quarantined_count = 0;
  uint32_t restricted_count = 0;
  uint32_t retained_count = 0;  // The part of `bound_count` without Session::IsCounted().

  // The sessions that count against the tenant's cap.
  uint32_t GetSessionCount() const { return bound_count - retained_count; }
  // Whether the tenant may take one of a slice's `free_count` ports.
  bool IsWithinShare(uint64_t alpha, uint32_t free_count) const {
    return uint64_t{bound_count} + quarantined_count < alpha * free_count;
  }
  bool operator==(const TenantUsage&) const = default;
};

// Chooses the ports of one slice, and enforces both quarantines and the tenants' fair shares.
class PortAllocator {
 public:
  struct Choice {
    PortIndex port = 0;  // Valid if `refusal` is kNone.
    PortRefusal refusal = PortRefusal::kNone;
  };

  PortAllocator(Arena& arena, const TableStorage& storage, const Settings& settings,
                const PortSpace& ports, Random& random);

  const PortSpace& GetPortSpace() const { return ports_; }
  // See PortSpace::AddPrefix(). `arena` is that of the constructor.
  void AddPrefix(Arena& arena, Ipv4Prefix prefix);
  // The methods below take only addresses of the port space.
  // ChoosePort() skips a disabled address. An address starts enabled.
  void SetEnabled(Ipv4Address address, bool is_enabled);
  // In a dedicated space, ChoosePort() uses only these for `tenant`, and applies no fair share.
  void AddTenantAddress(TenantId tenant, Ipv4Address address);
  void ClearTenantAddresses() { tenant_addresses_.clear(); }
  uint32_t CountBoundPorts(Ipv4Address address) const {
    return pool_.GetCount(PortState::kBound, ports_.FindAddressIndex(address).value());
  }
  bool MayUseAddress(TenantId tenant, Ipv4Address address) const {
    return IsUsable(tenant, ports_.FindAddressIndex(address).value());
  }
  bool HasUsableAddress(TenantId tenant) const { return !GetUsableAddresses(tenant).empty(); }
  // In a dedicated space, the highest PortUsage::GetUtilization() of one tenant's addresses.
  double GetMaxTenantUtilization() const;

  // Returns the port that `flow` of `vm` recently released, or else a random eligible port, on the
  // same address for all flows between two hosts while that address has one. Changes nothing.
  // The search starts `address_offset` addresses after the preferred one. Without
  // `may_reuse_port`, the flow's former port is treated like any other.
  Choice ChoosePort(const packet::FlowKey& flow, VmId vm, Random& random,
                    uint32_t address_offset = 0, bool may_reuse_port = true) const;
  // Each address has a candidate: a random port that ChoosePort() tries first, so that its cache
  // lines can be loaded in advance. Call this after each choice of `port`. It replaces the
  // candidate of that address.
  void DrawNextCandidate(PortIndex port, Random& random);

  // The two stages before ChoosePort(). The first returns its likely result, which the second
  // takes.
  std::optional<PortIndex> PrefetchChoice(const packet::FlowKey& flow, VmId vm) const;
  void PrefetchOlderRelease(PortIndex port) const;
  void PrefetchTenant(TenantId tenant) const { PrefetchElement(tenant_usage_, tenant); }
  void PrefetchState(PortIndex port) const { pool_.PrefetchState(port); }
  void PrefetchQuarantine(PortIndex port) const {
    PrefetchState(port);
    queue_.PrefetchLatest(port);
  }
  // The two stages before BindPort(). The second also follows PrefetchRelease().
  void PrefetchBinding(PortIndex port) const {
    HasRestrictedPorts() ? PrefetchQuarantine(port) : PrefetchState(port);
  }
  void PrefetchLastRelease(PortIndex port) const {
    if (HasRestrictedPorts()) queue_.PrefetchEntries(port, /*count=*/1);
  }
  void PrefetchRelease(PortIndex port, const packet::FlowKey& flow, VmId vm) const {
    PrefetchQuarantine(port);
    PrefetchRange(&released_ports_[GetFingerprint(flow, vm) & released_port_mask_], 1);
  }

  // `port` must not be bound. Any quarantine is overridden, because the owner's clock decides.
  void BindPort(PortIndex port, TenantId tenant);
  void ReleasePort(Tick now, PortIndex port, const packet::FlowKey& flow, VmId vm);
  void AdjustRetainedCount(TenantId tenant, int change) {
    tenant_usage_.at(tenant).retained_count += change;
    retained_count_ += change;
  }
  // Quarantines a port whose session this replica never held. The port must not be bound.
  void AddNewestRelease(const PortRelease& release);
  // Adds a release from a snapshot, which precedes all that this replica knows.
  void AddOldestRelease(const PortRelease& release);

  // Treats every free port as quarantined until `deadline`.
  void QuarantineAll(Tick deadline) {
    full_quarantine_deadline_ = deadline;
    header_.full_quarantine_deadline.Store(deadline);
  }
  std::optional<Tick> GetFullQuarantineDeadline() const { return full_quarantine_deadline_; }

  // Ends a bounded number of the quarantines that are due.
  void EndDueQuarantines(Tick now);
  Tick GetNextDeadline() const;
  // See SessionTable::ReleaseMemoryStep().
  bool ReleaseMemoryStep() { return queue_.ReleaseMemoryStep(); }

  PortUsage GetUsage() const;
  TenantUsage GetTenantUsage(TenantId tenant) const;
  std::vector<TenantId> ListTenants() const;
  const QuarantineQueue& GetQuarantineQueue() const { return queue_; }

 private:
  struct ReleasedPort {
    PortIndex port;
    uint32_t fingerprint_high_bits;
  };

  struct Candidate {
    PortIndex port = 0;
    PortIndex next_guess = 0;     // The next candidate is near it.
    bool was_restricted = false;  // Only for prefetching.
  };

  uint64_t GetFingerprint(const packet::FlowKey& flow, VmId vm) const {
    return hasher_.HashFlow(flow) + ToNumber(vm);
  }
  // The sorted indexes of the addresses that a new flow of `tenant` may get.
  std::span<const uint32_t> GetUsableAddresses(TenantId tenant) const;
  // Returns the position in the non-empty `addresses` that `flow` prefers.
  // Adds the indexes from `first_index` on to `all_addresses_` and `enabled_addresses_`.
  void ListAddressesFrom(uint32_t first_index);
  // The position in the list `indexes` at which `index` is or belongs.
  uint32_t FindPosition(std::span<const uint32_t> indexes, uint32_t index) const;
  bool IsUsable(TenantId tenant, uint32_t address_index) const;
  uint32_t FindPreferredPosition(std::span<const uint32_t> addresses,
                                 const packet::FlowKey& flow) const;
  // The port that `flow` has released within the same-remote quarantine, if this replica knows
  // it and its address is usable.
  std::optional<PortIndex> FindOwnPort(const packet::FlowKey& flow, VmId vm) const;
  std::optional<PortIndex> FindRestrictedPort(uint32_t address_index, Endpoint remote,
                                              uint32_t& probe_budget, Random& random) const;
  // Sets the state of `port`, and moves it from the usage of `old_tenant` to that of `new_tenant`.
  void ChangeState(PortIndex port, TenantId old_tenant, TenantId new_tenant, PortState state);
  // An unrestricted port counts for no tenant.
  void MoveUsage(TenantId tenant, PortState old_state, PortState new_state);
  bool HasRestrictedPorts() const { return first_quarantined_ > queue_.GetBegin(); }
  QuarantineQueue::Position GetMedianRestrictedPosition() const {
    return std::midpoint(queue_.GetBegin(), first_quarantined_);
  }
  TenantId GetLastTenant(PortIndex port) const;
  Tick GetEntryDeadline(QuarantineQueue::Position position, Duration quarantine) const;
  // Gives `state` to the ports of a bounded number of entries, from `begin` up to `limit`, whose
  // `quarantine` has ended. Returns the position after the last of them.
  QuarantineQueue::Position EndQuarantines(Tick now, QuarantineQueue::Position begin,
                                           QuarantineQueue::Position limit, Duration quarantine,
                                           PortState state);

  TableHeader& header_;
  Duration quarantine_;
  Duration same_remote_quarantine_;
  uint64_t alpha_;
  PortSpace ports_;
  // These three list indexes in the order of their addresses. The indexes themselves follow the
  // order in which a replica has learned the addresses, which differs between replicas.
  std::vector<uint32_t> all_addresses_;
  std::vector<uint32_t> enabled_addresses_;
  absl::flat_hash_map<TenantId, std::vector<uint32_t>> tenant_addresses_;
  FlowHasher hasher_;
  PortPool pool_;
  std::vector<std::optional<Candidate>> candidates_;  // By address.
  QuarantineQueue queue_;
  mutable ServedPorts served_ports_;
  // The entries before this position are past `quarantine_`.
  QuarantineQueue::Position first_quarantined_ = 0;
  // A direct-mapped cache from a flow's fingerprint to the port that it released.
  uint64_t released_port_mask_;
  std::span<ReleasedPort> released_ports_;
  absl::flat_hash_map<TenantId, TenantUsage> tenant_usage_;
  std::optional<Tick> full_quarantine_deadline_;
  uint32_t retained_count_ = 0;
};

}  // namespace shardnat::nat
