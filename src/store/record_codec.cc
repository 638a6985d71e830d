// The encoding of all records.

#include "base/status.h"
#include "placement/map_codec.h"
#include "store/access_records.h"
#include "store/address_actions.h"
#include "store/address_records.h"
#include "store/keys.h"
#include "store/policy_records.h"
#include "store/records.h"
#include "store/records.pb.h"
#include "store/slice_record.h"
#include "store/vm_records.h"

namespace shardnat::store {
namespace {

constexpr uint32_t kFormatVersion = 1;

Transaction::Write MakeWrite(std::string key, std::string body) {
  proto::Envelope envelope;
  envelope.set_format_version(kFormatVersion);
  envelope.set_body(std::move(body));
  return {std::move(key), envelope.SerializeAsString()};
}

absl::Status MakeMalformedError(const KeyValue& entry) {
  return MakeError(absl::StatusCode::kDataLoss, "etcd key {} has a malformed value", entry.key);
}

absl::StatusOr<std::string> DecodeBody(const KeyValue& entry) {
  proto::Envelope envelope;
  if (!envelope.ParseFromString(entry.value)) return MakeMalformedError(entry);
  if (envelope.format_version() != kFormatVersion) {
    return MakeFailedPrecondition(
        "etcd key {} has format version {}; this release reads version {}", entry.key,
        envelope.format_version(), kFormatVersion);
  }
  return std::move(*envelope.mutable_body());
}

template <typename Message>
absl::StatusOr<Message> DecodeMessage(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const std::string body, DecodeBody(entry));
  Message message;
  if (!message.ParseFromString(body)) return MakeMalformedError(entry);
  if constexpr (requires { message.prefix(); }) {
    if (message.prefix().length() > 32) return MakeMalformedError(entry);
  }
  if constexpr (requires { message.lost_slices(); }) {
    for (const auto& slice : message.lost_slices()) {
      if (slice.prefix().length() > 32) return MakeMalformedError(entry);
    }
  }
  return message;
}

void EncodePrefix(Ipv4Prefix prefix, proto::Prefix& message) {
  message.set_base(prefix.base.value);
  message.set_length(prefix.length);
}

Ipv4Prefix DecodePrefix(const proto::Prefix& message) {
  return {{message.base()}, static_cast<uint8_t>(message.length())};
}

PrefixEpochs DecodeLostSlices(const proto::Registration& message) {
  PrefixEpochs epochs;
  for (const proto::Registration::LostSlice& slice : message.lost_slices()) {
    epochs[DecodePrefix(slice.prefix())] = slice.initial_epoch();
  }
  return epochs;
}

void EncodeReplica(ReplicaId replica, proto::Replica& message) {
  message.set_shard(ToNumber(replica.shard));
  message.set_incarnation(replica.incarnation);
}

ReplicaId DecodeReplica(const proto::Replica& message) {
  return {static_cast<ShardId>(message.shard()), message.incarnation()};
}

void EncodeTenantAddresses(const TenantAddresses& addresses, proto::TenantAddresses& message) {
  message.set_generation(addresses.generation);
  message.set_map_version(addresses.map_version);
  if (addresses.home_group) message.set_home_group(ToNumber(*addresses.home_group));
  for (const auto& [address, group] : addresses.usable) {
    message.add_addresses(address.value);
    message.add_groups(ToNumber(group));
  }
}

TenantAddresses DecodeTenantAddresses(const proto::TenantAddresses& message) {
  TenantAddresses addresses{message.generation(), message.map_version()};
  if (message.has_home_group()) addresses.home_group = static_cast<SliceId>(message.home_group());
  for (int index = 0; index < message.addresses_size(); ++index) {
    addresses.usable.push_back(
        {{message.addresses(index)}, static_cast<SliceId>(message.groups(index))});
  }
  return addresses;
}

struct TimeoutField {
  std::optional<Duration> TenantSettings::*member;
  bool (proto::Tenant::*is_present)() const;
  int64_t (proto::Tenant::*get)() const;
  void (proto::Tenant::*set)(int64_t);
};

using proto::Tenant;
constexpr TimeoutField kTimeoutFields[] = {
    {&TenantSettings::tcp_established_timeout, &Tenant::has_tcp_established_timeout_ns,
     &Tenant::tcp_established_timeout_ns, &Tenant::set_tcp_established_timeout_ns},
    {&TenantSettings::tcp_opening_timeout, &Tenant::has_tcp_opening_timeout_ns,
     &Tenant::tcp_opening_timeout_ns, &Tenant::set_tcp_opening_timeout_ns},
    {&TenantSettings::tcp_closed_timeout, &Tenant::has_tcp_closed_timeout_ns,
     &Tenant::tcp_closed_timeout_ns, &Tenant::set_tcp_closed_timeout_ns},
    {&TenantSettings::udp_timeout, &Tenant::has_udp_timeout_ns, &Tenant::udp_timeout_ns,
     &Tenant::set_udp_timeout_ns},
    {&TenantSettings::icmp_timeout, &Tenant::has_icmp_timeout_ns, &Tenant::icmp_timeout_ns,
     &Tenant::set_icmp_timeout_ns},
    {&TenantSettings::tcp_half_closed_timeout, &Tenant::has_tcp_half_closed_timeout_ns,
     &Tenant::tcp_half_closed_timeout_ns, &Tenant::set_tcp_half_closed_timeout_ns},
};

}  // namespace

