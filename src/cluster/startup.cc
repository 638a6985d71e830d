#include "cluster/startup.h"

#include "api/tokens.h"
#include "base/status.h"
#include "cluster/border_router.h"
#include "cluster/network.h"
#include "cluster/node_files.h"
#include "cluster/node_process.h"
#include "cluster/node_settings.h"
#include "operations/key_files.h"
#include "operations/shard_actions.h"
#include "operations/vm_attach.h"
#include "os/file.h"
#include "os/parallel.h"
#include "os/polling.h"

namespace shardnat::cluster {
namespace {

using operations::ClusterStatus;

constexpr Duration kStepTimeout = 60s;
constexpr Duration kPollInterval = 25ms;

absl::Status WriteClusterFiles(const Manifest& manifest) {
  RETURN_IF_ERROR(SaveManifest(manifest));
  RETURN_IF_ERROR(os::CreateDirectories(manifest.GetNodesDirectory()));
  RETURN_IF_ERROR(os::CreateDirectories(manifest.GetLogDirectory()));
  RETURN_IF_ERROR(operations::GenerateClusterKeyFile(manifest.GetClusterKeyPath()));
  RETURN_IF_ERROR(operations::GenerateTokenFile(manifest.GetAdminTokenPath()));
  RETURN_IF_ERROR(operations::GenerateTokenFile(manifest.GetMonitoringTokenPath()));
  RETURN_IF_ERROR(WriteOperatorConfig(manifest));
  return os::RunInParallel(manifest.machines.size(), [&](size_t index) {
    unlink(manifest.GetLogPath(manifest.machines[index]).c_str());  // Of an earlier cluster.
    return WriteNodeFiles(manifest, manifest.machines[index]);
  });
}

absl::Status CheckNodesHaveStarted(const ClusterStatus& status) {
  if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
  for (const operations::ShardStatus& shard : status.shards) {
    if (!shard.prefix.has_value() || !shard.node.IsReachable()) {
      return absl::UnavailableError(shard.node.name + " has not registered");
    }
  }
  for (const operations::NodeStatus* node : status.GetNodes()) {
    if (!node->IsReachable()) return absl::UnavailableError(node->name + ": " + node->error);
  }
  return absl::OkStatus();
}

absl::Status CheckReadiness(const Manifest& manifest, const ClusterStatus& status) {
  RETURN_IF_ERROR(status.CheckHealth());
  RETURN_IF_ERROR(operations::CheckMapPropagation(status));
  for (const operations::NodeStatus* node : status.GetNodes()) {
    if (!node->IsReady()) return absl::UnavailableError(node->name + " is not ready");
  }
  std::vector<Ipv4Prefix> prefixes;
  for (const operations::SliceStatus& slice : status.slices) {
    prefixes.push_back(slice.prefix);
    if (slice.owner != slice.native_shard || !slice.report.at("learner").is_null()) {
      return absl::UnavailableError(ToString(slice.prefix) + " is changing its replicas");
    }
  }
  for (const operations::NodeStatus& router : status.routers) {
    if (router.report.at("routed_slice_count") != status.slices.size()) {
      return absl::UnavailableError(router.name + " lacks routes");
    }
    if (router.report.at("routes_pending").get<bool>()) {
      return absl::UnavailableError(router.name + " waits for uplink.route_propagation");
    }
  }
  RETURN_IF_ERROR(CheckApiIsReady(manifest, manifest.GetMachines(MachineKind::kApi).front()));
  return CheckBorderRoutes(manifest, prefixes);
}

absl::Status AttachVms(const Manifest& manifest, operations::OperatorClient& client) {
  const std::vector<Vm> vms = manifest.GetVms();
  return os::RunInParallel(vms.size(), [&](size_t index) {
    const Vm& vm = vms[index];
    return AttachVm(client,
                    {{{vm.id, vm.tenant, vm.address, vm.host}}, {{"eth0", vm.network_namespace}}})
        .status();
  });
}

}  // namespace

absl::Status PrepareCluster(const Manifest& manifest) {
  RETURN_IF_ERROR(WriteClusterFiles(manifest));
  RETURN_IF_ERROR(CheckSettings(manifest));
  return CreateNetwork(manifest);
}

absl::Status StartCluster(Manifest& manifest, const std::function<bool()>& is_cancelled) {
  RETURN_IF_ERROR(PrepareCluster(manifest));
  std::vector<ShardId> shards;
  for (Machine& machine : manifest.machines) {
    if (machine.RunsNode()) RETURN_IF_ERROR(StartNodeProcess(manifest, machine));
    if (machine.kind == MachineKind::kShard) shards.push_back(static_cast<ShardId>(machine.index));
  }
  RETURN_IF_ERROR(SaveManifest(manifest));

  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(manifest.state_directory));
  const auto wait_until = [&](const auto& check_status) {
    return os::RetryWhileUnavailable(kStepTimeout, kPollInterval, [&] {
      if (is_cancelled()) return absl::CancelledError("interrupted");
      for (const Machine& machine : manifest.machines) {
        if (machine.RunsNode()) RETURN_IF_ERROR(CheckNodeIsAlive(manifest, machine));
      }
      return check_status(client->GetStatus());
    });
  };
  RETURN_IF_ERROR(wait_until(CheckNodesHaveStarted));
  RETURN_IF_ERROR(AddShards(*client, shards));
  RETURN_IF_ERROR(api::CreateToken(client->GetStore(),
                                   {.name = "local", .scopes = {std::string(api::kAdminScope)}},
                                   manifest.GetApiTokenPath()));
  RETURN_IF_ERROR(AttachVms(manifest, *client));
  RETURN_IF_ERROR(wait_until(std::bind_front(CheckReadiness, std::cref(manifest))));
  return ConfigureInternetDevice(manifest);
}

}  // namespace shardnat::cluster
