#pragma once

// Reads and changes the attachments of running host agents, through their admin API.

#include <string>
#include <vector>

#include "config/host_config.h"
#include "host/host_status.h"
#include "operations/operator_client.h"

namespace shardnat::operations {

inline constexpr Duration kHostRetryInterval = 200ms;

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
  absl::Status listing_status;  // An error if etcd has not named the registered hosts.

  bool HaveAllHostsAnswered() const { return listing_status.ok() && unreachable_hosts.empty(); }
  // Returns the VM's attachment that supersedes its others.
  absl::StatusOr<AttachedVm> FindVm(VmId vm) const;
};

struct HostAttachments {
  Endpoint endpoint;  // The host agent's `listen`.
  VmList list;
};

// Whether the end of an attachment also deletes its device, if a host agent has created that.
enum class DeviceAction : uint8_t { kKeep, kDelete };

// Fails if a later ListNodes() may omit a registered host, because etcd is silent or has lost data.
absl::Status CheckAllHostsAreKnown(OperatorClient& client);

// Asks every known host.
VmList ListVms(OperatorClient& client, Duration timeout = admin::Request().timeout);
absl::StatusOr<std::vector<AttachedVm>> FetchHostVms(OperatorClient& client, HostId host);
// Returns the `listen` of the running host agent.
absl::StatusOr<Endpoint> FetchHostEndpoint(OperatorClient& client, HostId host);

// One request, which waits for at most `timeout`.
absl::StatusOr<HostAttachments> FetchHostAttachments(OperatorClient& client, HostId host,
                                                     Duration timeout,
                                                     admin::SharedConnection* connection = nullptr);

// With `replaced`, fails with kAborted unless the host still has that attachment.
absl::Status SendAttachment(OperatorClient& client, const config::VmConfig& vm,
                            const tunnel::AttachmentToken* replaced = nullptr);
// Fails with kAborted if a detach or another attachment has ended `attachment`.
absl::Status WaitForAcceptance(OperatorClient& client, const wire::Attachment& attachment);
// Both of the above. It is one request if the gateway accepts the attachment at once, and repeats
// that for `timeout` while the host does not answer.
absl::Status InstallAttachment(OperatorClient& client, const config::VmConfig& vm, Duration timeout,
                               const tunnel::AttachmentToken* replaced = nullptr,
                               admin::SharedConnection* connection = nullptr);
// Succeeds if the host then has neither `attachment` nor an earlier one of its VM.
absl::Status RemoveFromHost(OperatorClient& client, const wire::Attachment& attachment,
                            DeviceAction device_action = DeviceAction::kKeep);
// Whether one of `hosts` may load a removed attachment from its disk at its next start.
bool MayHaveUnsavedRemoval(OperatorClient& client, const std::vector<std::string>& hosts);

}  // namespace shardnat::operations
