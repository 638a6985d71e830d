// /v1/prefixes and /v1/addresses, and a tenant's dedicated addresses.

#include <algorithm>
#include <mutex>

#include "api/backend.h"
#include "api/paging.h"
#include "operations/address_actions.h"
#include "operations/address_list.h"
#include "store/address_actions.h"
#include "store/address_queries.h"

namespace shardnat::api {
namespace {

using nlohmann::json;
using operations::AddressChange;

absl::StatusOr<Ipv4Address> ParseAddressArgument(const Call& call) {
  Ipv4Address address;
  RETURN_IF_ERROR(call.Parse("address", ParseIpv4Address, address));
  return address;
}

absl::StatusOr<Reply> HandlePutPrefix(const Call& call) {
  const std::string text = fmt::format("{}/{}", call.arguments.at("address").get<std::string>(),
                                       call.arguments.at("length").get<int>());
  ASSIGN_OR_RETURN(const Ipv4Prefix prefix, ParseIpv4Prefix(text));
  const auto kind = call.arguments.at("kind").get<std::string>();
  if (kind != "dedicated" && kind != "shared") {
    return MakeInvalidArgument("kind: expected dedicated or shared, but got '{:.64}'", kind);
  }
  using enum store::SliceKind;
  RETURN_IF_ERROR(AddAddresses(call.backend.GetClient(), prefix,
                               kind == "dedicated" ? kDedicatedGroup : kSharedGroup));
  return Reply{{{"prefix", ToString(prefix)}, {"kind", kind}}};
}

absl::StatusOr<Reply> HandleListAddresses(const Call& call) {
  std::vector<store::AddressId> ids;
  for (const Ipv4Address address :
       operations::ListAddresses(call.state, call.Find<TenantId>("tenant"))) {
    ids.push_back(store::ToAddressId(address));
  }
  return MakePage(call, "addresses", std::move(ids), [&](store::AddressId id) {
    return operations::DescribeAddress(call.state, ToAddress(id));
  });
}

absl::StatusOr<Reply> HandleGetAddress(const Call& call) {
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseAddressArgument(call));
  const auto tenant = call.Find<TenantId>("tenant");
  if (tenant && GetAddressRecord(call.state, address).GetTenant() != tenant) {
    return MakeError(absl::StatusCode::kNotFound, "{} is not an address of tenant {}",
                     ToString(address), ToNumber(*tenant));
  }
  RETURN_IF_ERROR(FindAddress(call.state, address).status());
  return Reply{operations::DescribeAddress(call.state, address)};
}

// Returns the change's addresses as they are after it, and the slices that may not apply it yet.
absl::StatusOr<Reply> MakeAddressChange(
    const Call& call, const std::function<absl::StatusOr<AddressChange>()>& make_change) {
  // Concurrent allocations would choose the same address, and all but one would start again.
  static std::mutex mutex;
  std::unique_lock lock(mutex);
  ASSIGN_OR_RETURN(const AddressChange change, make_change());
  lock.unlock();
  const std::vector<std::string> pending_slices =
      WaitForCommits(call.backend.GetClient(), change, operations::kAddressCommitTimeout);
  json addresses = json::array();
  for (const Ipv4Address address : change.addresses) {
    addresses.push_back(operations::DescribeAddress(*change.state, address));
  }
  return Reply{{{"addresses", std::move(addresses)}, {"pending_slices", pending_slices}}};
}

absl::StatusOr<Reply> HandlePutTenantAddresses(const Call& call) {
  return MakeAddressChange(call, [&] {
    return EnsureAddressCount(call.backend.GetClient(), call.arguments.at("tenant"),
                              call.arguments.at("count"));
  });
}

absl::StatusOr<Reply> HandlePutTenantAddress(const Call& call) {
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseAddressArgument(call));
  return MakeAddressChange(call, [&] {
    return AssignAddress(call.backend.GetClient(), call.arguments.at("tenant"), address);
  });
}

absl::StatusOr<Reply> HandleDeleteTenantAddress(const Call& call) {
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseAddressArgument(call));
  return MakeAddressChange(call, [&] {
    return ReleaseAddress(call.backend.GetClient(), address, call.Find<TenantId>("tenant"));
  });
}

absl::StatusOr<Reply> HandlePutAddress(const Call& call) {
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseAddressArgument(call));
  return MakeAddressChange(call, [&] {
    return DrainAddress(call.backend.GetClient(), address, call.arguments.at("drained"));
  });
}