Transaction::Write EncodeRecord(const SliceRecord& record) {
  proto::Slice message;
  message.set_id(ToNumber(record.id));
  EncodePrefix(record.prefix, *message.mutable_prefix());
  message.set_native_shard(ToNumber(record.native_shard));
  message.set_generation(record.generation);
  message.set_epoch(record.epoch);
  EncodeReplica(record.owner, *message.mutable_owner());
  if (record.HasWholeBuddy()) EncodeReplica(*record.buddy, *message.mutable_buddy());
  if (record.outgoing_buddy)
    EncodeReplica(*record.outgoing_buddy, *message.mutable_outgoing_buddy());
  message.set_initial_epoch(record.initial_epoch);
  message.set_reset_count(record.reset_count);
  message.set_removed(record.removed);
  message.set_inherits_lost_flows(record.inherits_lost_flows);
  message.set_unused_addresses(record.has_unused_addresses);
  message.set_kind(static_cast<proto::Slice::Kind>(record.kind));
  message.set_lease_ms(record.lease / 1ms);
  const auto add_former_replica = [&](const FormerReplica& former) {
    proto::Slice::FormerReplica& entry = *message.add_former_replicas();
    entry.set_slice(ToNumber(former.slice));
    EncodeReplica(former.replica, *entry.mutable_replica());
    entry.set_generation(former.generation);
    entry.set_lease_ms(former.lease / 1ms);
  };
  for (const FormerReplica& former : record.former_replicas) add_former_replica(former);
  if (record.buddy && record.is_buddy_partial) {  // See records.proto.
    EncodeReplica(*record.buddy, *message.mutable_outgoing_buddy());
    add_former_replica({record.id, *record.buddy, record.generation, record.lease});
  }
  return MakeWrite(GetSliceKey(record.id), message.SerializeAsString());
}

absl::StatusOr<SliceRecord> DecodeSliceRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Slice>(entry));
  if (!proto::Slice::Kind_IsValid(message.kind()) ||
      std::cmp_greater(message.former_replicas_size(), kMaxFormerReplicaCount)) {
    return MakeMalformedError(entry);
  }
  SliceRecord record{.id = static_cast<SliceId>(message.id()),
                     .prefix = DecodePrefix(message.prefix()),
                     .native_shard = static_cast<ShardId>(message.native_shard()),
                     .generation = message.generation(),
                     .epoch = message.epoch(),
                     .owner = DecodeReplica(message.owner()),
                     .initial_epoch = message.initial_epoch(),
                     .reset_count = message.reset_count(),
                     .removed = message.removed(),
                     .inherits_lost_flows = message.inherits_lost_flows(),
                     .has_unused_addresses = message.unused_addresses(),
                     .kind = static_cast<SliceKind>(message.kind()),
                     .lease = message.lease_ms() * 1ms,
                     .revision = entry.revision};
  if (message.has_buddy()) record.buddy = DecodeReplica(message.buddy());
  if (message.has_outgoing_buddy()) record.outgoing_buddy = DecodeReplica(message.outgoing_buddy());
  for (const proto::Slice::FormerReplica& former : message.former_replicas()) {
    record.former_replicas.push_back({static_cast<SliceId>(former.slice()),
                                      DecodeReplica(former.replica()), former.generation(),
                                      former.lease_ms() * 1ms});
  }
  if (!record.buddy && !record.former_replicas.empty() &&
      record.former_replicas.back().replica == record.outgoing_buddy) {
    std::swap(record.buddy, record.outgoing_buddy);
    record.is_buddy_partial = true;
    record.former_replicas.pop_back();
  }
  return record;
}

