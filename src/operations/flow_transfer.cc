#include "operations/flow_transfer.h"

#include "base/status.h"
#include "host/flow_importer.h"
#include "operations/host_attachments.h"
#include "os/clock.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

constexpr size_t kMaxFlowsPerRequest = 4096;  // Within admin::HttpLimits::body_bytes.
// For how long a transfer waits for the source's agent. The rest of the move needs time too.
constexpr Duration kRestartTimeout = host::FlowImporter::kImportTimeout / 2;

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

FlowTransfer::FlowTransfer(OperatorClient& client, const wire::Attachment& source,
                           const wire::Attachment& destination)
    : client_(client), source_(source), destination_(destination) {
  status_ = CallHost(client, destination, "start-import").status();
  if (!status_.ok()) return;
  // The VM must not wait for a source that has died, and Finish() copies these tuples again.
  if (const auto flows = CallHost(client, source, "export"); flows.ok()) {
    ImportFlows(client, destination, *flows, "admitted_tuples").IgnoreError();
  }
}

bool FlowTransfer::RemoveSource() {
  const absl::Status status =
      RetryRequest([&] { return RemoveFromHost(client_, source_, DeviceAction::kDelete); });
  status_.Update(status);
  return status.ok();
}

absl::Status FlowTransfer::Finish(VmRecorder& recorder, const wire::Attachment* intermediate) {
  if (status_.ok()) status_ = CopyFlows(recorder, intermediate);
  if (status_.ok()) return status_;
  return MakeError(absl::StatusCode::kDataLoss,
                   "VM {} is on {}, but its flow entries were not copied: {}; connections that it "
                   "has open may keep their sessions after they end",
                   ToNumber(destination_.vm), ToString(destination_.host),
                   std::string(status_.message()));
}

absl::Status FlowTransfer::RetryRequest(const std::function<absl::Status()>& request) {
  deadline_ = std::min(deadline_, os::ReadClock() + kRestartTimeout);
  return os::RetryWhileUnavailable(deadline_ - os::ReadClock(), kHostRetryInterval, request);
}

absl::Status FlowTransfer::CopyFlows(VmRecorder& recorder, const wire::Attachment* intermediate) {
  json flows;
  RETURN_IF_ERROR(RetryRequest([&] {
    ASSIGN_OR_RETURN(flows, CallHost(client_, source_, "export"));
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(ImportFlows(client_, destination_, flows, "admitted_tuples"));
  // Under an attachment between the two, the VM may have cancelled a RST. Without etcd, the source
  // is the latest attachment that hosts and shards know, and the entries' numbers protect reused
  // tuples.
  const std::optional<store::VmRecord> record = recorder.ReadRecord(source_.vm);
  if ((!record || record->move_counter <= source_.move_counter) &&
      (intermediate == nullptr || EraseUsedTuples(client_, *intermediate, flows).ok())) {
    RETURN_IF_ERROR(ImportFlows(client_, destination_, flows, "connections"));
  }
  return CallHost(client_, destination_, "finish-import").status();
}

}  // namespace shardnat::operations
