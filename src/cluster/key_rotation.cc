#include "cluster/key_rotation.h"

#include "base/status.h"
#include "cluster/node_files.h"
#include "operations/key_files.h"
#include "operations/reload.h"
#include "operations/vm_actions.h"

namespace shardnat::cluster {
namespace {

absl::Status DistributeKeys(const Manifest& manifest, operations::OperatorClient& client) {
  for (const Machine& machine : manifest.machines) {
    if (machine.RunsShardnat()) RETURN_IF_ERROR(WriteNodeKeys(manifest, machine));
  }
  for (const auto& [name, reply] : ReloadNodes(client)) {
    if (!reply.ok()) return operations::AddNodeName(name, reply.status());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RotateClusterKey(const Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(manifest.state_directory));
  RETURN_IF_ERROR(DistributeKeys(manifest, *client));  // Fails before any change if a node is down.
  RETURN_IF_ERROR(operations::AppendNewKey(manifest.GetClusterKeyPath()));
  RETURN_IF_ERROR(DistributeKeys(manifest, *client));
  operations::VmRecorder recorder(*client);
  RETURN_IF_ERROR(RefreshAttachments(*client, recorder).status());
  RETURN_IF_ERROR(operations::RemoveOldKeys(manifest.GetClusterKeyPath()));
  return DistributeKeys(manifest, *client);
}

}  // namespace shardnat::cluster