Transaction::Write EncodeRecord(const ShardRegistration& record) {
  proto::Registration message;
  message.set_id(ToNumber(record.id));
  message.set_incarnation(record.incarnation);
  message.set_address(record.endpoint.address.value);
  message.set_port(record.endpoint.port);
  message.set_worker_count(record.worker_count);
  EncodePrefix(record.prefix, *message.mutable_prefix());
  message.set_failure_domain(record.failure_domain);
  message.set_admin_address(record.admin_address);
  message.set_process_id(record.process_id);
  message.set_max_packet_age_ns(record.timing.max_packet_age.count());
  message.set_port_quarantine_ns(record.timing.port_quarantine.count());
  message.set_lost_timeout_ns(record.lost_timeout.count());
  message.set_machine_id(record.machine_id);
  message.set_first_local_incarnation(record.first_local_incarnation);
  message.set_first_lost_local_incarnation(record.lost_local_incarnations.first);
  message.set_last_lost_local_incarnation(record.lost_local_incarnations.last);
  message.set_restart_count(record.restart_count);
  message.set_seed_incarnation(record.seed_incarnation);
  for (const auto& [prefix, epoch] : record.lost_slices) {
    proto::Registration::LostSlice& slice = *message.add_lost_slices();
    EncodePrefix(prefix, *slice.mutable_prefix());
    slice.set_initial_epoch(epoch);
  }
  return MakeWrite(GetRegistrationKey(record.id), message.SerializeAsString());
}

absl::StatusOr<ShardRegistration> DecodeShardRegistration(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Registration>(entry));
  if (message.worker_count() == 0) return MakeMalformedError(entry);
  return ShardRegistration{
      .id = static_cast<ShardId>(message.id()),
      .incarnation = message.incarnation(),
      .endpoint = {{message.address()}, static_cast<uint16_t>(message.port())},
      .worker_count = static_cast<int>(message.worker_count()),
      .prefix = DecodePrefix(message.prefix()),
      .failure_domain = message.failure_domain(),
      .admin_address = message.admin_address(),
      .process_id = message.process_id(),
      .timing = {Duration(message.max_packet_age_ns()), Duration(message.port_quarantine_ns())},
      .lost_slices = DecodeLostSlices(message),
      .lost_timeout = Duration(message.lost_timeout_ns()),
      .machine_id = message.machine_id(),
      .first_local_incarnation = message.first_local_incarnation(),
      .lost_local_incarnations = {message.first_lost_local_incarnation(),
                                  message.last_lost_local_incarnation()},
      .restart_count = message.restart_count(),
      .seed_incarnation = message.seed_incarnation(),
      .revision = entry.revision};
}

Transaction::Write EncodeRecord(const ShardIntent& record) {
  proto::Intent message;
  message.set_id(ToNumber(record.id));
  message.set_generation(record.generation);
  message.set_membership(static_cast<proto::Intent::Membership>(record.membership));
  message.set_evacuated_incarnation(record.evacuated_incarnation);
  for (const auto& [slice, initial_epoch] : record.reopened_epochs) {
    proto::Reopening& reopening = *message.add_reopenings();
    reopening.set_slice(ToNumber(slice));
    reopening.set_initial_epoch(initial_epoch);
  }
  return MakeWrite(GetIntentKey(record.id), message.SerializeAsString());
}

