#include "nat/port_allocator.h"

#include <algorithm>
#include <bit>

#include "absl/container/inlined_vector.h"
#include "base/check.h"

namespace shardnat::nat {
namespace {

// Up to this many restricted ports of an address are searched exhaustively, and more are sampled
// first.
constexpr uint32_t kMaxExhaustiveSearchSize = 32;
constexpr uint32_t kSampleSize = 8;
constexpr uint32_t kMaxProbesPerChoice = 128;
constexpr uint32_t kMaxReleasedPortCount = 8192;
// A chain for each port would cost an address 252 KiB. These serve 8,000 flows a second with chains
// of one entry. A prime, so that the same ports of different addresses get different chains.
constexpr uint32_t kChainCountOfGrowingSpace = 524'287;
constexpr int kMaxEndedQuarantinesPerCall = 128;

// Unkeyed, because every replica must prefer the same address.
uint32_t HashAddressPair(const packet::FlowKey& flow) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const uint64_t addresses = uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value;
  return MultiplyAndFold(MultiplyAndFold(addresses, kGoldenRatio) + ToNumber(flow.tenant),
                         kGoldenRatio);
}

// The number of ports for which the allocator's fixed arrays are sized.
uint32_t GetPlannedPortCount(const PortSpace& ports) {
  constexpr uint32_t kMaxChainsPerAddressPort = 16;
  if (!ports.options().can_grow) return ports.GetPortCount();
  return std::min(kChainCountOfGrowingSpace, kMaxChainsPerAddressPort * ports.GetPortsPerAddress());
}

}  // namespace

PortAllocator::PortAllocator(Arena& arena, const TableStorage& storage, const Settings& settings,
                             const PortSpace& ports, Random& random)
    : header_(storage.header()),
      quarantine_(settings.port_quarantine),
      same_remote_quarantine_(settings.port_quarantine_same_remote),
      alpha_(settings.fair_share_alpha),
      ports_(ports),
      hasher_(random),
      pool_(arena, ports),
      candidates_(ports.GetAddressCount()),
      queue_(arena, storage, GetPlannedPortCount(ports)),
      served_ports_(ports.GetPortsPerAddress()),
      released_port_mask_(
          std::min(std::bit_ceil(GetPlannedPortCount(ports)), kMaxReleasedPortCount) - 1),
      released_ports_(arena.AllocateRandomAccessArray<ReleasedPort>(released_port_mask_ + 1)) {
  ListAddressesFrom(0);
}

void PortAllocator::AddPrefix(Arena& arena, Ipv4Prefix prefix) {
  const uint32_t first_index = ports_.GetAddressCount();
  ports_.AddPrefix(prefix);
  pool_.AddAddresses(arena, prefix.GetAddressCount());
  candidates_.resize(ports_.GetAddressCount());
  ListAddressesFrom(first_index);
}

void PortAllocator::ListAddressesFrom(uint32_t first_index) {
  for (std::vector<uint32_t>* indexes : {&all_addresses_, &enabled_addresses_}) {
    for (uint32_t index = first_index; index < ports_.GetAddressCount(); ++index) {
      indexes->insert(indexes->begin() + FindPosition(*indexes, index), index);
    }
  }
}

uint32_t PortAllocator::FindPosition(std::span<const uint32_t> indexes, uint32_t index) const {
  const auto get_address = [this](uint32_t other) { return ports_.addresses()[other]; };
  return std::ranges::lower_bound(indexes, get_address(index), {}, get_address) - indexes.begin();
}

bool PortAllocator::IsUsable(TenantId tenant, uint32_t address_index) const {
  const std::span<const uint32_t> addresses = GetUsableAddresses(tenant);
  const uint32_t position = FindPosition(addresses, address_index);
  return position < addresses.size() && addresses[position] == address_index;
}

void PortAllocator::SetEnabled(Ipv4Address address, bool is_enabled) {
  const uint32_t index = ports_.FindAddressIndex(address).value();
  if (pool_.IsEnabled(index) == is_enabled) return;
  pool_.SetEnabled(index, is_enabled);
  const auto position = enabled_addresses_.begin() + FindPosition(enabled_addresses_, index);
  if (is_enabled) {
    enabled_addresses_.insert(position, index);
  } else {
    enabled_addresses_.erase(position);
  }
}

