#include "slice/address_table.h"

#include <algorithm>

#include "slice/address_table.pb.h"
#include "slice/log_records.h"
#include "slice/ordered_scan.h"
#include "store/address_actions.h"

namespace shardnat::slice {
namespace {

// Both bound the encoded size of an entry.
constexpr size_t kMaxFixedEntrySize = 48;
constexpr size_t kMaxSizePerAddress = 7;
constexpr size_t kMaxEntrySize =
    kMaxFixedEntrySize + kMaxSizePerAddress * store::kMaxAddressesPerTenant;
static_assert(2 * kMaxEntrySize < replication::kMaxRecordSize);

void AppendPrefix(Ipv4Prefix prefix, proto::AddressRecord& record) {
  proto::AddressRecord::Prefix& message = *record.add_prefixes();
  message.set_base(prefix.base.value);
  message.set_length(prefix.length);
}

void AppendDrain(Ipv4Address address, AddressTable::Drain drain, proto::AddressRecord& record) {
  proto::AddressRecord::Drain& message = *record.add_drains();
  message.set_address(address.value);
  message.set_generation(drain.generation);
  message.set_is_drained(drain.is_drained);
}

}  // namespace

void EncodeTenantAddresses(TenantId tenant, const store::TenantAddresses& addresses,
                           proto::TenantAddresses& message) {
  message.set_tenant(ToNumber(tenant));
  message.set_generation(addresses.generation);
  message.set_map_version(addresses.map_version);
  if (addresses.home_group) message.set_home_group(ToNumber(*addresses.home_group));
  for (const auto& [address, group] : addresses.usable) {
    message.add_addresses(address.value);
    message.add_groups(ToNumber(group));
  }
}

absl::StatusOr<store::TenantAddresses> DecodeTenantAddresses(
    const proto::TenantAddresses& message) {
  const int count = message.addresses_size();
  if (count != message.groups_size() || std::cmp_greater(count, store::kMaxAddressesPerTenant)) {
    return MakeInvalidArgument("tenant {} has {} addresses with {} groups", message.tenant(), count,
                               message.groups_size());
  }
  store::TenantAddresses addresses{message.generation(), message.map_version()};
  if (message.has_home_group()) addresses.home_group = static_cast<SliceId>(message.home_group());
  for (int index = 0; index < count; ++index) {
    addresses.usable.push_back(
        {{message.addresses(index)}, static_cast<SliceId>(message.groups(index))});
  }
  return addresses;
}

class AddressTable::Reader : public replication::SnapshotReader {
 public:
  explicit Reader(const AddressTable& table) : table_(table), is_finished_(table.IsEmpty()) {}

  bool IsFinished() const override { return is_finished_; }

  size_t ReadChunk(Time /*now*/, MutableBytes chunk) override {
    proto::AddressRecord record;
    for (size_t size = 1; !is_finished_ && size + kMaxEntrySize <= chunk.size();) {
      size += AppendNextEntry(record);
    }
    return WriteRecord(kAddressRecordType, record, chunk);
  }

 private:
  // Returns a bound on the entry's size.
  size_t AppendNextEntry(proto::AddressRecord& record) {
    size_t size = kMaxFixedEntrySize;
    if (prefix_count_ < table_.added_prefixes_.size()) {
      AppendPrefix(table_.added_prefixes_[prefix_count_++], record);
    } else if (!has_read_drains_) {
      has_read_drains_ =
          ScanMap(table_.drains_, drain_cursor_, 1,
                  [&](Ipv4Address address, Drain drain) { AppendDrain(address, drain, record); });
    } else {
      is_finished_ = ScanMap(table_.tenants_, tenant_cursor_, 1,
                             [&](TenantId tenant, const store::TenantAddresses& addresses) {
                               table_.AppendTenant(tenant, record);
                               size += kMaxSizePerAddress * addresses.usable.size();
                             });
    }
    return size;
  }