absl::StatusOr<ShardIntent> DecodeShardIntent(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Intent>(entry));
  if (!proto::Intent::Membership_IsValid(message.membership())) return MakeMalformedError(entry);
  ShardIntent intent{.id = static_cast<ShardId>(message.id()),
                     .generation = message.generation(),
                     .membership = static_cast<Membership>(message.membership()),
                     .evacuated_incarnation = message.evacuated_incarnation(),
                     .revision = entry.revision};
  for (const proto::Reopening& reopening : message.reopenings()) {
    intent.reopened_epochs[static_cast<SliceId>(reopening.slice())] = reopening.initial_epoch();
  }
  return intent;
}

Transaction::Write EncodeRecord(const TenantRecord& record) {
  const TenantSettings& settings = record.settings;
  Tenant message;
  message.set_id(ToNumber(record.id));
  message.set_generation(record.generation);
  if (settings.session_cap) message.set_session_cap(*settings.session_cap);
  if (settings.new_flow_rate) message.set_new_flow_rate(*settings.new_flow_rate);
  for (const TimeoutField& field : kTimeoutFields) {
    if (const auto& timeout = settings.*field.member) (message.*field.set)(timeout->count());
  }
  if (record.addresses.generation != 0) {
    EncodeTenantAddresses(record.addresses, *message.mutable_addresses());
  }
  return MakeWrite(GetTenantKey(record.id), message.SerializeAsString());
}

absl::StatusOr<TenantRecord> DecodeTenantRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<Tenant>(entry));
  TenantSettings settings;
  if (message.has_session_cap()) settings.session_cap = message.session_cap();
  if (message.has_new_flow_rate()) settings.new_flow_rate = message.new_flow_rate();
  for (const TimeoutField& field : kTimeoutFields) {
    if ((message.*field.is_present)()) settings.*field.member = Duration((message.*field.get)());
  }
  const int address_count = message.addresses().addresses_size();
  if (address_count != message.addresses().groups_size() ||
      std::cmp_greater(address_count, kMaxAddressesPerTenant)) {
    return MakeMalformedError(entry);
  }
  return TenantRecord{TenantId{message.id()}, message.generation(), settings, entry.revision,
                      DecodeTenantAddresses(message.addresses())};
}

Transaction::Write EncodeRecord(const ReleaseRecord& record) {
  proto::Release message;
  message.set_slice(ToNumber(record.id));
  message.set_map_version(record.map_version);
  message.mutable_buckets()->Add(record.buckets.begin(), record.buckets.end());
  return MakeWrite(GetReleaseKey(record.id), message.SerializeAsString());
}

absl::StatusOr<ReleaseRecord> DecodeReleaseRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Release>(entry));
  return ReleaseRecord{.id = static_cast<SliceId>(message.slice()),
                       .map_version = message.map_version(),
                       .buckets = {message.buckets().begin(), message.buckets().end()},
                       .revision = entry.revision};
}

std::string GetAddressPoolKey() { return MakeKey(kAddressPoolKeyPrefix, PoolId{}); }

Transaction::Write EncodeRecord(const AddressPool& record) {
  proto::AddressPool message;
  message.set_generation(record.generation);
  for (const auto& [prefix, group] : record.blocks) {
    proto::AddressPool::Block& block = *message.add_blocks();
    EncodePrefix(prefix, *block.mutable_prefix());
    block.set_group(ToNumber(group));
  }
  return MakeWrite(GetAddressPoolKey(), message.SerializeAsString());
}

absl::StatusOr<AddressPool> DecodeAddressPool(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::AddressPool>(entry));
  AddressPool pool{.generation = message.generation(), .revision = entry.revision};
  for (const proto::AddressPool::Block& block : message.blocks()) {
    if (block.prefix().length() > 32) return MakeMalformedError(entry);
    pool.blocks.push_back({DecodePrefix(block.prefix()), static_cast<SliceId>(block.group())});
  }
  return pool;
}

std::string GetAddressKey(Ipv4Address address) {
  return MakeKey(kAddressKeyPrefix, ToAddressId(address));
}

Transaction::Write EncodeRecord(const AddressRecord& record) {
  proto::Address message;
  message.set_address(ToNumber(record.id));
  message.set_generation(record.generation);
  message.set_drained(record.is_drained);
  message.set_emptying(record.is_emptying);
  message.set_tenant_generation(record.tenant_generation);
  for (const Allocation& allocation : record.allocations) {
    proto::Address::Allocation& encoded = *message.add_allocations();
    encoded.set_tenant(ToNumber(allocation.tenant));
    encoded.set_start_time_us(allocation.start_time_us);
    encoded.set_release_time_us(allocation.release_time_us);
  }
  return MakeWrite(GetAddressKey(ToAddress(record.id)), message.SerializeAsString());
}

