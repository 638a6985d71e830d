#pragma once

// Attaches and detaches VMs. An attached VM has a record in etcd, which names its host, so the cost
// of either does not depend on the other hosts. journal/vm-attach.md explains the design.

#include "operations/vm_actions.h"

namespace shardnat::operations {

struct AttachOptions {
  Duration host_timeout = kHostTimeout;
  bool may_move = false;  // Otherwise it is an error that another host has the VM.
};

// Returns once the gateway has accepted the attachment, with true if the VM was not attached
// before. Fails with kFailedPrecondition if the VM has another tenant or address, or another VM of
// its tenant has its address. After kUnavailable or kDeadlineExceeded the VM may be attached and
// its address reserved, until the call is repeated or DetachVm() is called.
absl::StatusOr<bool> AttachVm(OperatorClient& client, const config::VmConfig& vm,
                              const AttachOptions& options = {});

struct DetachOptions {
  // Ends the sessions even if the VM's host does not answer.
  bool is_forced = false;
  // Whether to ask every host if the VM's record does not name the only host that has it.
  bool may_search_hosts = true;
};

// Removes the VM from its host with the device that the agent has created, ends its sessions, frees
// its address and returns its last attachment. Fails with kNotFound if it is not attached.
absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm,
                                          const DetachOptions& options);

}  // namespace shardnat::operations