void PortAllocator::AddTenantAddress(TenantId tenant, Ipv4Address address) {
  const uint32_t index = ports_.FindAddressIndex(address).value();
  std::vector<uint32_t>& indexes = tenant_addresses_[tenant];
  indexes.insert(indexes.begin() + FindPosition(indexes, index), index);
}

double PortAllocator::GetMaxTenantUtilization() const {
  double utilization = 0;
  for (const auto& [tenant, indexes] : tenant_addresses_) {
    PortUsage usage;
    for (const uint32_t index : indexes) {
      usage.total_count += ports_.GetPortsPerAddress();
      if (full_quarantine_deadline_) continue;
      usage.free_count += pool_.GetCount(PortState::kUnrestricted, index);
    }
    utilization = std::max(utilization, usage.GetUtilization());
  }
  return utilization;
}

std::span<const uint32_t> PortAllocator::GetUsableAddresses(TenantId tenant) const {
  if (!ports_.options().is_dedicated) return enabled_addresses_;
  const auto found = tenant_addresses_.find(tenant);
  if (found == tenant_addresses_.end()) return {};
  return found->second;
}

uint32_t PortAllocator::FindPreferredPosition(std::span<const uint32_t> addresses,
                                              const packet::FlowKey& flow) const {
  const uint32_t hash = HashAddressPair(flow);
  const uint32_t rank = hash % ports_.GetAddressCount();
  if (addresses.size() == ports_.GetAddressCount()) return rank;
  // Disabling an address moves only the flows that prefer it.
  const uint32_t position = FindPosition(addresses, all_addresses_[rank]);
  if (position < addresses.size() && addresses[position] == all_addresses_[rank]) return position;
  return hash / ports_.GetAddressCount() % addresses.size();
}

PortAllocator::Choice PortAllocator::ChoosePort(const packet::FlowKey& flow, VmId vm,
                                                Random& random, uint32_t address_offset,
                                                bool may_reuse_port) const {
  const std::span<const uint32_t> addresses = GetUsableAddresses(flow.tenant);
  if (addresses.empty()) return {.refusal = PortRefusal::kExhausted};
  const uint32_t address_count = addresses.size();
  const uint32_t first_position = FindPreferredPosition(addresses, flow) + address_offset;
  const std::optional<PortIndex> own_port = may_reuse_port ? FindOwnPort(flow, vm) : std::nullopt;

  const TenantUsage usage = GetTenantUsage(flow.tenant);
  const uint64_t held_count = usage.bound_count + usage.quarantined_count;
  const uint32_t free_count = GetUsage().free_count;
  const bool is_dedicated = ports_.options().is_dedicated;
  const bool is_within_share = is_dedicated || usage.IsWithinShare(alpha_, free_count);
  // A quarantined port already counts against the tenant's share.
  if (own_port && (is_within_share || pool_.GetState(*own_port) == PortState::kQuarantined)) {
    return {.port = *own_port};
  }
  if (free_count == 0) return {.refusal = PortRefusal::kExhausted};
  if (!is_within_share) return {.refusal = PortRefusal::kFairShare};

  // The share applies again on each address, to the ports that are free towards this flow's server.
  // Otherwise a tenant that closes connections at once could restrict every port towards it.
  const uint64_t required_count =
      1 + (is_dedicated ? 0 : (held_count + usage.restricted_count) / (alpha_ * address_count));
  const auto search_addresses = [&](const auto& search) -> std::optional<PortIndex> {
    for (uint32_t step = 0; step < address_count; ++step) {
      if (const auto port = search(addresses[(first_position + step) % address_count])) return port;
    }
    return std::nullopt;
  };
  uint32_t probe_budget = kMaxProbesPerChoice;
  uint32_t restricted_count = 0;  // Of the addresses whose samples have failed.
  bool exceeds_share = false;
  // A server gets a bitmap once samples fail for it, long before it has used the last ports.
  const auto is_beyond_share = [&](uint32_t address_index) {
    const std::span<const uint64_t> served = served_ports_.FindBitmap(address_index, flow.remote);
    if (served.empty() || pool_.HasEligiblePorts(address_index, served, required_count)) {
      return false;
    }
    exceeds_share = exceeds_share || pool_.HasEligiblePorts(address_index, served, 1);
    return true;
  };
  std::optional<PortIndex> port = search_addresses([&](uint32_t index) -> std::optional<PortIndex> {
    const uint32_t unrestricted_count = pool_.GetCount(PortState::kUnrestricted, index);
    const bool may_take_unrestricted = unrestricted_count >= required_count;
    // While one server has used more ports than remain unrestricted, those are kept for its flows.
    if (!may_take_unrestricted || served_ports_.GetMaxServedCount(index) > unrestricted_count) {
      if (is_beyond_share(index)) return std::nullopt;
      if (const auto sample = FindRestrictedPort(index, flow.remote, probe_budget, random)) {
        return sample;
      }
      restricted_count += pool_.GetCount(PortState::kRestricted, index);
    }
    if (!may_take_unrestricted) return std::nullopt;
    const std::optional<Candidate>& candidate = candidates_[index];
    if (candidate && pool_.IsLongUnrestricted(candidate->port)) return candidate->port;
    return pool_.DrawUnrestrictedPort(index, random);
  });
  if (!port && restricted_count > kMaxProbesPerChoice - probe_budget) {
    served_ports_.LoadBitmaps(queue_, flow.remote, addresses);
    port = search_addresses([&](uint32_t index) -> std::optional<PortIndex> {
      if (is_beyond_share(index)) return std::nullopt;
      return pool_.FindRestrictedPort(index, served_ports_.FindBitmap(index, flow.remote), random);
    });
  }
  if (port) return {*port};
  const bool is_exhausted =
      is_dedicated || (!exceeds_share && pool_.GetEnabledCount(PortState::kUnrestricted) == 0);
  return {.refusal = is_exhausted ? PortRefusal::kExhausted : PortRefusal::kFairShare};
}