absl::StatusOr<AddressRecord> DecodeAddressRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Address>(entry));
  AddressRecord record{.id = AddressId{message.address()},
                       .generation = message.generation(),
                       .is_drained = message.drained(),
                       .is_emptying = message.emptying(),
                       .tenant_generation = message.tenant_generation(),
                       .revision = entry.revision};
  for (const proto::Address::Allocation& allocation : message.allocations()) {
    record.allocations.push_back(
        {TenantId{allocation.tenant()}, allocation.start_time_us(), allocation.release_time_us()});
  }
  return record;
}

std::string GetTokenKey(TokenId id) { return MakeKey(kTokenKeyPrefix, id); }

Transaction::Write EncodeRecord(const TokenRecord& record) {
  proto::Token message;
  message.set_id(ToNumber(record.id));
  message.set_generation(record.generation);
  message.set_name(record.name);
  message.set_secret_hash(record.secret_hash);
  for (const std::string& scope : record.scopes) message.add_scopes(scope);
  if (record.tenant) message.set_tenant(ToNumber(*record.tenant));
  if (record.host) {
    message.mutable_host()->set_id(ToNumber(record.host->id));
    message.mutable_host()->set_tunnel_address(record.host->tunnel_address.value);
    message.mutable_host()->set_admin_address(record.host->admin_address.value);
  }
  message.set_revoked(record.is_revoked);
  return MakeWrite(GetTokenKey(record.id), message.SerializeAsString());
}

absl::StatusOr<TokenRecord> DecodeTokenRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Token>(entry));
  TokenRecord record{.id = TokenId{message.id()},
                     .generation = message.generation(),
                     .name = message.name(),
                     .secret_hash = message.secret_hash(),
                     .scopes = {message.scopes().begin(), message.scopes().end()},
                     .is_revoked = message.revoked(),
                     .revision = entry.revision};
  if (message.has_tenant()) record.tenant = TenantId{message.tenant()};
  if (const auto& host = message.host(); message.has_host()) {
    record.host = {HostId{host.id()}, {host.tunnel_address()}, {host.admin_address()}};
  }
  return record;
}

std::string GetRuleKey(RuleId id) { return MakeKey(kRuleKeyPrefix, id); }

Transaction::Write EncodeRecord(const RuleRecord& record) {
  proto::Rule message;
  message.set_id(ToNumber(record.id));
  message.set_generation(record.generation);
  if (record.match.tenant) message.set_tenant(ToNumber(*record.match.tenant));
  message.set_protocol(ToNumber(record.match.protocol));
  EncodePrefix(record.match.remote, *message.mutable_prefix());
  message.set_port(record.match.port);
  message.set_denied(record.is_denied);
  message.set_removed(record.is_removed);
  return MakeWrite(GetRuleKey(record.id), message.SerializeAsString());
}

absl::StatusOr<RuleRecord> DecodeRuleRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Rule>(entry));
  RuleRecord record{RuleId{message.id()},
                    message.generation(),
                    {std::nullopt, static_cast<packet::Protocol>(message.protocol()),
                     DecodePrefix(message.prefix()), static_cast<uint16_t>(message.port())},
                    message.denied(),
                    message.removed(),
                    entry.revision};
  if (message.has_tenant()) record.match.tenant = TenantId{message.tenant()};
  return record;
}

Transaction::Write EncodeRecord(const HostRecord& record) {
  proto::Host message;
  message.set_id(ToNumber(record.id));
  message.set_generation(record.generation);
  message.set_tunnel_address(record.tunnel_address.value);
  message.set_admin_address(record.admin_endpoint.address.value);
  message.set_admin_port(record.admin_endpoint.port);
  message.set_admin_token(record.admin_token);
  message.set_removed(record.is_removed);
  return MakeWrite(GetHostKey(record.id), message.SerializeAsString());
}

