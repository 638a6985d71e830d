#include "slice/home_group.h"

#include <algorithm>
#include <utility>

#include "slice/referral.h"

namespace shardnat::slice {
namespace {

constexpr size_t kMaxTenantsPerQuery = 50;
// Bounds the writes that one group sends to the store in each scan.
constexpr size_t kMaxDeparturesPerScan = 32;

// Differs from 0 and from kAwaitsGroupMiss.
uint32_t GetMissTag(const store::TenantAddresses& addresses) {
  return static_cast<uint32_t>(addresses.generation) | 0x8000'0000;
}

// The receiver starts the lookup again, because no map has version 0.
PacketHeader MakeRestartHeader(PacketHeader header, SliceId destination, uint32_t group_miss) {
  header.slice = destination;
  header.map_version = 0;
  header.route = {};
  header.route_length = 0;
  header.flags = 0;
  header.group_miss = group_miss;
  ++header.hop_count;
  return header;
}

}  // namespace

std::optional<LookupStep> PlanGroupQuery(SliceId slice, const AddressTable& addresses,
                                         const TransitPacket& packet, const LookupStep& step) {
  // An established flow must not wait for the barriers of a repetition.
  if (!addresses.HasHomeGroups() || !(step.IsConclusion() || step.is_repetition)) {
    return std::nullopt;
  }
  const store::TenantAddresses& entry = addresses.GetTenant(packet.header.tenant);
  if (!entry.home_group || packet.header.group_miss == GetMissTag(entry)) return std::nullopt;
  LookupStep query{LookupAction::kRelay,
                   MakeRestartHeader(packet.header, *entry.home_group, kAwaitsGroupMiss)};
  query.next_header.route[query.next_header.route_length++] = slice;
  return query;
}

std::optional<LookupStep> HomeGroup::PlanGroupStep(const TransitPacket& packet) const {
  if (!context_.IsDedicated()) return std::nullopt;
  const PacketHeader& header = packet.header;
  const LookupStep conclusion = ConcludeNoSession(packet);
  if (table_.addresses().IsExclusive(header.tenant)) return conclusion;
  if (header.group_miss != kAwaitsGroupMiss) return std::nullopt;
  // The sender's pass has missed too.
  if (conclusion.IsDrop()) return conclusion;
  return LookupStep{LookupAction::kRelayAfterBarrier,
                    MakeRestartHeader(header, header.route[0],
                                      GetMissTag(table_.addresses().GetTenant(header.tenant)))};
}

proto::TenantList HomeGroup::ListEmptyTenants(const proto::TenantList& query) const {
  proto::TenantList answer;
  if (!address_policy_.IsRepeated()) return answer;
  for (const proto::TenantList::Entry& entry : query.entries()) {
    const TenantId tenant{entry.tenant()};
    if (table_.addresses().GetTenant(tenant).generation == entry.generation() &&
        table_.sessions().ports().GetTenantUsage(tenant).bound_count == 0) {
      *answer.add_entries() = entry;
    }
  }
  return answer;
}

void HomeGroup::HandleEmptyTenants(SliceId source, const proto::TenantList& answer) {
  Queries queries;
  for (const proto::TenantList::Entry& entry : answer.entries()) {
    const TenantId tenant{entry.tenant()};
    const auto progress = progress_.find(tenant);
    if (progress == progress_.end() || progress->second.generation != entry.generation() ||
        progress->second.next_slice != ToNumber(source)) {
      continue;
    }
    ++progress->second.next_slice;
    AdvanceTenant(tenant, queries);
  }
  SendQueries(queries);
}

void HomeGroup::AdvanceTenant(TenantId tenant, Queries& queries) {
  Progress& progress = progress_.at(tenant);
  const AddressRecords& view = context_.address_records;
  // A slice that this view lacks was created after the record, and so has started with it. That
  // does not hold for a record that came from a peer.
  const store::TenantRecord* record = view.tenants.Find(tenant);
  if (record == nullptr || record->revision == 0 || record->revision > view.revision ||
      record->addresses.generation != progress.generation ||
      table_.addresses().GetTenant(tenant).generation != progress.generation) {
    return;
  }
  for (const auto& [id, slice] : view.slices) {
    if (ToNumber(id) < progress.next_slice || slice.removed || id == context_.id) continue;
    progress.next_slice = ToNumber(id);
    return queries[id].push_back(tenant);
  }
  table_.addresses().MarkExclusive(tenant, log_);
  progress_.erase(tenant);
  context_.activity.Add(Activity::kTenantHomed);
}

void HomeGroup::SendQueries(const Queries& queries) {
  for (const auto& [slice, tenants] : queries) {
    proto::OverflowMessage message;
    for (size_t index = 0; index < tenants.size(); ++index) {
      proto::TenantList::Entry& entry = *message.mutable_tenants_to_check()->add_entries();
      entry.set_tenant(ToNumber(tenants[index]));
      entry.set_generation(progress_.at(tenants[index]).generation);
      if ((index + 1) % kMaxTenantsPerQuery != 0 && index + 1 < tenants.size()) continue;
      SendOverflowMessage(context_, slice, message);
      message.Clear();
    }
  }
}

void HomeGroup::ScanTenants() {
  const AddressTable& addresses = table_.addresses();
  const absl::btree_map<TenantId, Progress> old_progress = std::exchange(progress_, {});
  Queries queries;
  // AdvanceTenant() changes the set.
  for (const TenantId tenant : absl::btree_set<TenantId>(addresses.unsettled_tenants())) {
    const store::TenantAddresses& entry = addresses.GetTenant(tenant);
    if (entry.FindSoleGroup() == context_.id) {
      const auto old = old_progress.find(tenant);
      const bool is_current =
          old != old_progress.end() && old->second.generation == entry.generation;
      progress_[tenant] = is_current ? old->second : Progress{entry.generation};
      AdvanceTenant(tenant, queries);
      continue;
    }
    const store::TenantRecord* record = context_.address_records.tenants.Find(tenant);
    if (record != nullptr && record->addresses == entry &&
        table_.sessions().ports().GetTenantUsage(tenant).bound_count == 0 &&
        departed_tenants_.size() < kMaxDeparturesPerScan) {
      departed_tenants_.push_back(*record);
    }
  }
  SendQueries(queries);
  if (!departed_tenants_.empty()) departure_barrier_ = log_.AppendBarrier();
}

Time HomeGroup::Poll(Time now) {
  if (!departed_tenants_.empty()) {
    // The commit proves that no later owner has created a session, and keeps each from doing so.
    if (log_.GetCommitIndex() < departure_barrier_) return kNever;
    for (const store::TenantRecord& record : std::exchange(departed_tenants_, {})) {
      context_.output.ConfirmDepartedTenant(record);
    }
  }
  if (table_.addresses().unsettled_tenants().empty() || !address_policy_.IsRepeated()) {
    return kNever;
  }
  if (now < next_scan_time_) return next_scan_time_;
  ScanTenants();
  return next_scan_time_ = now + context_.settings.release_scan_interval;
}

}  // namespace shardnat::slice
