#include "operations/sessions.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

absl::Status ListSliceSessions(OperatorClient& client, const SliceStatus& slice,
                               const slice::SessionFilter& filter,
                               const std::function<void(const json&)>& visit) {
  if (slice.report.is_null()) return absl::UnavailableError("the owner did not answer");
  const std::string owner = ToString(slice.owner);
  admin::Request request{"/v1/sessions", MakeSessionQuery(filter)};
  request.body.update({{"slice", slice.id}, {"cursor", 0}});
  while (!request.body["cursor"].is_null()) {
    ASSIGN_OR_RETURN(json page, client.CallNode(owner, request));
    for (json& session : page.at("sessions")) {
      session["owner"] = owner;
      visit(session);
    }
    request.body["cursor"] = page.at("next_cursor");
  }
  return absl::OkStatus();
}

// Without etcd, `cluster` has only the slices of the shards that have answered.
bool HasAllSlices(const ClusterStatus& cluster) {
  if (cluster.store_error.empty()) return !cluster.IsStoreBehind();
  size_t slice_count = 0;
  for (const ShardStatus& shard : cluster.shards)
    slice_count = std::max(slice_count, shard.node.GetField<size_t>("cluster_slice_count"));
  return slice_count > 0 && cluster.slices.size() >= slice_count;
}

}  // namespace

json MakeSessionQuery(const slice::SessionFilter& filter) {
  json body = json::object();
  if (filter.tenant) body["tenant"] = *filter.tenant;
  if (filter.inside_address) body["vm"] = ToString(*filter.inside_address);
  if (filter.remote_address) body["remote"] = ToString(*filter.remote_address);
  if (filter.remote_port) body["port"] = *filter.remote_port;
  if (filter.public_endpoint) body["public"] = ToString(*filter.public_endpoint);
  if (filter.includes_ended) body["includes_ended"] = true;
  return body;
}

std::vector<std::string> ListSessions(OperatorClient& client, const slice::SessionFilter& filter,
                                      const std::function<void(const json&)>& visit) {
  const ClusterStatus cluster = client.GetStatus();
  std::vector<std::string> errors;
  bool has_required_slices = HasAllSlices(cluster);
  for (const SliceStatus& slice : cluster.slices) {
    if (filter.public_endpoint && !slice.Contains(filter.public_endpoint->address)) continue;
    has_required_slices |= filter.public_endpoint.has_value();
    if (slice.IsUnstartedGroup()) continue;
    absl::Status status = ListSliceSessions(client, slice, filter, visit);
    if (!cluster.store_error.empty() && !slice.is_protected)
      status.Update(absl::UnavailableError("neither etcd nor the buddy confirms the owner"));
    if (!status.ok())
      errors.push_back(absl::StrCat(ToString(slice.prefix), ": ", status.message()));
  }
  if (!has_required_slices) {
    errors.push_back("there may be slices that no reachable shard holds: " +
                     (cluster.store_error.empty() ? "etcd has lost data" : cluster.store_error));
  }
  return errors;
}

}  // namespace shardnat::operations
