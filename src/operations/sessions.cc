#include "operations/sessions.h"

#include <map>
#include <set>
#include <thread>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

// A slice has no owner for some milliseconds of a handoff.
constexpr int kMaxAttemptCount = 2;
constexpr Duration kRetryDelay = 100ms;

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
  std::set<SliceId> started_slices;  // Listing one again would repeat its sessions.
  std::map<SliceId, std::string> errors;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(kRetryDelay);
    const ClusterStatus cluster = client.GetStatus();
    if (attempt == 0 && cluster.slices.empty() && !cluster.store_error.empty()) {
      return {cluster.store_error};
    }
    for (const SliceStatus& slice : cluster.slices) {
      if (started_slices.contains(slice.id) ||
          (filter.public_endpoint && !slice.prefix.Contains(filter.public_endpoint->address))) {
        continue;
      }
      const absl::Status status =
          slice.report.is_null() ? absl::UnavailableError("the owner did not answer")
                                 : ListSliceSessions(client, slice, filter, [&](const json& row) {
                                     started_slices.insert(slice.id);
                                     visit(row);
                                   });
      if (status.ok()) {
        started_slices.insert(slice.id);
        errors.erase(slice.id);
      } else {
        errors[slice.id] = absl::StrCat(ToString(slice.prefix), ": ", status.message());
      }
    }
    if (errors.empty()) break;
  }
  std::vector<std::string> messages;
  messages.reserve(errors.size());
  for (auto& [id, message] : errors) messages.push_back(std::move(message));
  return messages;
}

}  // namespace shardnat::operations
