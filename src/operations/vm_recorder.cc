#include "operations/vm_recorder.h"

#include "absl/time/clock.h"
#include "base/status.h"
#include "operations/generation.h"
#include "operations/vm_reservations.h"
#include "store/keys.h"

namespace shardnat::operations {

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

wire::Attachment ToAttachment(const store::VmRecord& record) {
  return {record.id, record.tenant, record.inside_address, record.host, record.move_counter};
}

bool IsPendingMove(const store::VmRecord& record, const wire::Attachment& attachment) {
  return record.HasPendingMove() && record.pending_host == attachment.host &&
         record.pending_move_counter == attachment.move_counter;
}

const store::HostRecord* ReadDeletedHost(OperatorClient& client, etcd::KeyReader& reader,
                                         HostId host) {
  if (!client.FindRegisteredHost(ToString(host))) return nullptr;
  const store::HostRecord* record = reader.Read(store::GetHostKey(host)).hosts.Find(host);
  return record != nullptr && record->is_removed ? record : nullptr;
}

std::optional<store::VmRecord> VmRecorder::ReadRecord(VmId vm) {
  return UpdateRecord(vm, [](const store::VmRecord*) { return std::nullopt; });
}

store::VmTable VmRecorder::ReadTable() {
  if (!error_.ok()) return {};
  const auto state = client_.GetStore().ReadState(timeout_, etcd::ListingScope::kAll);
  error_ = state.status();
  return state.ok() ? (*state)->vms : store::VmTable();
}

wire::Attachment VmRecorder::RecordPendingMove(const wire::Attachment& next) {
  wire::Attachment result = next;
  UpdateRecord(next.vm, [&](const store::VmRecord* current) -> std::optional<store::VmRecord> {
    const bool is_own_write = current != nullptr && IsPendingMove(*current, result);
    result = next;
    if (current == nullptr || current->is_detached || current->move_counter >= next.move_counter) {
      return std::nullopt;
    }
    store::VmRecord record = *current;
    if (!is_own_write) before_pending_move_ = record;
    // Concurrent moves to one host share their attachment.
    const bool changes_host = record.HasPendingMove() && record.pending_host != next.host;
    result.move_counter =
        std::max(next.move_counter, record.pending_move_counter + (changes_host ? 1 : 0));
    record.is_retained |= changes_host;
    record.pending_host = next.host;
    record.pending_move_counter = result.move_counter;
    return record;
  });
  return result;
}

void VmRecorder::CancelPendingMove(const wire::Attachment& next) {
  UpdateRecord(next.vm, [&](const store::VmRecord* current) -> std::optional<store::VmRecord> {
    if (current == nullptr || !IsPendingMove(*current, next)) return std::nullopt;
    store::VmRecord record = *current;
    // The host of an earlier pending move may still have its attachment.
    const bool has_earlier_move = before_pending_move_.pending_move_counter > record.move_counter;
    record.pending_host = has_earlier_move ? before_pending_move_.pending_host : HostId{};
    record.pending_move_counter = has_earlier_move ? before_pending_move_.pending_move_counter : 0;
    return record;
  });
}

std::optional<store::VmRecord> VmRecorder::RecordAttachment(const tunnel::AttachmentToken& token,
                                                            bool is_retained,
                                                            const wire::Attachment* replaced) {
  return UpdateRecord(
      token.vm, [&](const store::VmRecord* current) -> std::optional<store::VmRecord> {
        store::VmRecord record = MakeVmRecord(token);
        record.is_retained = is_retained || (current != nullptr && current->is_retained);
        if (current == nullptr) return record;
        const bool is_detached = replaced != nullptr && current->is_detached &&
                                 current->Supersedes(MakeVmRecord({*replaced}));
        if (is_detached || current->Supersedes(record)) return std::nullopt;
        if (current->pending_move_counter > record.move_counter) {
          record.pending_host = current->pending_host;
          record.pending_move_counter = current->pending_move_counter;
        }
        return record;
      });
}

std::optional<store::VmRecord> VmRecorder::RecordDetach(const wire::Attachment& attachment,
                                                        bool is_retained) {
  return UpdateRecord(attachment.vm, [&](const store::VmRecord* current) {
    store::VmRecord record = MakeVmRecord({attachment});
    record.is_detached = true;
    record.is_retained = is_retained;
    if (current != nullptr && current->is_detached && current->move_counter > record.move_counter) {
      record.move_counter = current->move_counter;
      record.is_retained |= current->is_retained;
    }
    if (current != nullptr && current->move_counter <= record.move_counter &&
        current->pending_move_counter > record.move_counter) {
      record.move_counter = current->pending_move_counter;
      record.is_retained = true;
    }
    return record;
  });
}

std::optional<store::VmRecord> VmRecorder::UpdateRecord(VmId vm, const RecordUpdater& update) {
  if (!error_.ok()) return std::nullopt;
  const uint64_t write_time_us = absl::ToUnixMicros(absl::Now());
  const auto plan = [&](etcd::KeyReader& reader) {
    std::optional<store::VmRecord> record = update(ReadVmRecord(reader, vm));
    if (!record) return store::Transaction();
    record->write_time_us = write_time_us;
    store::Transaction transaction = PlanRecordAndReservation(reader, *record);
    if (record->is_detached || transaction.writes.empty()) return transaction;
    // A move is recorded last, when the VM is on its new host already.
    if (const store::HostRecord* deleted = ReadDeletedHost(client_, reader, record->host)) {
      store::HostRecord host = *deleted;
      host.generation = GetNextGeneration(deleted);
      host.is_removed = false;
      transaction.writes.push_back(EncodeRecord(host));
    }
    return transaction;
  };
  const auto state = ApplyKeyChange(client_.GetStore(), plan, timeout_);
  error_ = state.status();
  const store::VmRecord* record = state.ok() ? FindVmRecord((*state)->vms, vm) : nullptr;
  return record != nullptr ? std::optional(*record) : std::nullopt;
}

}  // namespace shardnat::operations
