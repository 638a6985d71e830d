#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>

#include "cluster/border_router.h"
#include "cluster/network.h"
#include "cluster/node_files.h"
#include "cluster/node_process.h"
#include "cluster/prerequisites.h"
#include "cluster/startup.h"
#include "operations/operator_config.h"
#include "os/deferred_interrupts.h"
#include "os/file.h"
#include "os/polling.h"
#include "os/system_error.h"

namespace shardnat::cluster {
namespace {

using std::filesystem::path;

constexpr Duration kExitTimeout = 120s;

// Serializes the changes to a cluster between threads and processes.
absl::StatusOr<os::FileDescriptor> LockDirectory(const path& state_directory) {
  ASSIGN_OR_RETURN(os::FileDescriptor lock, os::OpenFile(state_directory, O_RDONLY | O_DIRECTORY));
  RETURN_IF_ERROR(os::CheckSystemCall(TEMP_FAILURE_RETRY(flock(lock.Get(), LOCK_EX)),
                                      "cannot lock {}", state_directory.native()));
  return lock;
}

// Saves the manifest even if `update` fails, so that whatever it created can be cleaned up.
absl::Status UpdateManifest(const path& state_directory,
                            const std::function<absl::Status(Manifest&)>& update) {
  ASSIGN_OR_RETURN(const os::FileDescriptor lock, LockDirectory(state_directory));
  ASSIGN_OR_RETURN(Manifest manifest, LoadManifest(state_directory));
  absl::Status status = update(manifest);
  status.Update(SaveManifest(manifest));
  return status;
}

// The manifest comes last, so that an interrupted removal can be repeated.
std::vector<path> GetClusterFiles(const Manifest& manifest) {
  return {operations::GetOperatorConfigPath(manifest.state_directory), manifest.GetNodesDirectory(),
          GetManifestPath(manifest.state_directory)};
}

absl::Status RemoveCluster(const Manifest& manifest) {
  RETURN_IF_ERROR(DestroyNetwork(manifest));
  for (const path& file : GetClusterFiles(manifest)) {
    std::error_code error;
    std::filesystem::remove_all(file, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot remove " + file.native());
  }
  return absl::OkStatus();
}

// Removes the remains of a cluster with no live process, as after a reboot, and nothing else.
absl::Status ClearStateDirectory(const Manifest& manifest) {
  if (const auto previous = LoadManifest(manifest.state_directory); previous.ok()) {
    if (std::any_of(previous->machines.begin(), previous->machines.end(),
                    [](const Machine& machine) { return os::IsAlive(machine.process); })) {
      return MakeError(absl::StatusCode::kAlreadyExists,
                       "a cluster is already running in {}; run `shardnat cluster down`, or choose "
                       "another --state-dir",
                       manifest.state_directory.native());
    }
    RETURN_IF_ERROR(RemoveCluster(*previous));
  }
  for (const path& file : GetClusterFiles(manifest)) {
    if (std::filesystem::exists(file)) {
      return MakeError(
          absl::StatusCode::kAlreadyExists,
          "{} is not part of a local cluster; remove it, or choose another --state-dir",
          file.native());
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Machine> FindNode(const Manifest& manifest, std::string_view name) {
  ASSIGN_OR_RETURN(Machine machine, manifest.FindMachine(name));
  if (!machine.RunsNode()) return MakeInvalidArgument("{} is a namespace without a node", name);
  return machine;
}

absl::StatusOr<Machine> SignalNode(const path& state_directory, std::string_view name,
                                   int signal_number) {
  ASSIGN_OR_RETURN(const Manifest manifest, LoadManifest(state_directory));
  ASSIGN_OR_RETURN(Machine machine, FindNode(manifest, name));
  if (!os::IsAlive(machine.process)) {
    return MakeFailedPrecondition("{0} is not running; start it with `shardnat cluster start {0}`",
                                  name);
  }
  RETURN_IF_ERROR(os::SendSignal(machine.process, signal_number));
  return machine;
}

absl::Status SetIsolated(const Manifest& manifest, const Machine& machine, bool is_isolated) {
  ASSIGN_OR_RETURN(const UnderlaySwitch underlay, UnderlaySwitch::Open(manifest));
  underlay.SetIsolated(machine, is_isolated);
  return absl::OkStatus();
}

absl::Status WaitForNodeExit(const Machine& machine) {
  if (os::WaitForExit(machine.process, kExitTimeout)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDeadlineExceeded, "{} has not exited after {}", machine.name,
                   FormatDuration(kExitTimeout));
}

// Leaves nothing behind if `build` fails.
absl::Status BuildCluster(const Manifest& manifest, const std::function<absl::Status()>& build) {
  RETURN_IF_ERROR(CheckPrerequisites());
  RETURN_IF_ERROR(os::CreateDirectories(manifest.state_directory));
  ASSIGN_OR_RETURN(const os::FileDescriptor lock, LockDirectory(manifest.state_directory));
  RETURN_IF_ERROR(ClearStateDirectory(manifest));
  const os::DeferredInterrupts interrupts;
  absl::Status status = build();
  if (!status.ok()) RemoveCluster(manifest).IgnoreError();  // The first error names the cause.
  return status;
}

}  // namespace

absl::StatusOr<LocalCluster> LocalCluster::Create(const path& state_directory,
                                                  const ClusterOptions& options) {
  RETURN_IF_ERROR(ValidateClusterOptions(options));
  Manifest manifest = CreateManifest(state_directory, options);
  RETURN_IF_ERROR(BuildCluster(manifest, [&] {
    const os::DeferredInterrupts interrupts;
    return StartCluster(manifest, [&] { return interrupts.IsPending(); });
  }));
  return LocalCluster(manifest.state_directory);
}

absl::StatusOr<LocalCluster> LocalCluster::CreatePart(const Manifest& manifest) {
  RETURN_IF_ERROR(BuildCluster(manifest, [&] { return PrepareCluster(manifest); }));
  return LocalCluster(manifest.state_directory);
}

absl::StatusOr<LocalCluster> LocalCluster::Open(const path& state_directory) {
  ASSIGN_OR_RETURN(const Manifest manifest, LoadManifest(state_directory));
  RETURN_IF_ERROR(CheckUserIsRoot());
  return LocalCluster(manifest.state_directory);
}

absl::Status LocalCluster::Destroy() const {
  ASSIGN_OR_RETURN(const os::FileDescriptor lock, LockDirectory(state_directory_));
  ASSIGN_OR_RETURN(const Manifest manifest, GetManifest());
  return RemoveCluster(manifest);
}

absl::StatusOr<Manifest> LocalCluster::GetManifest() const {
  return LoadManifest(state_directory_);
}

absl::StatusOr<Machine> LocalCluster::AddGuestMachine(std::string_view name) const {
  RETURN_IF_ERROR(UpdateManifest(state_directory_, [&](Manifest& manifest) {
    if (manifest.FindMachine(name).ok()) return absl::OkStatus();
    manifest.AddMachine(MachineKind::kGuest, name);
    return ConnectLastMachine(manifest);
  }));
  ASSIGN_OR_RETURN(const Manifest manifest, GetManifest());
  return manifest.FindMachine(name);
}

absl::StatusOr<ShardId> LocalCluster::StartSpareShard() const {
  Machine machine;
  RETURN_IF_ERROR(UpdateManifest(state_directory_, [&](Manifest& manifest) {
    ClusterOptions options = manifest.options;
    ++options.shard_count;
    RETURN_IF_ERROR(ValidateClusterOptions(options));
    manifest.options = options;
    machine = manifest.AddMachine(MachineKind::kShard);
    RETURN_IF_ERROR(SaveManifest(manifest));
    RETURN_IF_ERROR(ConnectLastMachine(manifest));
    if (options.uses_bgp_fabric) RETURN_IF_ERROR(ReconfigureBorderRouter(manifest));
    RETURN_IF_ERROR(WriteNodeFiles(manifest, machine));
    return WriteOperatorConfig(manifest);
  }));
  RETURN_IF_ERROR(StartNode(machine.name));
  return static_cast<ShardId>(machine.index);
}

absl::Status LocalCluster::CrashNode(std::string_view name, bool is_silent) const {
  ASSIGN_OR_RETURN(const Manifest manifest, GetManifest());
  // Signal 0 only checks that the node is running.
  ASSIGN_OR_RETURN(const Machine machine, SignalNode(state_directory_, name, 0));
  if (is_silent) RETURN_IF_ERROR(SetIsolated(manifest, machine, true));
  RETURN_IF_ERROR(os::SendSignal(machine.process, SIGKILL));
  RETURN_IF_ERROR(WaitForNodeExit(machine));
  return is_silent ? ResetMachine(manifest, machine) : absl::OkStatus();
}

absl::Status LocalCluster::StopNode(std::string_view name) const {
  ASSIGN_OR_RETURN(const Machine machine, SignalNode(state_directory_, name, SIGCONT));
  RETURN_IF_ERROR(os::SendSignal(machine.process, SIGTERM));
  return WaitForNodeExit(machine);
}

absl::Status LocalCluster::PauseNode(std::string_view name) const {
  ASSIGN_OR_RETURN(const Machine machine, SignalNode(state_directory_, name, SIGSTOP));
  return os::RetryWhileUnavailable(kExitTimeout, 1ms, [&] {
    const bool is_running = os::IsAlive(machine.process) && !os::IsStopped(machine.process);
    return is_running ? absl::UnavailableError(machine.name + " has not stopped")
                      : absl::OkStatus();
  });
}

absl::Status LocalCluster::ResumeNode(std::string_view name) const {
  return SignalNode(state_directory_, name, SIGCONT).status();
}

absl::Status LocalCluster::StartNode(std::string_view name,
                                     std::span<const std::string> settings) const {
  RETURN_IF_ERROR(UpdateManifest(state_directory_, [&](Manifest& manifest) {
    RETURN_IF_ERROR(FindNode(manifest, name).status());
    Machine& machine = *std::find_if(manifest.machines.begin(), manifest.machines.end(),
                                     [&](const Machine& entry) { return entry.name == name; });
    if (os::IsAlive(machine.process)) {
      return MakeFailedPrecondition("{} is already running, as process {}", name,
                                    machine.process.pid);
    }
    RETURN_IF_ERROR(SetIsolated(manifest, machine, false));
    return StartNodeProcess(manifest, machine, settings);
  }));
  ASSIGN_OR_RETURN(const Manifest manifest, GetManifest());
  ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine(name));
  return WaitForNodeStart(manifest, machine);
}

absl::StatusOr<CutId> LocalCluster::CutLinks(std::span<const Link> links) const {
  CutId cut{};
  RETURN_IF_ERROR(UpdateManifest(state_directory_, [&](Manifest& manifest) {
    ASSIGN_OR_RETURN(const UnderlaySwitch underlay, UnderlaySwitch::Open(manifest));
    cut = CutId{manifest.next_cut_number++};
    return underlay.AddCut(cut, links);
  }));
  return cut;
}

absl::Status LocalCluster::RestoreLinks(CutId cut) const {
  return UpdateManifest(state_directory_, [&](Manifest& manifest) {
    ASSIGN_OR_RETURN(const UnderlaySwitch underlay, UnderlaySwitch::Open(manifest));
    underlay.RemoveCut(cut);
    return absl::OkStatus();
  });
}

}  // namespace shardnat::cluster
