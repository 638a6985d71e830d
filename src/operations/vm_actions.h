#pragma once

// Replaces the attachments of VMs that are attached.

#include "operations/host_attachments.h"
#include "operations/vm_recorder.h"

namespace shardnat::operations {

// For how long a command repeats a request that a host does not answer.
inline constexpr Duration kHostTimeout = 10s;

// Whether the host or its disk has not answered, and so may yet apply the request.
bool MayTakeEffectLater(const absl::Status& status);

absl::Status CheckSignature(const wire::KeyRing& keys, const wire::Attachment& attachment);

// Records `token`, which was issued to replace `replaced`. If another command has meanwhile
// detached `replaced` or superseded `token`, ends `token` instead and fails with kAborted.
absl::Status CommitReplacement(OperatorClient& client, VmRecorder& recorder,
                               const tunnel::AttachmentToken& token,
                               const wire::Attachment& replaced, bool is_retained);

// Raises the move counter to at least the Unix time in seconds, so that the result also supersedes
// an attachment that is on an unreachable host. With `recorder`, it becomes the VM's pending move.
tunnel::AttachmentToken IssueAttachment(const wire::Key& key, wire::Attachment attachment,
                                        Endpoint host_endpoint, VmRecorder* recorder = nullptr);

// Whether `pending`, the attachment of the pending move of `record`, has replaced the recorded one.
// If not, the VM may still work on the recorded host, so the move is superseded and not finished.
bool HasMoveTakenEffect(OperatorClient& client, const store::VmRecord& record,
                        const AttachedVm& pending);
// Removes the destination of the pending move of `record` if the recorded `current` supersedes it.
void RemovePendingAttachment(OperatorClient& client, const store::VmRecord& record,
                             const wire::Attachment& current);

// Does the remaining steps of the pending move of `record`, whose destination has `token`, for a
// command that wants the VM on `next_host`. Its first command may have died, or may still run.
absl::Status FinishPendingMove(OperatorClient& client, VmRecorder& recorder,
                               const store::VmRecord& record, const tunnel::AttachmentToken& token,
                               HostId next_host);

// Does not wait for silent hosts if another has the accepted attachment that etcd has recorded.
absl::StatusOr<AttachedVm> FindCurrentAttachment(OperatorClient& client, VmId vm);
// If `destination` fails, leaves the VM at `source`, or where another command has meanwhile put it.
// Fails with kDataLoss if the VM has moved without its flow entries. Unless `requires_store`, it
// goes on if etcd does not record the pending move in a short time.
absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const AttachedVm& source,
                    config::VmConfig destination, bool requires_store = false);

// Call it after the installation of `vm`. A `vm refresh` that has run since the selection of the
// key has not seen this attachment, so it is issued again if a newer key is now usable.
absl::Status UpdateSigningKey(OperatorClient& client, VmRecorder& recorder,
                              const config::VmConfig& vm);

// Issues every attachment again with the newest cluster key, updates its record in etcd, and
// returns the number of attachments. Removes those that are superseded. A host's error fails the
// call, but only after the other hosts have been refreshed.
absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder);

}  // namespace shardnat::operations
