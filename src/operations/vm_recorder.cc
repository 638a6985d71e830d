#include "operations/vm_recorder.h"

#include "absl/time/clock.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

constexpr Duration kStoreTimeout = 5s;

std::vector<std::string> GetKeys(VmId vm) { return {GetVmPageKey(store::GetVmPageId(vm))}; }

}  // namespace

store::VmRecord MakeVmRecord(const tunnel::AttachmentToken& token) {
  const tunnel::WrappedKeys keys = token.keys.value_or(tunnel::WrappedKeys{});
  return {.id = token.vm,
          .tenant = token.tenant,
          .inside_address = token.inside_address,
          .host = token.host,
          .host_endpoint = keys.host_endpoint,
          .move_counter = token.move_counter,
          .key_id = ToNumber(keys.key_id)};
}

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

void VmRecorder::RecordAttachment(const tunnel::AttachmentToken& token, bool is_retained) {
  store::VmRecord record = MakeVmRecord(token);
  record.is_retained = is_retained;
  if (error_.ok()) error_ = WriteRecord(record);
}

void VmRecorder::RecordDetach(const wire::Attachment& attachment, bool is_retained) {
  store::VmRecord record = MakeVmRecord({attachment});
  record.is_detached = true;
  record.is_retained = is_retained;
  if (error_.ok()) error_ = WriteRecord(record);
}

absl::Status VmRecorder::WriteRecord(store::VmRecord record) {
  record.write_time_us = absl::ToUnixMicros(absl::Now());
  const auto plan = [&](const store::ClusterState& state) {
    // A command may have listed the attachment before its detach.
    const store::VmRecord* current = FindVmRecord(state.vms, record.id);
    if (current != nullptr && !record.is_detached) {
      if (current->Supersedes(record.move_counter)) return store::Transaction();
      record.is_retained |= current->is_retained;
    }
    return PlanVmRecord(state.vms, record);
  };
  return client_.GetStore().ApplyChange(plan, kStoreTimeout, GetKeys(record.id)).status();
}

}  // namespace shardnat::operations
