#pragma once

// Copies what a host agent knows about a moving VM's flows to the agent of its next attachment.
// A move works without that, but the sessions of finished flows then last until they are idle.

#include "operations/operator_client.h"
#include "operations/vm_recorder.h"

namespace shardnat::operations {

// Must precede the installation of `destination`.
absl::Status StartFlowTransfer(OperatorClient& client, const wire::Attachment& source,
                               const wire::Attachment& destination);
// Must follow the removal of `source`, and precede the record of `destination`. A rollback passes
// the `intermediate` attachment, after its removal, and the tuples that it has used are left out.
absl::Status FinishFlowTransfer(OperatorClient& client, VmRecorder& recorder,
                                const wire::Attachment& source, const wire::Attachment& destination,
                                const wire::Attachment* intermediate = nullptr);

}  // namespace shardnat::operations
