#include "operations/flow_transfer.h"

#include "base/status.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

constexpr size_t kMaxFlowsPerRequest = 4096;  // Within admin::HttpLimits::body_bytes.

absl::StatusOr<json> CallHost(OperatorClient& client, const wire::Attachment& attachment,
                              const std::string& action, json body = {}) {
  body["vm"] = attachment.vm;
  body["move_counter"] = attachment.move_counter;
  return client.CallNode(ToString(attachment.host), {"/v1/vms/flows/" + action, body});
}

// Sends the array `name` of `flows`.
absl::Status ImportFlows(OperatorClient& client, const wire::Attachment& destination,
                         const json& flows, const std::string& name) {
  if (!flows.contains(name)) return MakeInvalidArgument("the exported flows lack {}", name);
  std::vector<json> batches;
  for (const json& flow : flows[name]) {
    if (batches.empty() || batches.back().size() == kMaxFlowsPerRequest) batches.emplace_back();
    batches.back().push_back(flow);
  }
  for (const json& batch : batches) {
    RETURN_IF_ERROR(CallHost(client, destination, "import", {{name, batch}}).status());
  }
  return absl::OkStatus();
}

// Erases the connections of `flows` whose tuples the VM has used under `attachment`.
absl::Status EraseUsedTuples(OperatorClient& client, const wire::Attachment& attachment,
                             json& flows) {
  ASSIGN_OR_RETURN(const json used_flows, CallHost(client, attachment, "export"));
  if (!used_flows.contains("connections"))
    return MakeInvalidArgument("the exported flows lack connections");
  const auto get_tuple = [](const json& entry) { return entry.empty() ? json() : entry.front(); };
  std::set<json> used_tuples;
  for (const json& entry : used_flows["connections"]) used_tuples.insert(get_tuple(entry));
  json kept_entries = json::array();
  for (const json& entry : flows["connections"]) {
    if (!used_tuples.contains(get_tuple(entry))) kept_entries.push_back(entry);
  }
  flows["connections"] = kept_entries;
  return absl::OkStatus();
}

}  // namespace

absl::Status StartFlowTransfer(OperatorClient& client, const wire::Attachment& source,
                               const wire::Attachment& destination) {
  ASSIGN_OR_RETURN(const json flows, CallHost(client, source, "export"));
  RETURN_IF_ERROR(ImportFlows(client, destination, flows, "admitted_tuples"));
  return CallHost(client, destination, "start-import").status();
}

absl::Status FinishFlowTransfer(OperatorClient& client, VmRecorder& recorder,
                                const wire::Attachment& source, const wire::Attachment& destination,
                                const wire::Attachment* intermediate) {
  ASSIGN_OR_RETURN(json flows, CallHost(client, source, "export"));
  RETURN_IF_ERROR(ImportFlows(client, destination, flows, "admitted_tuples"));
  // Under an attachment between the two, the VM may have cancelled a RST. Without etcd, the source
  // is the latest attachment that hosts and shards know, and the entries' numbers protect reused
  // tuples.
  const std::optional<store::VmRecord> record = recorder.ReadRecord(source.vm);
  if ((!record || record->move_counter <= source.move_counter) &&
      (intermediate == nullptr || EraseUsedTuples(client, *intermediate, flows).ok())) {
    RETURN_IF_ERROR(ImportFlows(client, destination, flows, "connections"));
  }
  return CallHost(client, destination, "finish-import").status();
}

}  // namespace shardnat::operations
