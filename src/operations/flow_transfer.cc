#include "operations/flow_transfer.h"

#include <set>
#include <thread>

#include "base/status.h"
#include "host/flow_importer.h"
#include "host/flow_scanner.h"
#include "operations/host_attachments.h"
#include "os/clock.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using Request = std::function<absl::Status()>;

constexpr size_t kMaxFlowsPerRequest = 4096;  // Within admin::HttpLimits::body_bytes.
// For how long a transfer waits for the source's agent. The rest of the move needs time too.
constexpr Duration kRestartTimeout = host::FlowImporter::kImportTimeout / 2;

// Returns 0 if `object` has no such field, as in the answers of 0.7.0.
uint64_t GetCount(const json& object, const std::string& name) {
  return object.contains(name) && object[name].is_number_unsigned() ? object[name].get<uint64_t>()
                                                                    : 0;
}

absl::StatusOr<json> CallHost(OperatorClient& client, const wire::Attachment& attachment,
                              const std::string& action, json body = {}) {
  body["vm"] = attachment.vm;
  body["move_counter"] = attachment.move_counter;
  return client.CallNode(ToString(attachment.host), {"/v1/vms/flows/" + action, body});
}

// Sends the array `name` of `flows`. Adds those that have found no room to `dropped_count`.
absl::Status ImportFlows(OperatorClient& client, const wire::Attachment& destination,
                         const json& flows, const std::string& name, uint64_t& dropped_count) {
  std::vector<json> batches;
  for (const json& flow : flows[name]) {
    if (batches.empty() || batches.back().size() == kMaxFlowsPerRequest) batches.emplace_back();
    batches.back().push_back(flow);
  }
  for (const json& batch : batches) {
    ASSIGN_OR_RETURN(const json result, CallHost(client, destination, "import", {{name, batch}}));
    dropped_count += GetCount(result, "dropped_count");
  }
  return absl::OkStatus();
}

// Calls `handle_page` with each page of the export of `source`. `run_request` may repeat a request.
absl::Status VisitPages(
    OperatorClient& client, const wire::Attachment& source,
    absl::FunctionRef<absl::Status(json&)> handle_page,
    absl::FunctionRef<absl::Status(const Request&)> run_request = [](const Request& request) {
      return request();
    }) {
  for (uint64_t index = 1; index != 0;) {
    json page;
    RETURN_IF_ERROR(run_request([&] {
      ASSIGN_OR_RETURN(page,
                       CallHost(client, source, "export",
                                {{"first_index", index}, {"max_flow_count", kMaxFlowsPerRequest}}));
      return absl::OkStatus();
    }));
    const uint64_t next_index = GetCount(page, "next_index");
    // A host is not trusted, so the number of its pages is bounded.
    if (!page.contains("admitted_tuples") || !page.contains("connections") ||
        (next_index != 0 &&
         (next_index < index + kMaxFlowsPerRequest || next_index > host::kMaxFlowCapacity))) {
      return MakeInvalidArgument("{} has exported a malformed page of flows",
                                 ToString(source.host));
    }
    RETURN_IF_ERROR(handle_page(page));
    index = next_index;
  }
  return absl::OkStatus();
}

json GetTuple(const json& connection) { return connection.empty() ? json() : connection.front(); }

// Returns those of the connections that the VM has had under `attachment`.
absl::StatusOr<std::set<json>> FetchUsedTuples(OperatorClient& client,
                                               const wire::Attachment& attachment) {
  std::set<json> tuples;
  RETURN_IF_ERROR(VisitPages(client, attachment, [&](json& page) {
    for (const json& connection : page["connections"]) tuples.insert(GetTuple(connection));
    return absl::OkStatus();
  }));
  return tuples;
}

}  // namespace

FlowTransfer::FlowTransfer(OperatorClient& client, const wire::Attachment& source,
                           const tunnel::AttachmentToken& destination)
    : client_(client), source_(source), destination_(destination) {
  status_ = CallHost(client, destination, "start-import").status();
  if (!status_.ok()) return;
  // The VM must not wait for a source that has died, and Finish() copies these tuples again.
  uint64_t dropped_count = 0;
  VisitPages(client, source, [&](json& page) {
    mac_address_ = GetCount(page, "mac_address");
    return ImportFlows(client, destination, page, "admitted_tuples", dropped_count);
  }).IgnoreError();
}

