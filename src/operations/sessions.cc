#include "operations/sessions.h"

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

json ToJson(const slice::SessionFilter& filter) {
  json body = json::object();
  if (filter.tenant) body["tenant"] = *filter.tenant;
  if (filter.inside_address) body["vm"] = ToString(*filter.inside_address);
  if (filter.remote_address) body["remote"] = ToString(*filter.remote_address);
  if (filter.public_endpoint) body["public"] = ToString(*filter.public_endpoint);
  return body;
}

absl::Status ListSliceSessions(OperatorClient& client, const SliceStatus& slice,
                               const slice::SessionFilter& filter,
                               const std::function<void(const json&)>& visit) {
  if (slice.report.is_null()) return absl::UnavailableError("the owner did not answer");
  const std::string owner = ToString(slice.owner);
  admin::Request request{"/v1/sessions", ToJson(filter)};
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

}  // namespace

std::vector<std::string> ListSessions(OperatorClient& client, const slice::SessionFilter& filter,
                                      const std::function<void(const json&)>& visit) {
  const ClusterStatus cluster = client.GetStatus();
  if (cluster.slices.empty() && !cluster.store_error.empty()) return {cluster.store_error};
  std::vector<std::string> errors;
  for (const SliceStatus& slice : cluster.slices) {
    if (filter.public_endpoint && !slice.prefix.Contains(filter.public_endpoint->address)) continue;
    const absl::Status status = ListSliceSessions(client, slice, filter, visit);
    if (!status.ok())
      errors.push_back(absl::StrCat(ToString(slice.prefix), ": ", status.message()));
  }
  return errors;
}

}  // namespace shardnat::operations
