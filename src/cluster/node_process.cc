#include "cluster/node_process.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "admin/client.h"
#include "admin/token.h"
#include "base/status.h"
#include "cluster/border_router.h"
#include "cluster/network.h"
#include "cluster/node_settings.h"
#include "config/node_config.h"
#include "os/network_namespace.h"
#include "os/polling.h"
#include "os/scheduling.h"

namespace shardnat::cluster {
namespace {

// Loading an XDP program takes several seconds on a busy machine.
constexpr Duration kStartTimeout = 30s;
constexpr Duration kShardStartTimeout = 3s;
constexpr Duration kNodePollInterval = 10ms;

// A takeover waits for etcd, so it runs at the nodes' default priority.
int GetEtcdNice() { return config::ProcessSettings().nice; }

std::vector<std::string> GetEtcdArguments(const Manifest& manifest, const Machine& machine) {
  std::vector<std::string> members;
  for (const Machine& member : manifest.GetMachines(MachineKind::kEtcd)) {
    members.push_back(member.name + "=" + member.GetUrl(kEtcdPeerPort));
  }
  const std::string client_url = machine.GetUrl(kEtcdClientPort);
  const std::string peer_url = machine.GetUrl(kEtcdPeerPort);
  return {"env",
          "NO_PROXY=*",
          "nice",
          fmt::format("-n{}", GetEtcdNice()),
          "etcd",
          "--name=" + machine.name,
          "--data-dir=" + (manifest.GetNodeDirectory(machine) / "data").native(),
          "--listen-client-urls=" + client_url,
          "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + peer_url,
          "--initial-advertise-peer-urls=" + peer_url,
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          "--heartbeat-interval=50",
          "--election-timeout=500",
          "--pre-vote",
          "--auto-compaction-mode=revision",
          "--auto-compaction-retention=1000",
          "--logger=zap",
          "--log-level=warn"};
}

std::vector<std::string> GetNodeArguments(const Manifest& manifest, const Machine& machine,
                                          std::span<const std::string> settings) {
  std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe"),
                                        std::string(GetName(machine.kind)), "run", "--config",
                                        manifest.GetConfigPath(machine)};
  if (machine.kind == MachineKind::kHost) {
    arguments.insert(arguments.begin(),
                     {"env", "RUNTIME_DIRECTORY=" + GetRuntimeDirectory(manifest).native()});
  }
  for (const std::string& setting : GetNodeSettings(manifest, machine)) {
    arguments.push_back("--set=" + setting);
  }
  for (const std::string& setting : settings) arguments.push_back("--set=" + setting);
  return arguments;
}

}  // namespace

absl::Status StartNodeProcess(const Manifest& manifest, Machine& machine,
                              std::span<const std::string> settings) {
  if (machine.kind == MachineKind::kBorder) {
    ASSIGN_OR_RETURN(machine.process, StartBird(manifest, machine));
    return absl::OkStatus();
  }
  if (machine.kind == manifest.GetBgpSpeakerKind() && !os::IsAlive(machine.routing_daemon)) {
    ASSIGN_OR_RETURN(machine.routing_daemon, StartBird(manifest, machine));
  }
  const os::Command command{machine.kind == MachineKind::kEtcd
                                ? GetEtcdArguments(manifest, machine)
                                : GetNodeArguments(manifest, machine, settings),
                            machine.network_namespace};
  ASSIGN_OR_RETURN(machine.process, os::StartDaemon(command, manifest.GetLogPath(machine)));
  if (machine.kind == MachineKind::kEtcd) {
    os::SetSessionNice(machine.process.pid, GetEtcdNice()).IgnoreError();  // Needs CAP_SYS_NICE.
  }
  return absl::OkStatus();
}

absl::Status CheckNodeIsAlive(const Manifest& manifest, const Machine& machine) {
  if (os::IsAlive(machine.process)) return absl::OkStatus();
  const std::string log_path = manifest.GetLogPath(machine);
  ASSIGN_OR_RETURN(std::string last_lines, os::RunCommand({{"tail", "-n3", log_path}}));
  absl::StripAsciiWhitespace(&last_lines);
  return MakeFailedPrecondition("{} has exited; {} ends with:\n{}", machine.name, log_path,
                                last_lines);
}

absl::Status CheckApiIsReady(const Manifest& manifest, const Machine& machine) {
  ASSIGN_OR_RETURN(const std::string token, admin::ReadTokenFile(manifest.GetApiTokenPath()));
  return os::RunInNetworkNamespace(machine.network_namespace, [&] {
    const absl::Status status =
        admin::SendRequest(Endpoint{machine.address, kApiPort}, {token}, {"/v1/hosts"}).status();
    if (status.ok()) return absl::OkStatus();
    return absl::UnavailableError(machine.name + ": " + std::string(status.message()));
  });
}

absl::Status WaitForNodeStart(const Manifest& manifest, const Machine& machine) {
  const bool is_api = machine.kind == MachineKind::kApi;
  if (!machine.RunsShardnat() && !is_api) return absl::OkStatus();
  // These two do not answer without etcd.
  const Duration timeout =
      machine.kind == MachineKind::kShard || is_api ? kShardStartTimeout : kStartTimeout;
  const absl::Status status = os::RetryWhileUnavailable(timeout, kNodePollInterval, [&] {
    RETURN_IF_ERROR(CheckNodeIsAlive(manifest, machine));
    if (is_api) return CheckApiIsReady(manifest, machine);
    return admin::SendRequest(manifest.GetAdminSocketPath(machine), {}, {"/v1/status"}).status();
  });
  return absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
}

}  // namespace shardnat::cluster
