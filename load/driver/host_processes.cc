#include "load/driver/host_processes.h"

#include <fcntl.h>
#include <toml++/toml.h>

#include <csignal>
#include <sstream>

#include "admin/client.h"
#include "base/status.h"
#include "os/file.h"

namespace shardnat::load {
namespace {

constexpr Duration kExitTimeout = 2min;
// Host N listens on port kFirstHostPort + N, below the ephemeral ports.
constexpr uint32_t kFirstHostPort = 10'000;
constexpr uint32_t kMaxProcessCount = 32'768 - kFirstHostPort;
constexpr int64_t kTotalFlowCapacity = 1 << 22;
constexpr int64_t kMinFlowCapacity = 1 << 16;

HostId GetHostId(uint32_t host) { return HostId{kFirstSimulatedId + host}; }

// Unlike os::WriteFileAtomically(), does not wait for the disk.
absl::Status WritePrivateFile(const std::filesystem::path& path, std::string_view content) {
  ASSIGN_OR_RETURN(const os::FileDescriptor file,
                   os::OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC, os::kPrivateFileMode));
  return os::WriteAll(file, content, path.native());
}

absl::StatusOr<nlohmann::json> ReadReport(const std::filesystem::path& admin_socket) {
  return admin::SendRequest(admin_socket, {}, {.path = "/v1/status"});
}

}  // namespace

HostProcesses::~HostProcesses() {
  for (const auto& [host, process] : processes_) {
    if (os::IsAlive(process)) killpg(process.pid, SIGKILL);
  }
  for (const auto& [host, process] : processes_) os::WaitForExit(process, kExitTimeout);
  std::error_code ignored_error;
  std::filesystem::remove_all(config_.directory, ignored_error);
}

absl::Status HostProcesses::StartHost(uint32_t host, const VmNetwork& network) {
  if (host >= kMaxProcessCount) {
    return MakeInvalidArgument("--host-processes supports at most {} hosts", kMaxProcessCount);
  }
  RETURN_IF_ERROR(os::CreateDirectories(config_.directory));
  RETURN_IF_ERROR(os::CreateDirectories(config_.log_directory));
  const wire::KeyRing keys = wire::DeriveNodeKeys(config_.fabric.cluster_keys,
                                                  wire::PeerKind::kHost, ToNumber(GetHostId(host)));
  RETURN_IF_ERROR(WritePrivateFile(GetPath(host, "key"), wire::FormatKeyRing(keys)));
  RETURN_IF_ERROR(WritePrivateFile(GetPath(host, "toml"), CreateConfig(host, network)));
  const os::Command command{{std::filesystem::read_symlink("/proc/self/exe"), "host", "run",
                             "--config", GetPath(host, "toml")},
                            config_.fabric.network_namespace};
  ASSIGN_OR_RETURN(processes_[host], os::StartDaemon(command, GetLogPath(host)));
  unready_hosts_.insert(host);
  return absl::OkStatus();
}

absl::Status HostProcesses::CheckReadiness() {
  for (; !unready_hosts_.empty(); unready_hosts_.erase(unready_hosts_.begin())) {
    const uint32_t host = *unready_hosts_.begin();
    if (!os::IsAlive(processes_.at(host))) {
      return MakeFailedPrecondition("a host agent has exited; see {}", GetLogPath(host).native());
    }
    const absl::StatusOr<nlohmann::json> report = ReadReport(GetPath(host, "sock"));
    if (!report.ok() || !report->value("ready", false) || !report->at("link_problems").empty()) {
      return absl::UnavailableError(ToString(GetHostId(host)) + " has not reached its routers");
    }
  }
  return absl::OkStatus();
}

CounterMap HostProcesses::ReadDropCounters() const {
  CounterMap drops;
  for (const auto& [host, process] : processes_) {
    const absl::StatusOr<nlohmann::json> report = ReadReport(GetPath(host, "sock"));
    if (report.ok()) AddCounters(report->at("drops").get<CounterMap>(), drops);
  }
  return drops;
}

std::filesystem::path HostProcesses::GetPath(uint32_t host, std::string_view extension) const {
  return config_.directory / fmt::format("{}.{}", ToString(GetHostId(host)), extension);
}

std::filesystem::path HostProcesses::GetLogPath(uint32_t host) const {
  return config_.log_directory / GetPath(host, "log").filename();
}

std::string HostProcesses::CreateConfig(uint32_t host, const VmNetwork& network) {
  const FabricAccess& fabric = config_.fabric;
  const Endpoint listen{fabric.host_address, static_cast<uint16_t>(kFirstHostPort + host)};
  toml::array routers;
  for (const wire::RouterAddress& router : fabric.routers) {
    routers.push_back(
        toml::table{{"id", ToString(router.id)}, {"endpoint", ToString(router.endpoint)}});
  }
  toml::array vms;
  for (const uint32_t index : config_.population.hosts[host].vms) {
    const Vm& vm = config_.population.vms[index];
    attachments_.push_back(tunnel::IssueToken(
        fabric.cluster_keys.back(),
        {VmId{config_.first_vm_id + index}, GetTenantId(vm.tenant), vm.address, GetHostId(host)},
        listen));
    vms.push_back(toml::table{{"device", VmNetwork::GetDeviceName(index)},
                              {"network_namespace", network.GetNamespacePath().native()},
                              {"attachment", tunnel::FormatToken(attachments_.back())}});
  }
  const wire::LinkSettings& link = fabric.link;
  std::ostringstream text;
  text << toml::table{
      {"id", ToString(GetHostId(host))},
      {"listen", ToString(listen)},
      {"key_file", GetPath(host, "key").filename().native()},
      {"admin", toml::table{{"socket", GetPath(host, "sock").filename().native()}}},
      {"placement", toml::table{{"map_delay", FormatDuration(config_.map_delay)}}},
      // All hosts share one interface and this machine's memory, and none restarts.
      {"underlay", toml::table{{"mtu", static_cast<int64_t>(link.underlay_mtu)}, {"xdp", false}}},
      {"bpf_directory", "."},
      {"flow_capacity", std::max<int64_t>(kTotalFlowCapacity / std::ssize(config_.population.hosts),
                                          kMinFlowCapacity)},
      {"failover", toml::table{{"max_packet_age", FormatDuration(link.max_packet_age)},
                               {"link_health_period", FormatDuration(link.health_period)}}},
      {"routers", std::move(routers)},
      {"vms", std::move(vms)}};
  return text.str();
}

}  // namespace shardnat::load
