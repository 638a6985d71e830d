#include "slice/address_policy.h"

#include <algorithm>
#include <array>
#include <utility>

namespace shardnat::slice {
namespace {

// Bounds the writes that one slice sends to the store in each scan.
constexpr size_t kMaxEmptyAddressesPerScan = 32;

}  // namespace

AddressPolicy::AddressPolicy(SliceContext& context, ReplicatedTable& table, replication::Log& log)
    : context_(context),
      table_(table),
      addresses_(table.addresses()),
      log_(log),
      repetition_(addresses_.IsEmpty() ? nullptr : addresses_.StartSnapshot()) {}

void AddressPolicy::HandleClusterChange() {
  bool has_changed = CopyPrefixes();
  if (has_changed) {
    copied_records_.addresses = {};  // The new addresses may have records.
    is_allocator_current_ = false;
  }
  has_changed |= CopyTenants();
  has_changed |= CopyAddressRecords();
  if (has_changed) last_log_index_ = log_.AppendBarrier();
  copied_records_ = context_.address_records;
  const MapVersion version = placement::GetVersion(context_.map);
  if (std::exchange(copied_map_version_, version) != version) is_allocator_current_ = false;
  ConfigureAllocator();
}

bool AddressPolicy::CopyPrefixes() {
  if (context_.kind == store::SliceKind::kNative) return false;
  bool has_changed = false;
  const auto add_prefix = [&](Ipv4Prefix prefix) {
    has_changed |= prefix != context_.prefix && addresses_.AddPrefix(prefix, log_);
  };
  // The map can arrive without the store.
  if (context_.map && context_.map->version() != copied_map_version_) {
    const placement::SliceEntry* entry = context_.map->FindSlice(context_.id);
    if (entry != nullptr) std::ranges::for_each(entry->added_prefixes, add_prefix);
  }
  if (context_.address_records.pools.SharesStorageWith(copied_records_.pools)) return has_changed;
  for (const auto& [id, pool] : context_.address_records.pools) {
    for (const auto& [prefix, group] : pool.blocks) {
      if (group == context_.id) add_prefix(prefix);
    }
  }
  return has_changed;
}

bool AddressPolicy::CopyTenants() {
  bool has_changed = false;
  context_.address_records.tenants.VisitChangesSince(
      copied_records_.tenants, [&](const auto* /*old_record*/, const store::TenantRecord* record) {
        has_changed |= record != nullptr && CopyTenant(record->id, record->addresses);
      });
  return has_changed;
}

bool AddressPolicy::CopyTenant(TenantId tenant, const store::TenantAddresses& addresses) {
  if (addresses.generation <= addresses_.GetTenant(tenant).generation) return false;
  // A referral to a group that the current map lacks would count as ended.
  table_.RaiseVersionFloor(addresses.map_version);
  if (addresses.map_version > placement::GetVersion(context_.map)) {
    context_.output.RequestMap(addresses.map_version);
  }
  for (const store::TenantAddresses* version : {&addresses_.GetTenant(tenant), &addresses}) {
    if (std::ranges::count(version->usable, context_.id, &store::DedicatedAddress::group) > 0) {
      is_allocator_current_ = false;
    }
  }
  return addresses_.SetTenant(tenant, addresses, log_);
}

void AddressPolicy::AdoptTenant(TenantId tenant, const store::TenantAddresses& addresses) {
  if (!CopyTenant(tenant, addresses)) return;
  last_log_index_ = log_.AppendBarrier();
  ConfigureAllocator();
}

bool AddressPolicy::CopyAddressRecords() {
  const nat::PortSpace& ports = table_.sessions().GetPortSpace();
  bool has_changed = false;
  context_.address_records.addresses.VisitChangesSince(
      copied_records_.addresses,
      [&](const auto* /*old_record*/, const store::AddressRecord* record) {
        if (record == nullptr || !ports.FindAddressIndex(ToAddress(record->id))) return;
        const Ipv4Address address = ToAddress(record->id);
        emptying_records_.erase(address);
        if (record->is_emptying) {
          emptying_records_[address] = *record;
          next_scan_time_ = Time::min();
        }
        // A tenant's entry omits its drained addresses.
        if (context_.IsDedicated()) return;
        has_changed |= addresses_.SetDrain(address, {record->generation, record->is_drained}, log_);
      });
  if (has_changed) is_allocator_current_ = false;
  return has_changed;
}

void AddressPolicy::ConfigureAllocator() {
  if (std::exchange(is_allocator_current_, true)) return;
  if (context_.IsDedicated()) {
    AssignDedicatedAddresses();
  } else {
    EnableSharedAddresses();
  }
}

void AddressPolicy::AssignDedicatedAddresses() {
  nat::PortAllocator& ports = table_.sessions().ports();
  // Two entries have one address only if the store has lost an allocation. The later one wins.
  absl::btree_map<Ipv4Address, std::pair<uint64_t, TenantId>> holders;
  for (const auto& [tenant, addresses] : addresses_.tenants()) {
    for (const auto& [address, group] : addresses.usable) {
      if (group != context_.id || !ports.GetPortSpace().FindAddressIndex(address)) continue;
      holders[address] = std::max(holders[address], std::pair(addresses.generation, tenant));
    }
  }
  ports.ClearTenantAddresses();
  for (const auto& [address, holder] : holders) ports.AddTenantAddress(holder.second, address);
}

void AddressPolicy::EnableSharedAddresses() {
  nat::PortAllocator& ports = table_.sessions().ports();
  // A prefix enters the map once it has routes.
  const placement::SliceEntry* entry =
      context_.map ? context_.map->FindSlice(context_.id) : nullptr;
  const auto enable_prefix = [&](Ipv4Prefix prefix, bool is_routed) {
    for (uint32_t offset = 0; offset < prefix.GetAddressCount(); ++offset) {
      const Ipv4Address address{prefix.base.value + offset};
      ports.SetEnabled(address, is_routed && !addresses_.GetDrain(address).is_drained);
    }
  };
  enable_prefix(context_.prefix, /*is_routed=*/true);
  for (const Ipv4Prefix prefix : addresses_.added_prefixes()) {
    enable_prefix(prefix, entry != nullptr && entry->Contains(prefix.base));
  }
}

Time AddressPolicy::Poll(Time now) {
  if (!repetition_) return ConfirmEmptyAddresses(now);
  if (!log_.CanAdmit()) return kNever;
  std::array<uint8_t, replication::kMaxRecordSize> record;
  log_.Append({record.data(), repetition_->ReadChunk(now, record)});
  if (repetition_->IsFinished()) {
    repetition_.reset();
    last_log_index_ = log_.AppendBarrier();
  }
  return now;
}

// A session keeps its port while a deposed replica may translate it, so that case needs no rule.
bool AddressPolicy::IsEmpty(Time now, const store::AddressRecord& record) const {
  const Ipv4Address address = ToAddress(record.id);
  // After a loss of its data, the store gets the two records back in any order.
  const std::optional<TenantId> tenant = record.GetTenant();
  if (tenant && addresses_.GetTenant(*tenant).generation < record.tenant_generation) return false;
  return table_.sessions().ports().CountBoundPorts(address) == 0 &&
         !table_.closure().IsWithholdingPorts(now, address);
}

Time AddressPolicy::ConfirmEmptyAddresses(Time now) {
  if (!empty_records_.empty()) {
    // The commit proves that no later owner has created a session, and keeps each from doing so.
    if (log_.GetCommitIndex() < empty_barrier_) return kNever;
    for (const store::AddressRecord& record : std::exchange(empty_records_, {})) {
      context_.output.ConfirmEmptyAddress(record);
    }
  }
  if (emptying_records_.empty()) return kNever;
  if (now < next_scan_time_) return next_scan_time_;
  next_scan_time_ = now + context_.settings.release_scan_interval;
  for (const auto& [address, record] : emptying_records_) {
    if (IsEmpty(now, record)) empty_records_.push_back(record);
    if (empty_records_.size() == kMaxEmptyAddressesPerScan) break;
  }
  if (!empty_records_.empty()) empty_barrier_ = log_.AppendBarrier();
  return next_scan_time_;
}

}  // namespace shardnat::slice