absl::StatusOr<HostRecord> DecodeHostRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::Host>(entry));
  return HostRecord{
      .id = HostId{message.id()},
      .generation = message.generation(),
      .tunnel_address = {message.tunnel_address()},
      .admin_endpoint = {{message.admin_address()}, static_cast<uint16_t>(message.admin_port())},
      .admin_token = message.admin_token(),
      .is_removed = message.removed(),
      .revision = entry.revision};
}

namespace {

Transaction::Write EncodePage(std::string key, const VmPage& page) {
  proto::VmPage message;
  message.set_id(ToNumber(page.id));
  message.set_forgotten_time_us(page.forgotten_time_us);
  for (const VmRecord& record : *page.records) {
    proto::Vm& vm = *message.add_vms();
    vm.set_id(ToNumber(record.id));
    vm.set_write_time_us(record.write_time_us);
    vm.set_detached(record.is_detached);
    vm.set_tenant(ToNumber(record.tenant));
    vm.set_inside_address(record.inside_address.value);
    vm.set_host(ToNumber(record.host));
    vm.set_host_address(record.host_endpoint.address.value);
    vm.set_host_port(record.host_endpoint.port);
    vm.set_move_counter(record.move_counter);
    vm.set_key_id(record.key_id);
    vm.set_retained(record.is_retained);
    vm.set_pending_host(ToNumber(record.pending_host));
    vm.set_pending_move_counter(record.pending_move_counter);
  }
  return MakeWrite(std::move(key), message.SerializeAsString());
}

absl::StatusOr<VmPage> DecodePage(const KeyValue& entry, std::string_view key_prefix,
                                  VmPageId (*get_page_id)(const VmRecord&)) {
  ASSIGN_OR_RETURN(const auto message, DecodeMessage<proto::VmPage>(entry));
  const VmPageId page_id{message.id()};
  if (entry.key != MakeKey(key_prefix, page_id)) return MakeMalformedError(entry);
  auto records = std::make_shared<VmPage::Records>();
  records->reserve(message.vms_size());
  for (const proto::Vm& vm : message.vms()) {
    const VmId id{vm.id()};
    if (!records->empty() && records->back().id >= id) return MakeMalformedError(entry);
    records->push_back(
        {.id = id,
         .write_time_us = vm.write_time_us(),
         .is_detached = vm.detached(),
         .tenant = TenantId{vm.tenant()},
         .inside_address = {vm.inside_address()},
         .host = HostId{vm.host()},
         .host_endpoint = {{vm.host_address()}, static_cast<uint16_t>(vm.host_port())},
         .move_counter = vm.move_counter(),
         .key_id = static_cast<uint16_t>(vm.key_id()),
         .is_retained = vm.retained(),
         .pending_host = HostId{vm.pending_host()},
         .pending_move_counter = vm.pending_move_counter()});
    if (get_page_id(records->back()) != page_id) return MakeMalformedError(entry);
  }
  return VmPage{page_id, message.forgotten_time_us(), std::move(records), entry.revision};
}

}  // namespace

Transaction::Write EncodeRecord(const VmPage& page) {
  return EncodePage(GetVmPageKey(page.id), page);
}

Transaction::Write EncodeRecord(const ReservationPage& page) {
  return EncodePage(GetReservationPageKey(page.id), page);
}

absl::StatusOr<VmPage> DecodeVmPage(const KeyValue& entry) {
  return DecodePage(entry, kVmPageKeyPrefix,
                    [](const VmRecord& record) { return GetVmPageId(record.id); });
}

absl::StatusOr<ReservationPage> DecodeReservationPage(const KeyValue& entry) {
  ASSIGN_OR_RETURN(VmPage page, DecodePage(entry, kReservationKeyPrefix, GetReservationPageId));
  return ReservationPage{std::move(page)};
}

Transaction::Write EncodeRecord(const placement::PlacementMap& map) {
  return MakeWrite(std::string(kMapKey), placement::EncodeMap(map));
}

absl::StatusOr<placement::MapPointer> DecodeMapRecord(const KeyValue& entry) {
  ASSIGN_OR_RETURN(const std::string body, DecodeBody(entry));
  return placement::DecodeMap(body);
}

}  // namespace shardnat::store
