#pragma once

#include "operations/operator_client.h"
#include "operations/vm_recorder.h"

namespace shardnat::operations {

// Copies what a host agent knows about a moving VM's flows to the agent of its next attachment.
// A move works without that, but the sessions of finished flows then last until they are idle.
class FlowTransfer {
 public:
  // Starts the transfer, which must precede the installation of `destination`.
  FlowTransfer(OperatorClient& client, const wire::Attachment& source,
               const tunnel::AttachmentToken& destination);

  // Removes the source from its host, and waits for an agent that restarts, whose flow table
  // outlives it. Returns false if the source may remain there.
  bool RemoveSource();
  // Must follow the removal of the source, and precede the record of the destination. A rollback
  // passes the `intermediate` attachment, after its removal, and the tuples that it has used are
  // left out. The error is for the user of a command that has otherwise succeeded.
  absl::Status Finish(VmRecorder& recorder, const wire::Attachment* intermediate = nullptr);
  // The error of a failed Finish(), for a command that leaves the VM on `final_host`.
  absl::Status MakeLossError(HostId final_host) const;

 private:
  absl::Status RetryRequest(const std::function<absl::Status()>& request);
  absl::Status CopyFlows(VmRecorder& recorder, const wire::Attachment* intermediate);

  OperatorClient& client_;
  wire::Attachment source_;  // Or the later one that CopyFlows() has found in the VM's record.
  const tunnel::AttachmentToken destination_;
  uint64_t mac_address_ = 0;  // The VM's, if the source knows it. A quiet guest does not show it.
  absl::Status status_;       // The first error that prevents the copy.
  Time deadline_ = kNever;    // For all retries together.
};

// Has the host of `attachment` end the sessions of its quiet connections, and waits for that. It
// needs no etcd, and must precede the VM's removal from that host.
void CloseFlows(OperatorClient& client, const wire::Attachment& attachment);

}  // namespace shardnat::operations
