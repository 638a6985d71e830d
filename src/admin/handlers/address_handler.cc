// What the owners of slices know about addresses.

#include "admin/handlers/handlers.h"
#include "admin/handlers/slice_reader.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

absl::StatusOr<json> DescribeAddresses(server::ShardServer& node, const json& body) {
  const auto tenant = body.value("tenant", TenantId{});
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseIpv4Address(body.value("address", "0.0.0.0")));
  ASSIGN_OR_RETURN(const std::vector<SliceId> ids, ListOwnedSlices(node));
  json slices = json::array();
  for (const SliceId id : ids) {
    slice::AddressStatus status;
    const auto read = [&](const slice::Slice& slice, Time) {
      status = slice.GetAddressStatus(tenant, address);
    };
    if (!ReadOwnedSlice(node, id, read).ok()) continue;
    json session_counts = json::object();
    if (body.contains("tenant")) status.session_counts.clear();
    for (const auto& [used_address, count] : status.session_counts) {
      session_counts[ToString(used_address)] = count;
    }
    slices.push_back({{"id", id},
                      {"committed", status.is_committed},
                      {"tenant_generation", status.tenant_generation},
                      {"drain_generation", status.drain_generation},
                      {"session_counts", std::move(session_counts)}});
  }
  return json{{"slices", std::move(slices)}};
}

}  // namespace

void AddAddressHandler(Server& server, server::ShardServer& node) {
  server.AddCallHandler("/v1/addresses",
                        [&node](const json& body) { return DescribeAddresses(node, body); });
}

}  // namespace shardnat::admin
