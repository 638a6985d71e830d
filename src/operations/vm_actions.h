#pragma once

// Attaches VMs to running host agents.

#include "operations/host_attachments.h"
#include "operations/vm_recorder.h"

namespace shardnat::operations {

// Fails if the VM is attached differently, or another VM of its tenant has its address. Removes a
// superseded attachment that has its id, address or device.
absl::Status ResolveConflicts(OperatorClient& client, VmRecorder& recorder,
                              const config::VmConfig& added);

// Raises the move counter to at least the Unix time in seconds, so that the result also supersedes
// an attachment that is on an unreachable host.
tunnel::AttachmentToken IssueAttachment(const wire::Key& key, wire::Attachment attachment,
                                        Endpoint host_endpoint);

// Issues the attachment, passes it to its host and waits until the gateway has accepted it.
// Retries for 10 s while the host does not answer.
absl::Status AttachVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& vm);
// Also fails if the attachment could not be recorded.
absl::Status AttachVm(OperatorClient& client, const config::VmConfig& vm);
// Removes the VM from its host, ends its sessions and returns its last attachment. Without `force`
// it ends no session of a VM that may still be attached to another host.
absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm, bool force);
// Does not wait for silent hosts if another has the accepted attachment that etcd has recorded.
absl::StatusOr<AttachedVm> FindCurrentAttachment(OperatorClient& client, VmId vm);
// If `destination` fails, leaves the VM at `source`, or where another command has meanwhile put it.
absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const AttachedVm& source,
                    config::VmConfig destination);

// Issues every attachment again with the newest cluster key, updates its record in etcd, and
// returns the number of attachments. Removes those that are superseded. A host's error fails the
// call, but only after the other hosts have been refreshed.
absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder);

}  // namespace shardnat::operations
