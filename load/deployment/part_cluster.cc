#include "load/deployment/part_cluster.h"

#include "base/status.h"
#include "cluster/network_commands.h"
#include "load/deployment/overlay.h"
#include "os/file.h"

namespace shardnat::load {
namespace {

// BFD's packets wait for the overlay's threads on both machines.
constexpr Duration kPartBfdInterval = 100ms;

absl::Status CheckNodeCount(const Layout& layout, int LayoutPart::*count, int expected_count,
                            std::string_view name) {
  if (layout.SumCounts(count) == expected_count) return absl::OkStatus();
  return MakeInvalidArgument("the layout has {} {}, but the workload needs {}",
                             layout.SumCounts(count), name, expected_count);
}

absl::Status ShareSecrets(PartGroup& parts, const cluster::Manifest& manifest) {
  for (const auto& path : {manifest.GetClusterKeyPath(), manifest.GetAdminTokenPath()}) {
    ASSIGN_OR_RETURN(std::string secret, os::ReadFile(path));
    secret = parts.GatherMessages(parts.IsCoordinator() ? secret : "").front();
    RETURN_IF_ERROR(parts.GetStatus());
    RETURN_IF_ERROR(os::WriteFileAtomically(path, secret, os::kPrivateFileMode));
  }
  return absl::OkStatus();
}

// The guest forwards for its servers, as the border router does in a cluster on one machine.
absl::Status RouteServerTraffic(const cluster::Manifest& manifest, size_t part_index) {
  const std::filesystem::path guest = manifest.GetNamespacePath(GetGuestName(part_index));
  const cluster::Machine border = manifest.GetMachines(cluster::MachineKind::kBorder).front();
  RETURN_IF_ERROR(cluster::SetNetworkParameter(guest, "ipv4/ip_forward", "1"));
  return cluster::RunIpCommands(
      guest, fmt::format("route add {} via {}\n", ToString(cluster::kPublicPrefix),
                         ToString(border.address)));
}

}  // namespace

absl::StatusOr<cluster::LocalCluster> CreatePartCluster(
    const Layout& layout, PartGroup& parts, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options) {
  RETURN_IF_ERROR(
      CheckNodeCount(layout, &LayoutPart::router_count, options.router_count, "routers"));
  RETURN_IF_ERROR(CheckNodeCount(layout, &LayoutPart::shard_count, options.shard_count,
                                 "shards with the spare ones"));
  options.etcd_member_count = layout.SumCounts(&LayoutPart::etcd_member_count);
  options.bfd_interval = kPartBfdInterval;
  for (int index = 0; index < options.shard_count; ++index) {
    options.settings.push_back(
        fmt::format("shard-{}:failure_domain={}", index,
                    layout.parts[layout.FindPart({Role::kShard, index})].failure_domain));
  }
  RETURN_IF_ERROR(cluster::ValidateClusterOptions(options));
  cluster::Manifest manifest = cluster::CreateManifest(state_directory, options);
  for (size_t part = 0; part < parts.GetCount(); ++part)
    manifest.AddMachine(cluster::MachineKind::kGuest, GetGuestName(part));
  for (cluster::Machine& machine : manifest.machines) {
    machine.is_remote = machine.kind != cluster::MachineKind::kOperator &&
                        FindPartOfMachine(layout, machine) != parts.GetIndex();
  }
  ASSIGN_OR_RETURN(cluster::LocalCluster cluster, cluster::LocalCluster::CreatePart(manifest));
  absl::Status status = RouteServerTraffic(manifest, parts.GetIndex());
  if (status.ok()) status = ShareSecrets(parts, manifest);
  if (status.ok()) return cluster;
  cluster.Destroy().IgnoreError();  // The first error names the cause.
  return status;
}

}  // namespace shardnat::load
