#pragma once

// The attachments and detaches of VMs. Keys are never deleted, so VMs share a fixed number of keys,
// the pages, and each page forgets its oldest detaches. journal/vm-records.md explains the design.

#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "store/record_table.h"
#include "store/transaction.h"

namespace shardnat::store {

// These two, GetVmPageId() and GetReservationPageId() are part of the stored format.
inline constexpr uint32_t kVmPageCount = 16'384;
inline constexpr size_t kMaxDetachCountPerPage = 16;

enum class VmPageId : uint32_t {};

struct VmRecord {
  VmId id{};
  // Orders the writes of one page, also across a loss of data: the writer's Unix time in
  // microseconds, raised above that of every earlier write.
  uint64_t write_time_us = 0;
  bool is_detached = false;
  // The current attachment, or the last known one of a detached VM.
  TenantId tenant{};
  Ipv4Address inside_address;
  HostId host{};
  Endpoint host_endpoint;  // The host agent's `listen`.
  uint32_t move_counter = 0;
  uint16_t key_id = 0;  // The tunnel::KeyId of the cluster key that issued the attachment.
  // A host may still have an attachment of the VM that has ended. The page never forgets a detach
  // with this flag.
  bool is_retained = false;
  // The next attachment, which a command has begun to install. Only commands read these two.
  HostId pending_host{};
  uint32_t pending_move_counter = 0;

  bool HasPendingMove() const { return pending_move_counter > move_counter; }
  // Whether this record ends the attachment in `other`, of the same VM. Of two hosts with one move
  // counter the greater endpoint wins, as in shard::VmDirectory.
  bool Supersedes(const VmRecord& other) const {
    if (move_counter != other.move_counter) return move_counter > other.move_counter;
    return is_detached || (host != other.host && host_endpoint > other.host_endpoint);
  }
  bool SharesAddressWith(const VmRecord& other) const {
    return tenant == other.tenant && inside_address == other.inside_address;
  }
  bool operator==(const VmRecord&) const = default;
};

struct VmPage {
  using Records = std::vector<VmRecord>;  // In the order of their ids.

  VmPageId id{};
  uint64_t forgotten_time_us = 0;  // The write time of the last detach that the page has forgotten.
  std::shared_ptr<const Records> records = std::make_shared<Records>();  // Cheap to copy.

  Revision revision = 0;

  // Returns null if there is no such record.
  const VmRecord* FindRecord(VmId vm) const;
  bool operator==(const VmPage& other) const;
};

using VmTable = RecordTable<VmPage>;

// An index of the VMs by tenant and address. It has an entry for each attached VM, on the page of
// that address, and a detached entry is a released one. It may have further entries, so only the
// VM's own record shows that an address is in use, unless the entry has `is_retained`: `vm sign`
// has then issued an attachment that may be in a host's configuration.
struct ReservationPage : VmPage {};
using ReservationTable = RecordTable<ReservationPage>;

// Release 0.6.0 wrote no reservations. This empty page exists once its VMs have theirs.
inline constexpr VmPageId kIndexMarkerPageId{kVmPageCount};

VmPageId GetVmPageId(VmId vm);
std::string GetVmPageKey(VmPageId id);
// Depends on the record's tenant and address.
VmPageId GetReservationPageId(const VmRecord& record);
std::string GetReservationPageKey(VmPageId id);

// Returns null if `vm` has no record: it is attached only by its host's configuration or by release
// 0.3.0, or was detached long ago.
const VmRecord* FindVmRecord(const VmTable& table, VmId vm);

// Returns the latest record of each VM, without those that either page has forgotten. The result
// does not depend on the order of the arguments, and has the revision 0.
VmPage MergeVmPages(const VmPage& first, const VmPage& second);

// Replaces the VM's record by `record`, whose `write_time_us` is the current time. Writes nothing
// if the VM's current attachment has a greater move counter, or already equals the attachment.
Transaction PlanVmRecord(const VmTable& table, VmRecord record);

// Reserves the address of each of `records` for its VM, or releases it if the record is a detach.
// Writes only the pages that this changes.
Transaction PlanReservations(const ReservationTable& table, std::span<const VmRecord> records);

// Reserves the address of `record` for a VM that need not have a record.
Transaction PlanSignedReservation(const ReservationTable& table, const VmRecord& record);

// Returns the other VMs that have reserved the address of `record`.
std::vector<VmId> ListOtherReservers(const ReservationTable& table, const VmRecord& record);

Transaction::Write EncodeRecord(const VmPage& page);
Transaction::Write EncodeRecord(const ReservationPage& page);
// Each fails if the value is malformed or has a newer format version.
absl::StatusOr<VmPage> DecodeVmPage(const KeyValue& entry);
absl::StatusOr<ReservationPage> DecodeReservationPage(const KeyValue& entry);

}  // namespace shardnat::store
