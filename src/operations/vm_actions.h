#pragma once

// Attaches VMs to running host agents.

#include <string>
#include <vector>

#include "config/host_config.h"
#include "host/host_status.h"
#include "operations/operator_client.h"
#include "operations/vm_recorder.h"

namespace shardnat::operations {

struct AttachedVm {
  config::VmConfig config;
  std::string state;  // The name of its host::AttachmentState.
};

struct VmList {
  std::vector<AttachedVm> vms;
  std::vector<std::string> unreachable_hosts;

  absl::StatusOr<config::VmConfig> FindVm(VmId vm) const;
  // Fails if the VM is attached differently, or another VM of its tenant has its address.
  absl::Status CheckConflicts(const wire::Attachment& attachment) const;
};

// Asks the hosts that the operator's configuration lists.
VmList ListVms(OperatorClient& client, Duration timeout = admin::Request().timeout);

// Returns the `listen` of the running host agent.
absl::StatusOr<Endpoint> FetchHostEndpoint(OperatorClient& client, HostId host);

// Uses the newest cluster key. Raises the move counter to at least the Unix time in seconds, so
// that the result also supersedes an attachment that is on an unreachable host.
absl::StatusOr<tunnel::AttachmentToken> IssueAttachment(const OperatorConfig& config,
                                                        wire::Attachment attachment,
                                                        Endpoint host_endpoint);

// Issues the attachment, passes it to its host and waits until the gateway has accepted it.
// Retries for 10 s while the host does not answer.
absl::Status AttachVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& vm);
// Also fails if the attachment could not be recorded.
absl::Status AttachVm(OperatorClient& client, const config::VmConfig& vm);
// Removes the VM from its host, ends its sessions and returns its last attachment. Without `force`
// it ends no session of a VM that may still be attached to another host.
absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm, bool force);
// Attaches the VM at `source` again if `destination` fails.
absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& source,
                    const config::VmConfig& destination);

// Issues every attachment again with the newest cluster key, updates its record in etcd, and
// returns the number of attachments. Fails if a host is unreachable.
absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder);

}  // namespace shardnat::operations