void PortAllocator::DrawNextCandidate(PortIndex port, Random& random) {
  const uint32_t address_index = ports_.GetAddressIndex(port);
  std::optional<Candidate>& candidate = candidates_[address_index];
  const PortIndex guess =
      candidate ? candidate->next_guess : pool_.GuessPort(address_index, random());
  const auto bits = std::bit_cast<std::array<uint16_t, 4>>(random());
  candidate = {guess, pool_.GuessPort(address_index, bits.back())};
  // It applies FindRestrictedPort()'s preference for the older half.
  for (size_t index = 0; index + 1 < bits.size(); ++index) {
    candidate->port = pool_.DrawNearbyFreePort(guess, bits[index]);
    if (pool_.GetState(candidate->port) != PortState::kRestricted ||
        queue_.GetHeadPosition(candidate->port) <= GetMedianRestrictedPosition()) {
      break;
    }
  }
  candidate->was_restricted = pool_.GetState(candidate->port) == PortState::kRestricted;
}

std::optional<PortIndex> PortAllocator::PrefetchChoice(const packet::FlowKey& flow, VmId vm) const {
  PrefetchRange(&released_ports_[GetFingerprint(flow, vm) & released_port_mask_], 1);
  const std::span<const uint32_t> addresses = GetUsableAddresses(flow.tenant);
  if (addresses.empty()) return std::nullopt;
  const auto& candidate = candidates_[addresses[FindPreferredPosition(addresses, flow)]];
  if (!candidate) return std::nullopt;
  PrefetchState(candidate->port);
  PrefetchState(candidate->next_guess);
  if (candidate->was_restricted) {
    queue_.PrefetchEntries(candidate->port, /*count=*/1);
    queue_.PrefetchHeads(candidate->next_guess, PortPool::kPortsPerBlock);
  }
  return candidate->port;
}

void PortAllocator::PrefetchOlderRelease(PortIndex port) const {
  if (candidates_[ports_.GetAddressIndex(port)].value_or(Candidate()).was_restricted) {
    queue_.PrefetchEntries(port, /*count=*/2);
  }
}

std::optional<PortIndex> PortAllocator::FindOwnPort(const packet::FlowKey& flow, VmId vm) const {
  const uint64_t fingerprint = GetFingerprint(flow, vm);
  const auto [port, high_bits] = released_ports_[fingerprint & released_port_mask_];
  if (high_bits != fingerprint >> 32) return std::nullopt;
  const QuarantineQueue::Entry* entry = queue_.FindLatest(port);
  if (entry == nullptr || entry->flow_fingerprint != static_cast<uint32_t>(fingerprint) ||
      entry->release.tenant != flow.tenant || entry->release.remote != flow.remote ||
      pool_.GetState(port) == PortState::kBound ||
      !IsUsable(flow.tenant, ports_.GetAddressIndex(port))) {
    return std::nullopt;
  }
  return port;
}