Schema MakeAddressSchema(const Field& address, const Field& kind) {
  constexpr Presence kOptional = Presence::kOptional;
  return {"Address",
          {address,
           kind,
           MakeTenantField("tenant", "The tenant that has or is releasing it.", kOptional),
           {"state", Type::kString, "adding, free, active, draining, drained or releasing."},
           {"slice", Type::kString, "The first prefix of its slice."},
           {"owner", Type::kString, "The shard that translates it."},
           {"buddy", Type::kString, "The shard that would take over.", kOptional}}};
}

}  // namespace

std::vector<Route> ListAddressRoutes() {
  const Field address = {"address", Type::kString, "A public IPv4 address."};
  const Field tenant = MakeTenantField("tenant", "The tenant's number.");
  const Field kind = {"kind", Type::kString, "dedicated or shared."};
  static const Schema kAddress = MakeAddressSchema(address, kind);
  static const Schema kPage = MakePageSchema("addresses", kAddress);
  static const Schema kChange = {
      "AddressChange",
      {{.name = "addresses",
        .type = Type::kObjects,
        .description = "As they are after the change.",
        .items = &kAddress},
       {"pending_slices", Type::kStrings,
        "The slices that may not apply it to new flows yet. Repeat the request until none is."}}};
  static const Schema kPrefixKind = {"PrefixKind", {kind}};
  static const Schema kPrefix = {"Prefix", {{"prefix", Type::kString, "ADDRESS/LENGTH."}, kind}};
  static const Schema kCount = {
      "AddressCount",
      {{"count", Type::kInteger, "The least number of addresses that the tenant is to have.",
        Presence::kRequired, 1, store::kMaxAddressesPerTenant}}};
  static const Schema kDrain = {"AddressDrain",
                                {{"drained", Type::kBoolean, "Whether it takes no new flow."}}};
  return {
      {.method = "PUT",
       .path = "/v1/prefixes/{address}/{length}",
       .name = "putPrefix",
       .summary = "Add public addresses",
       .scope = "addresses:write",
       .parameters = {address,
                      {"length", Type::kInteger, "The prefix's length.", Presence::kRequired,
                       store::kMinAddedPrefixLength, 32}},
       .body = &kPrefixKind,
       .response = &kPrefix,
       .handle = HandlePutPrefix},
      {.method = "GET",
       .path = "/v1/addresses",
       .name = "listAddresses",
       .summary = "List the public addresses",
       .scope = "addresses:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters({MakeTenantFilter()}),
       .response = &kPage,
       .handle = HandleListAddresses},
      {.method = "GET",
       .path = "/v1/addresses/{address}",
       .name = "getAddress",
       .summary = "Show a public address",
       .scope = "addresses:read",
       .allows_tenants = true,
       .parameters = {address, MakeTenantFilter()},
       .response = &kAddress,
       .handle = HandleGetAddress},
      {.method = "PUT",
       .path = "/v1/addresses/{address}",
       .name = "putAddress",
       .summary = "Drain or undrain an address; its sessions continue",
       .scope = "addresses:write",
       .parameters = {address},
       .body = &kDrain,
       .response = &kChange,
       .handle = HandlePutAddress},
      {.method = "PUT",
       .path = "/v1/tenants/{tenant}/addresses",
       .name = "putTenantAddresses",
       .summary = "Allocate dedicated addresses until the tenant has enough",
       .scope = "addresses:write",
       .parameters = {tenant},
       .body = &kCount,
       .response = &kChange,
       .handle = HandlePutTenantAddresses},
      {.method = "PUT",
       .path = "/v1/tenants/{tenant}/addresses/{address}",
       .name = "putTenantAddress",
       .summary = "Allocate a certain free address, or cancel its release",
       .scope = "addresses:write",
       .parameters = {tenant, address},
       .response = &kChange,
       .handle = HandlePutTenantAddress},
      {.method = "DELETE",
       .path = "/v1/tenants/{tenant}/addresses/{address}",
       .name = "deleteTenantAddress",
       .summary = "Release a dedicated address if it is the tenant's; its sessions continue",
       .scope = "addresses:write",
       .parameters = {tenant, address},
       .response = &kChange,
       .handle = HandleDeleteTenantAddress},
  };
}

}  // namespace shardnat::api