bool FlowTransfer::RemoveSource() {
  const absl::Status status =
      RetryRequest([&] { return RemoveFromHost(client_, source_, DeviceAction::kDelete); });
  status_.Update(status);
  return status.ok();
}

absl::Status FlowTransfer::Finish(VmRecorder& recorder, const wire::Attachment* intermediate) {
  if (status_.ok()) status_ = CopyFlows(recorder, intermediate);
  return status_.ok() ? status_ : MakeLossError(destination_.host);
}

absl::Status FlowTransfer::MakeLossError(HostId final_host) const {
  return MakeError(absl::StatusCode::kDataLoss,
                   "VM {} is on {}, but its flow entries were not copied: {}; connections that it "
                   "has open may keep their sessions after they end",
                   ToNumber(destination_.vm), ToString(final_host), std::string(status_.message()));
}

absl::Status FlowTransfer::RetryRequest(const std::function<absl::Status()>& request) {
  deadline_ = std::min(deadline_, os::ReadClock() + kRestartTimeout);
  return os::RetryWhileUnavailable(deadline_ - os::ReadClock(), kHostRetryInterval, request);
}

absl::Status FlowTransfer::CopyFlows(VmRecorder& recorder, const wire::Attachment* intermediate) {
  // An attachment between the source and the destination, which a concurrent command has recorded.
  std::optional<wire::Attachment> successor;
  // The tuples whose connections are left out. Without a value, all are.
  std::optional<std::set<json>> used_tuples;
  const auto select_connections = [&] {
    // Under an attachment between the two, the VM may have cancelled a RST. Without etcd, the
    // source is the latest attachment that hosts and shards know, and the entries' numbers protect
    // reused tuples.
    const std::optional<store::VmRecord> record = recorder.ReadRecord(source_.vm);
    if (record && record->move_counter > source_.move_counter) {
      if (!record->is_detached && MakeVmRecord(destination_).Supersedes(*record)) {
        successor = ToAttachment(*record);
      }
      return;
    }
    const auto tuples =
        intermediate == nullptr ? std::set<json>() : FetchUsedTuples(client_, *intermediate);
    if (tuples.ok()) used_tuples = *tuples;
  };
  bool is_first_page = true;
  uint64_t dropped_count = 0;
  const auto import_page = [&](json& page) {
    RETURN_IF_ERROR(ImportFlows(client_, destination_, page, "admitted_tuples", dropped_count));
    if (std::exchange(is_first_page, false)) select_connections();
    json connections = json::array();
    for (json& connection : page["connections"]) {
      if (used_tuples && !used_tuples->contains(GetTuple(connection))) {
        connections.push_back(std::move(connection));
      }
    }
    page["connections"] = std::move(connections);
    return ImportFlows(client_, destination_, page, "connections", dropped_count);
  };
  RETURN_IF_ERROR(VisitPages(client_, source_, import_page,
                             [this](const Request& request) { return RetryRequest(request); }));
  if (successor) {
    source_ = *successor;
    const auto action =
        source_.host == destination_.host ? DeviceAction::kKeep : DeviceAction::kDelete;
    RETURN_IF_ERROR(RetryRequest([&] { return RemoveFromHost(client_, source_, action); }));
    return CopyFlows(recorder, intermediate);
  }
  RETURN_IF_ERROR(
      CallHost(client_, destination_, "finish-import", {{"mac_address", mac_address_}}).status());
  if (dropped_count == 0) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "{} of them exceed its flow_capacity or vm_limits.flow_count", dropped_count);
}

void CloseFlows(OperatorClient& client, const wire::Attachment& attachment) {
  // A failure leaves the sessions, which the detach reports in any case.
  if (CallHost(client, attachment, "close").ok()) {
    std::this_thread::sleep_for(host::FlowScanner::kClosingDuration);
  }
}

}  // namespace shardnat::operations