std::optional<PortIndex> PortAllocator::FindRestrictedPort(uint32_t address_index, Endpoint remote,
                                                           uint32_t& probe_budget,
                                                           Random& random) const {
  const uint32_t count = pool_.GetCount(PortState::kRestricted, address_index);
  const uint32_t probe_count =
      std::min(count <= kMaxExhaustiveSearchSize ? count : kSampleSize, probe_budget);
  if (probe_count == 0) return std::nullopt;
  probe_budget -= probe_count;
  const bool is_exhaustive = count <= kMaxExhaustiveSearchSize;
  const uint32_t first_rank = is_exhaustive ? random.DrawBelow(count) : 0;
  const std::optional<Candidate>& candidate = candidates_[address_index];
  const auto select_port = [&](uint32_t probe) {
    if (is_exhaustive) {
      return pool_.SelectPort(PortState::kRestricted, address_index, (first_rank + probe) % count);
    }
    return probe == 0 && candidate && pool_.GetState(candidate->port) == PortState::kRestricted
               ? candidate->port
               : pool_.DrawPort(PortState::kRestricted, address_index, random);
  };
  // Prefer the older half: endpoints whose last packets were lost consider a flow live for longer.
  const Tick median_tick = queue_.GetEntry(GetMedianRestrictedPosition()).release.release_tick;
  const PortRelease* oldest = nullptr;
  for (uint32_t probe = 0; probe < probe_count; ++probe) {
    const PortIndex port = select_port(probe);
    if (queue_.HasServed(port, remote)) continue;
    const PortRelease& release = queue_.FindLatest(port)->release;
    if (release.release_tick <= median_tick) return port;
    if (oldest == nullptr || release.release_tick < oldest->release_tick) oldest = &release;
  }
  if (oldest == nullptr) return std::nullopt;
  return oldest->port;
}

void PortAllocator::BindPort(PortIndex port, TenantId tenant) {
  SHARDNAT_CHECK(pool_.GetState(port) != PortState::kBound);
  ChangeState(port, GetLastTenant(port), tenant, PortState::kBound);
}

void PortAllocator::ReleasePort(Tick now, PortIndex port, const packet::FlowKey& flow, VmId vm) {
  ChangeState(port, flow.tenant, flow.tenant, PortState::kQuarantined);
  const uint64_t fingerprint = GetFingerprint(flow, vm);
  const PortRelease release{port, flow.tenant, flow.remote, now};
  queue_.PushNewest(release, fingerprint);
  served_ports_.HandleChange(queue_, release);
  released_ports_[fingerprint & released_port_mask_] = {port,
                                                        static_cast<uint32_t>(fingerprint >> 32)};
}

void PortAllocator::AddNewestRelease(const PortRelease& release) {
  SHARDNAT_CHECK(pool_.GetState(release.port) != PortState::kBound);
  ChangeState(release.port, GetLastTenant(release.port), release.tenant, PortState::kQuarantined);
  queue_.PushNewest(release, /*flow_fingerprint=*/0);
  served_ports_.HandleChange(queue_, release);
}

void PortAllocator::AddOldestRelease(const PortRelease& release) {
  queue_.TouchChainHead(release.port);
  if (queue_.HasServed(release.port, release.remote)) return;
  const bool has_newer_quarantine_ended = HasRestrictedPorts();
  queue_.PushOldest(release);
  served_ports_.HandleChange(queue_, release);
  if (!has_newer_quarantine_ended) first_quarantined_ = queue_.GetBegin();
  if (pool_.GetState(release.port) == PortState::kUnrestricted) {
    ChangeState(release.port, release.tenant, release.tenant,
                has_newer_quarantine_ended ? PortState::kRestricted : PortState::kQuarantined);
  }
}

void PortAllocator::EndDueQuarantines(Tick now) {
  if (now >= full_quarantine_deadline_.value_or(kNeverTick)) full_quarantine_deadline_.reset();
  first_quarantined_ =
      EndQuarantines(now, first_quarantined_, queue_.GetEnd(), quarantine_, PortState::kRestricted);
  const QuarantineQueue::Position first_restricted =
      EndQuarantines(now, queue_.GetBegin(), first_quarantined_, same_remote_quarantine_,
                     PortState::kUnrestricted);
  while (queue_.GetBegin() < first_restricted) {
    const PortRelease release = queue_.GetEntry(queue_.GetBegin()).release;
    queue_.PopOldest();
    served_ports_.HandleChange(queue_, release);
  }
}

