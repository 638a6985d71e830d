#pragma once

// Keeps the reservations of tenants' addresses (store::ReservationPage) in step with the VMs'
// records.

#include "etcd/key_transaction.h"
#include "operations/operator_client.h"

namespace shardnat::operations {

// Returns null if `vm` has no record. The pointer is valid until the planner returns.
const store::VmRecord* ReadVmRecord(etcd::KeyReader& reader, VmId vm);

// Like store::PlanVmRecord(), and reserves and releases the VM's addresses accordingly.
store::Transaction PlanRecordAndReservation(etcd::KeyReader& reader, const store::VmRecord& record);

// Fails with kFailedPrecondition if `existing`, an attached VM, has either the id or the tenant and
// address of `added`, but not both.
absl::Status CheckSameIdentity(const store::VmRecord& existing, const store::VmRecord& added);
absl::Status MakeConflictError(const store::VmRecord& existing);

// Fails as CheckSameIdentity() for any attached or signed VM, or with kNotFound before
// IndexVmRecords().
absl::Status CheckAddressIsFree(etcd::KeyReader& reader, const store::VmRecord& added);

// Applies `planner`, which calls CheckAddressIsFree(), unless etcd has lost data.
absl::StatusOr<store::ClusterStatePointer> ApplyAddressClaim(OperatorClient& client,
                                                             const etcd::KeyPlanner& planner);

// Keeps other VMs from the address of `record`, whose attachment goes into a host's configuration.
absl::Status ReserveSignedAddress(OperatorClient& client, store::VmRecord record);

// Adds the reservations that release 0.6.0 did not write. Only its first success in the life of a
// cluster lists the VMs. Any number of processes may call it at once, and repeat it after a
// failure.
absl::Status IndexVmRecords(etcd::Client& store);

}  // namespace shardnat::operations
