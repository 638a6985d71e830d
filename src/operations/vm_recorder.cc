#include "operations/vm_recorder.h"

#include "absl/time/clock.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

constexpr Duration kStoreTimeout = 5s;

store::VmRecord MakeRecord(const wire::Attachment& attachment) {
  return {.id = attachment.vm,
          .write_time_us = static_cast<uint64_t>(absl::ToUnixMicros(absl::Now())),
          .tenant = attachment.tenant,
          .inside_address = attachment.inside_address,
          .host = attachment.host,
          .move_counter = attachment.move_counter};
}

std::vector<std::string> GetKeys(VmId vm) { return {GetVmPageKey(store::GetVmPageId(vm))}; }

}  // namespace

std::optional<store::VmRecord> VmRecorder::ReadRecord(VmId vm) {
  if (!error_.ok()) return std::nullopt;
  const auto state = client_.GetStore().ApplyChange(
      [](const store::ClusterState&) { return store::Transaction(); }, kStoreTimeout, GetKeys(vm));
  error_ = state.status();
  const store::VmRecord* record = state.ok() ? FindVmRecord((*state)->vms, vm) : nullptr;
  return record != nullptr ? std::optional(*record) : std::nullopt;
}

store::VmTable VmRecorder::ReadTable() {
  if (!error_.ok()) return {};
  const auto state = client_.GetStore().ReadState(kStoreTimeout, etcd::ListingScope::kAll);
  error_ = state.status();
  return state.ok() ? (*state)->vms : store::VmTable();
}

void VmRecorder::RecordAttachment(const wire::Attachment& attachment) {
  if (error_.ok()) error_ = WriteAttachment(attachment);
}

void VmRecorder::RecordDetach(const wire::Attachment& attachment) {
  store::VmRecord record = MakeRecord(attachment);
  record.is_detached = true;
  if (error_.ok()) error_ = WriteRecord(record);
}

absl::Status VmRecorder::WriteAttachment(const wire::Attachment& attachment) {
  store::VmRecord record = MakeRecord(attachment);
  ASSIGN_OR_RETURN(const nlohmann::json reply,
                   client_.CallNode(ToString(attachment.host), {"/v1/underlay"}));
  ASSIGN_OR_RETURN(record.host_endpoint, ParseEndpoint(reply.value("listen", "")));
  return WriteRecord(record);
}

absl::Status VmRecorder::WriteRecord(store::VmRecord record) {
  const auto plan = [&](const store::ClusterState& state) {
    return PlanVmRecord(state.vms, record);
  };
  return client_.GetStore().ApplyChange(plan, kStoreTimeout, GetKeys(record.id)).status();
}

}  // namespace shardnat::operations