QuarantineQueue::Position PortAllocator::EndQuarantines(Tick now, QuarantineQueue::Position begin,
                                                        QuarantineQueue::Position limit,
                                                        Duration quarantine, PortState state) {
  limit = std::min(limit, begin + kMaxEndedQuarantinesPerCall);
  QuarantineQueue::Position end = begin;
  // Only a port's latest release decides its state.
  absl::InlinedVector<const PortRelease*, kMaxEndedQuarantinesPerCall> releases;
  for (; end < limit && GetEntryDeadline(end, quarantine) <= now; ++end) {
    if (queue_.IsLatest(end)) releases.push_back(&queue_.GetEntry(end).release);
  }
  PrefetchEach(releases, [&](const PortRelease* release) {
    PrefetchState(release->port);
    if (state == PortState::kUnrestricted) queue_.PrefetchLatest(release->port);  // To pop it.
  });
  for (const PortRelease* release : releases) PrefetchTenant(release->tenant);
  for (const PortRelease* release : releases) {
    if (pool_.GetState(release->port) != PortState::kBound) {
      ChangeState(release->port, release->tenant, release->tenant, state);
    }
  }
  return end;
}

Tick PortAllocator::GetNextDeadline() const {
  return std::min({full_quarantine_deadline_.value_or(kNeverTick),
                   GetEntryDeadline(first_quarantined_, quarantine_),
                   GetEntryDeadline(queue_.GetBegin(), same_remote_quarantine_)});
}

Tick PortAllocator::GetEntryDeadline(QuarantineQueue::Position position,
                                     Duration quarantine) const {
  if (position == queue_.GetEnd()) return kNeverTick;
  return GetDeadlineTick(queue_.GetEntry(position).release.release_tick, quarantine);
}

PortUsage PortAllocator::GetUsage() const {
  PortUsage usage{
      .total_count = ports_.GetPortCount() - pool_.GetDisabledCount(PortState::kUnrestricted) -
                     pool_.GetDisabledCount(PortState::kRestricted),
      .bound_count =
          pool_.GetEnabledCount(PortState::kBound) + pool_.GetDisabledCount(PortState::kBound),
      .retained_count = retained_count_};
  if (!full_quarantine_deadline_) {
    usage.restricted_count = pool_.GetEnabledCount(PortState::kRestricted);
    usage.free_count = usage.restricted_count + pool_.GetEnabledCount(PortState::kUnrestricted);
  }
  usage.quarantined_count = usage.total_count - usage.bound_count - usage.free_count;
  return usage;
}

TenantUsage PortAllocator::GetTenantUsage(TenantId tenant) const {
  const auto usage = tenant_usage_.find(tenant);
  return usage == tenant_usage_.end() ? TenantUsage{} : usage->second;
}

std::vector<TenantId> PortAllocator::ListTenants() const {
  std::vector<TenantId> tenants;
  tenants.reserve(tenant_usage_.size());
  for (const auto& [tenant, usage] : tenant_usage_) tenants.push_back(tenant);
  std::sort(tenants.begin(), tenants.end());
  return tenants;
}

TenantId PortAllocator::GetLastTenant(PortIndex port) const {
  if (pool_.GetState(port) == PortState::kUnrestricted) return TenantId{};
  return queue_.FindLatest(port)->release.tenant;
}

void PortAllocator::ChangeState(PortIndex port, TenantId old_tenant, TenantId new_tenant,
                                PortState state) {
  const PortState old_state = pool_.SetState(port, state);
  if (old_tenant == new_tenant) return MoveUsage(new_tenant, old_state, state);
  MoveUsage(old_tenant, old_state, PortState::kUnrestricted);
  MoveUsage(new_tenant, PortState::kUnrestricted, state);
}

void PortAllocator::MoveUsage(TenantId tenant, PortState old_state, PortState new_state) {
  if (old_state == new_state) return;
  TenantUsage& usage = tenant_usage_[tenant];
  const auto get_change = [&](PortState state) {
    return int{new_state == state} - int{old_state == state};
  };
  usage.bound_count += get_change(PortState::kBound);
  usage.quarantined_count += get_change(PortState::kQuarantined);
  usage.restricted_count += get_change(PortState::kRestricted);
  if (usage == TenantUsage{}) tenant_usage_.erase(tenant);
}

}  // namespace shardnat::nat
