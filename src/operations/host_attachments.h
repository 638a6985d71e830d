#pragma once

// Reads and changes the attachments of running host agents, through their admin API.

#include <string>
#include <vector>

#include "config/host_config.h"
#include "host/host_status.h"
#include "operations/operator_client.h"

namespace shardnat::operations {

struct AttachedVm {
  config::VmConfig config;
  std::string state;  // The name of its host::AttachmentState.

  bool HasState(host::AttachmentState expected) const { return state == GetName(expected); }
  // Whether a detach or a later attachment has ended this one. The VM's `record` may be null.
  bool IsSuperseded(const store::VmRecord* record) const;
};

struct VmList {
  std::vector<AttachedVm> vms;
  std::vector<std::string> unreachable_hosts;

  // Returns the VM's attachment that supersedes its others.
  absl::StatusOr<AttachedVm> FindVm(VmId vm) const;
};

// Asks the hosts that the operator's configuration lists.
VmList ListVms(OperatorClient& client, Duration timeout = admin::Request().timeout);
absl::StatusOr<std::vector<AttachedVm>> FetchHostVms(OperatorClient& client, HostId host);
// Returns the `listen` of the running host agent.
absl::StatusOr<Endpoint> FetchHostEndpoint(OperatorClient& client, HostId host);

// With `replaced`, fails with kAborted unless the host still has that attachment.
absl::Status SendAttachment(OperatorClient& client, const config::VmConfig& vm,
                            const tunnel::AttachmentToken* replaced = nullptr);
// Fails with kAborted if a detach or another attachment has ended `attachment`.
absl::Status WaitForAcceptance(OperatorClient& client, const wire::Attachment& attachment);
// Succeeds if the host then has neither `attachment` nor an earlier one of its VM.
absl::Status RemoveFromHost(OperatorClient& client, const wire::Attachment& attachment);

}  // namespace shardnat::operations
