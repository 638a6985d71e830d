#include "operations/vm_reservations.h"

#include <algorithm>
#include <mutex>

#include "absl/time/clock.h"
#include "base/status.h"

namespace shardnat::operations {
namespace {

using store::VmRecord;

constexpr size_t kRecordsPerTransaction = 60;  // Each is a read and a write, of at most 128.
constexpr Duration kListingTimeout = 10s;

store::Transaction PlanReservations(etcd::KeyReader& reader, std::span<const VmRecord> records) {
  const store::ClusterState* state = nullptr;
  for (const VmRecord& record : records) {
    state = &reader.Read(GetReservationPageKey(GetReservationPageId(record)));
  }
  return state == nullptr ? store::Transaction() : PlanReservations(state->reservations, records);
}

}  // namespace

const VmRecord* ReadVmRecord(etcd::KeyReader& reader, VmId vm) {
  return FindVmRecord(reader.Read(GetVmPageKey(store::GetVmPageId(vm))).vms, vm);
}

store::Transaction PlanRecordAndReservation(etcd::KeyReader& reader, const VmRecord& record) {
  const store::VmTable& vms = reader.Read(GetVmPageKey(store::GetVmPageId(record.id))).vms;
  store::Transaction transaction = PlanVmRecord(vms, record);
  if (transaction.writes.empty()) return transaction;
  std::vector<VmRecord> changes;
  const VmRecord* current = FindVmRecord(vms, record.id);
  if (current != nullptr && !current->is_detached && !current->SharesAddressWith(record)) {
    changes.push_back({record.id, record.write_time_us, /*is_detached=*/true, current->tenant,
                       current->inside_address});
  }
  changes.push_back(record);
  std::ranges::move(PlanReservations(reader, changes).writes,
                    std::back_inserter(transaction.writes));
  return transaction;
}

absl::Status MakeConflictError(const VmRecord& existing) {
  return MakeFailedPrecondition(
      "VM {} is attached to {} with the address {} of tenant {}; move or detach it",
      ToNumber(existing.id), ToString(existing.host), ToString(existing.inside_address),
      ToNumber(existing.tenant));
}

absl::Status CheckSameIdentity(const VmRecord& existing, const VmRecord& added) {
  const bool has_same_id = existing.id == added.id;
  if (has_same_id == existing.SharesAddressWith(added)) return absl::OkStatus();
  return MakeConflictError(existing);
}

absl::Status CheckAddressIsFree(etcd::KeyReader& reader, const VmRecord& added) {
  reader.Read(GetReservationPageKey(store::kIndexMarkerPageId));
  const store::ReservationTable& reservations =
      reader.Read(GetReservationPageKey(GetReservationPageId(added))).reservations;
  if (reservations.Find(store::kIndexMarkerPageId) == nullptr) {
    return absl::NotFoundError("etcd lacks the index of the VMs' addresses");
  }
  for (const VmId vm : ListOtherReservers(reservations, added)) {
    const VmRecord* record = ReadVmRecord(reader, vm);
    if (record != nullptr && !record->is_detached) {
      RETURN_IF_ERROR(CheckSameIdentity(*record, added));
      continue;
    }
    const VmRecord& entry = *reservations.Find(GetReservationPageId(added))->FindRecord(vm);
    if (!entry.is_retained || (record != nullptr && record->write_time_us > entry.write_time_us)) {
      continue;
    }
    return MakeFailedPrecondition(
        "`vm sign` has given the address {0} of tenant {1} to VM {2}; if no host's [[vms]] has "
        "that VM, run `shardnat vm detach {2} --force`",
        ToString(added.inside_address), ToNumber(added.tenant), ToNumber(vm));
  }
  return absl::OkStatus();
}

absl::StatusOr<store::ClusterStatePointer> ApplyAddressClaim(OperatorClient& client,
                                                             const etcd::KeyPlanner& planner) {
  etcd::Client& store = client.GetStore();
  const auto attempt_claim = [&]() -> absl::StatusOr<store::ClusterStatePointer> {
    // A process with a watch has asked the shards once, and the watch notices any later loss.
    ASSIGN_OR_RETURN(
        const store::ClusterStatePointer known,
        store.IsWatching() ? store.WaitForWatch(/*revision=*/0, 0s) : client.ReadCheckedState());
    const auto plan = [&](etcd::KeyReader& reader) -> absl::StatusOr<store::Transaction> {
      const store::Revision revision =
          reader.Read(GetReservationPageKey(store::kIndexMarkerPageId)).revision;
      absl::StatusOr<store::Transaction> transaction = planner(reader);
      if (revision >= known->revision && known->repairs.empty()) return transaction;
      return absl::UnavailableError("etcd has lost data that the shards have yet to write back");
    };
    return ApplyKeyChange(store, plan);
  };
  absl::StatusOr<store::ClusterStatePointer> state = attempt_claim();
  if (absl::IsNotFound(state.status())) {
    RETURN_IF_ERROR(IndexVmRecords(store));
    state = attempt_claim();
  }
  if (!absl::IsDeadlineExceeded(state.status())) return state;
  return MakeError(state.status().code(), "an attach needs etcd, to reserve the address: {}",
                   std::string(state.status().message()));
}

absl::Status ReserveSignedAddress(OperatorClient& client, VmRecord record) {
  record.write_time_us = absl::ToUnixMicros(absl::Now());
  const auto plan = [&](etcd::KeyReader& reader) -> absl::StatusOr<store::Transaction> {
    const VmRecord* current = ReadVmRecord(reader, record.id);
    if (current != nullptr && !current->is_detached) {
      RETURN_IF_ERROR(CheckSameIdentity(*current, record));
      return store::Transaction();
    }
    RETURN_IF_ERROR(CheckAddressIsFree(reader, record));
    VmRecord entry = record;
    if (current != nullptr)
      entry.write_time_us = std::max(entry.write_time_us, current->write_time_us);
    return PlanSignedReservation(
        reader.Read(GetReservationPageKey(GetReservationPageId(entry))).reservations, entry);
  };
  return ApplyAddressClaim(client, plan).status();
}

absl::Status IndexVmRecords(etcd::Client& store) {
  static std::mutex mutex;  // Concurrent attaches of one process share one listing.
  const std::lock_guard lock(mutex);
  const std::string marker_key = GetReservationPageKey(store::kIndexMarkerPageId);
  ASSIGN_OR_RETURN(store::ClusterStatePointer state, ReadKey(store, marker_key));
  if (state->reservations.size() > 0) return absl::OkStatus();

  ASSIGN_OR_RETURN(state, store.ReadState(kListingTimeout, etcd::ListingScope::kAll));
  if (!state->decode_errors.empty()) return absl::DataLossError(state->decode_errors.front());
  std::vector<VmRecord> records;
  for (const auto& [id, page] : state->vms) {
    std::ranges::copy_if(*page.records, std::back_inserter(records),
                         [](const VmRecord& record) { return !record.is_detached; });
  }
  std::ranges::sort(records, std::less(), store::GetReservationPageId);
  for (std::span<const VmRecord> rest = records; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kRecordsPerTransaction));
    const auto plan = [&](etcd::KeyReader& reader) { return PlanReservations(reader, batch); };
    RETURN_IF_ERROR(ApplyKeyChange(store, plan).status());
    rest = rest.subspan(batch.size());
  }
  const auto plan_marker = [&](etcd::KeyReader& reader) {
    store::Transaction transaction;
    if (reader.Read(marker_key).reservations.size() == 0) {
      transaction.writes = {EncodeRecord(store::ReservationPage{{store::kIndexMarkerPageId}})};
    }
    return transaction;
  };
  return ApplyKeyChange(store, plan_marker).status();
}

}  // namespace shardnat::operations