  const AddressTable& table_;
  size_t prefix_count_ = 0;
  std::optional<Ipv4Address> drain_cursor_;
  bool has_read_drains_ = false;
  std::optional<TenantId> tenant_cursor_;
  bool is_finished_;
};

AddressTable::Drain AddressTable::GetDrain(Ipv4Address address) const {
  const auto found = drains_.find(address);
  return found == drains_.end() ? Drain() : found->second;
}

const store::TenantAddresses& AddressTable::GetTenant(TenantId tenant) const {
  static const store::TenantAddresses kNone;
  const auto found = tenants_.find(tenant);
  return found == tenants_.end() ? kNone : found->second;
}

absl::StatusOr<bool> AddressTable::MergePrefix(Ipv4Prefix prefix) {
  if (std::ranges::find(added_prefixes_, prefix) != added_prefixes_.end()) return false;
  RETURN_IF_ERROR(sessions_.AddPrefix(prefix));
  added_prefixes_.push_back(prefix);
  return true;
}

bool AddressTable::MergeDrain(Ipv4Address address, Drain drain) {
  if (drain.generation <= GetDrain(address).generation) return false;
  drains_[address] = drain;
  return true;
}

bool AddressTable::MergeTenant(TenantId tenant, const store::TenantAddresses& addresses) {
  if (addresses.generation <= GetTenant(tenant).generation) return false;
  store::TenantAddresses& entry = tenants_[tenant];
  if (entry.home_group) --home_group_count_;
  entry = addresses;
  if (entry.home_group) ++home_group_count_;
  exclusive_tenants_.erase(tenant);
  unsettled_tenants_.erase(tenant);
  if (entry.home_group == slice_) unsettled_tenants_.insert(tenant);
  return true;
}

void AddressTable::MergeExclusive(TenantId tenant) {
  if (unsettled_tenants_.erase(tenant) > 0) exclusive_tenants_.insert(tenant);
}

void AddressTable::AppendTenant(TenantId tenant, proto::AddressRecord& record) const {
  proto::TenantAddresses& message = *record.add_tenants();
  EncodeTenantAddresses(tenant, GetTenant(tenant), message);
  message.set_is_exclusive(IsExclusive(tenant));
}

void AddressTable::LogTenant(TenantId tenant, replication::Log& log) const {
  proto::AddressRecord record;
  AppendTenant(tenant, record);
  LogRecord(kAddressRecordType, record, log);
}

bool AddressTable::AddPrefix(Ipv4Prefix prefix, replication::Log& log) {
  if (!MergePrefix(prefix).value_or(false)) return false;
  proto::AddressRecord record;
  AppendPrefix(prefix, record);
  LogRecord(kAddressRecordType, record, log);
  return true;
}

bool AddressTable::SetDrain(Ipv4Address address, Drain drain, replication::Log& log) {
  if (!MergeDrain(address, drain)) return false;
  proto::AddressRecord record;
  AppendDrain(address, drain, record);
  LogRecord(kAddressRecordType, record, log);
  return true;
}

bool AddressTable::SetTenant(TenantId tenant, const store::TenantAddresses& addresses,
                             replication::Log& log) {
  if (!MergeTenant(tenant, addresses)) return false;
  LogTenant(tenant, log);
  return true;
}

void AddressTable::MarkExclusive(TenantId tenant, replication::Log& log) {
  SHARDNAT_CHECK(unsettled_tenants_.contains(tenant));
  MergeExclusive(tenant);
  LogTenant(tenant, log);
}

absl::Status AddressTable::ApplyRecord(Bytes bytes) {
  proto::AddressRecord record;
  RETURN_IF_ERROR(ParseRecord(bytes, record));
  for (const proto::AddressRecord::Prefix& prefix : record.prefixes()) {
    if (prefix.length() > 32) return MakeInvalidArgument("prefix has length {}", prefix.length());
    RETURN_IF_ERROR(MergePrefix({{prefix.base()}, static_cast<uint8_t>(prefix.length())}).status());
  }
  for (const proto::AddressRecord::Drain& drain : record.drains()) {
    MergeDrain({drain.address()}, {drain.generation(), drain.is_drained()});
  }
  for (const proto::TenantAddresses& tenant : record.tenants()) {
    ASSIGN_OR_RETURN(const store::TenantAddresses addresses, DecodeTenantAddresses(tenant));
    const TenantId id{tenant.tenant()};
    MergeTenant(id, addresses);
    if (tenant.is_exclusive() && GetTenant(id) == addresses) MergeExclusive(id);
  }
  return absl::OkStatus();
}

std::unique_ptr<replication::SnapshotReader> AddressTable::StartSnapshot() const {
  return std::make_unique<Reader>(*this);
}

}  // namespace shardnat::slice
