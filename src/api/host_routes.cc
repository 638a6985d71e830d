// /v1/hosts: the hosts to which VMs can be attached.

#include <algorithm>

#include "absl/strings/ascii.h"
#include "api/backend.h"
#include "api/paging.h"
#include "etcd/key_transaction.h"
#include "operations/generation.h"
#include "store/keys.h"

namespace shardnat::api {
namespace {

using store::HostRecord;

const HostRecord* FindRegisteredHost(const store::ClusterState& state, HostId id) {
  const HostRecord* record = state.hosts.Find(id);
  return record == nullptr || record->is_removed ? nullptr : record;
}

nlohmann::json DescribeHost(HostId id, const HostRecord* record) {
  nlohmann::json host = {{"id", ToString(id)}, {"registered", record != nullptr}};
  if (record != nullptr) {
    host["tunnel_address"] = ToString(record->tunnel_address);
    host["admin"] = ToString(record->admin_endpoint);
  }
  return host;
}

// Stores `record` unless only its generation would change.
absl::Status StoreHost(const Call& call, HostRecord record) {
  const auto is_stored = [&](const store::ClusterState& state) {
    const HostRecord* current = state.hosts.Find(record.id);
    if (current == nullptr) return false;
    HostRecord repetition = record;
    repetition.generation = current->generation;
    repetition.revision = current->revision;
    return repetition == *current;
  };
  // Hosts are not trusted, so a repetition costs etcd nothing, and changes are spaced.
  if (const HostRecord* current = FindRegisteredHost(call.state, record.id)) {
    if (is_stored(call.state)) return absl::OkStatus();
    const absl::Time change_time = absl::FromUnixMicros(static_cast<int64_t>(current->generation));
    if (absl::AbsDuration(absl::Now() - change_time) < absl::Seconds(1)) {
      return absl::ResourceExhaustedError("a registration can change only once a second");
    }
  }
  const auto plan = [&](etcd::KeyReader& reader) {
    const store::ClusterState& state = reader.Read(store::GetHostKey(record.id));
    if (is_stored(state)) return store::Transaction();
    record.generation = operations::GetNextGeneration(state.hosts.Find(record.id));
    return store::Transaction{.writes = {EncodeRecord(record)}};
  };
  RETURN_IF_ERROR(ApplyKeyChange(call.backend.GetClient().GetStore(), plan).status());
  return absl::OkStatus();
}

absl::StatusOr<Reply> HandleListHosts(const Call& call) {
  std::vector<HostId> ids;
  for (const std::string& name : call.backend.GetClient().ListKnownNodes("host-")) {
    if (const absl::StatusOr<HostId> id = ParseHostId(name); id.ok()) ids.push_back(*id);
  }
  return MakePage(call, "hosts", std::move(ids),
                  [&](HostId id) { return DescribeHost(id, FindRegisteredHost(call.state, id)); });
}

absl::Status AuthorizeHost(const Call& call) {
  const store::HostIdentity& identity = *call.token.host;
  if (call.arguments.at("id") == ToString(identity.id) &&
      call.arguments.at("tunnel_address") == ToString(identity.tunnel_address)) {
    return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kPermissionDenied,
                   "the token {} permits only {} with the tunnel address {}", call.token.name,
                   ToString(identity.id), ToString(identity.tunnel_address));
}

absl::StatusOr<Reply> HandlePutHost(const Call& call) {
  const store::HostIdentity& identity = *call.token.host;
  const HostRecord record{
      .id = identity.id,
      .tunnel_address = identity.tunnel_address,
      .admin_endpoint = {identity.admin_address, call.arguments.at("admin_port")},
      .admin_token = call.arguments.at("admin_token")};
  // It becomes part of a header.
  if (record.admin_token.empty() || !std::ranges::all_of(record.admin_token, absl::ascii_isgraph)) {
    return absl::InvalidArgumentError("admin_token must consist of printable characters");
  }
  RETURN_IF_ERROR(StoreHost(call, record));
  return Reply{DescribeHost(record.id, &record)};
}

size_t CountVms(const store::ClusterState& state, HostId host) {
  size_t vm_count = 0;
  VisitAttachedVms(state, [&](const store::VmRecord& vm) { vm_count += vm.host == host; });
  return vm_count;
}

// The record keeps its other fields, so that a deletion can be undone. Those of 0.7.0 have none.
absl::Status SetHostRemoved(const Call& call, HostId id, bool is_removed) {
  const auto plan = [&](etcd::KeyReader& reader) {
    const HostRecord* current = reader.Read(store::GetHostKey(id)).hosts.Find(id);
    if (current == nullptr || current->is_removed == is_removed || current->admin_token.empty()) {
      return store::Transaction();
    }
    HostRecord record = *current;
    record.generation = operations::GetNextGeneration(current);
    record.is_removed = is_removed;
    return store::Transaction{.writes = {EncodeRecord(record)}};
  };
  return ApplyKeyChange(call.backend.GetClient().GetStore(), plan).status();
}

absl::StatusOr<Reply> HandleDeleteHost(const Call& call) {
  HostId id{};
  RETURN_IF_ERROR(call.Parse("id", ParseHostId, id));
  size_t vm_count = CountVms(call.state, id);
  // See operations::ReadDeletedHost().
  if (vm_count == 0) {
    RETURN_IF_ERROR(SetHostRemoved(call, id, true));
    ASSIGN_OR_RETURN(const store::ClusterStatePointer state, call.backend.WaitForOwnWrites());
    vm_count = CountVms(*state, id);
  }
  if (vm_count == 0) return Reply{};
  RETURN_IF_ERROR(SetHostRemoved(call, id, false));
  return MakeFailedPrecondition("{} has {}; move or detach them", ToString(id),
                                operations::FormatCount(vm_count, "VM"));
}

}  // namespace

std::vector<Route> ListHostRoutes() {
  const Field id = {"id", Type::kString, "Such as host-0."};
  static const Schema kHost = {
      "Host",
      {id,
       {"registered", Type::kBoolean, "False if only operator.toml lists it."},
       {"tunnel_address", Type::kString, "As registered.", Presence::kOptional},
       {"admin", Type::kString, "The ADDRESS:PORT of its admin API, as registered.",
        Presence::kOptional}}};
  static const Schema kPage = MakePageSchema("hosts", kHost);
  static const Schema kRegistration = {
      "Registration",
      {{"tunnel_address", Type::kString, "The address of the agent's listen."},
       {"admin_port", Type::kInteger, "The port of its admin.listen.", Presence::kRequired, 1,
        UINT16_MAX},
       {.name = "admin_token", .description = "The token of its admin API.", .is_secret = true}}};
  return {
      {.method = "GET",
       .path = "/v1/hosts",
       .name = "listHosts",
       .summary = "List the hosts",
       .scope = "hosts:read",
       .parameters = AddPagingParameters({}),
       .response = &kPage,
       .handle = HandleListHosts},
      {.method = "PUT",
       .path = "/v1/hosts/{id}",
       .name = "putHost",
       .summary = "Register the calling host agent",
       .scope = std::string(kRegistrationScope),
       .parameters = {id},
       .body = &kRegistration,
       .response = &kHost,
       .authorize = AuthorizeHost,
       .handle = HandlePutHost},
      {.method = "DELETE",
       .path = "/v1/hosts/{id}",
       .name = "deleteHost",
       .summary = "Remove the registration of a host that has no VMs",
       .scope = "hosts:write",
       .parameters = {id},
       .handle = HandleDeleteHost},
  };
}

}  // namespace shardnat::api
