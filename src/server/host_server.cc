#include "server/host_server.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>

#include "bpf/pin_directory.h"
#include "host/kernel/offload_device.h"
#include "os/clock.h"
#include "server/signals.h"

namespace shardnat::server {
namespace {

constexpr uint16_t kDefaultPort =
    7398;  // Below the ports of a shard or router on the same machine.
constexpr Duration kDiskPollInterval = 5ms;
constexpr Duration kRepairReportDuration = 10min;

// Returns the ids of the entries of `vms` that are not in `old_vms`.
std::set<VmId> FindChangedVms(const std::vector<config::VmConfig>& old_vms,
                              const std::vector<config::VmConfig>& vms) {
  std::set<VmId> ids;
  for (const config::VmConfig& vm : vms) {
    if (std::find(old_vms.begin(), old_vms.end(), vm) == old_vms.end())
      ids.insert(vm.attachment.vm);
  }
  return ids;
}

std::optional<tunnel::AttachmentToken> FindAttachment(const std::vector<config::VmConfig>& vms,
                                                      VmId id) {
  for (const config::VmConfig& vm : vms) {
    if (vm.attachment.vm == id) return vm.attachment;
  }
  return std::nullopt;
}

void ReportWarning(EventSink& events, const std::string& name, const absl::Status& status) {
  if (!status.ok())
    events.ReportEvent({Event::Severity::kWarning, name, std::string(status.message())});
}

// Empty if the agent has no such directory.
std::filesystem::path GetSavedMapPath(const config::HostConfig& config) {
  const char* directory = std::getenv("RUNTIME_DIRECTORY");
  return directory == nullptr ? "" : std::filesystem::path(directory) / (config.node.name + "-map");
}

// Shards send to the endpoint in a VM's attachment, so it must be the same after each start.
absl::Status CompleteListenEndpoint(config::HostConfig& config) {
  Endpoint& listen = config.node.listen;
  if (listen.port == 0) listen.port = kDefaultPort;
  if (listen.address != Ipv4Address{}) return absl::OkStatus();
  const host::HostConfig& core = config.core;
  const auto address =
      io::FindSourceAddress(core.slice_addresses ? core.slice_addresses->GetEndpoint(SliceId{0})
                                                 : core.routers.front().endpoint);
  if (!address.ok())
    return MakeFailedPrecondition("listen needs an address: {}",
                                  std::string(address.status().message()));
  listen.address = *address;
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<HostServer>> HostServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(config::HostConfig config, config::LoadHostConfig(source));
  RETURN_IF_ERROR(CompleteListenEndpoint(config));
  std::unique_ptr<HostServer> server(new HostServer(source, config));
  RETURN_IF_ERROR(server->StartAgent());
  return server;
}

absl::Status HostServer::UnloadDataPath(config::HostConfig config) {
  RETURN_IF_ERROR(CompleteListenEndpoint(config));
  // While this process has the socket, no agent can start.
  const absl::StatusOr<io::UdpSocket> socket = io::UdpSocket::Open(config.node.listen);
  if (!socket.ok()) {
    return MakeFailedPrecondition("stop the agent first: {}",
                                  std::string(socket.status().message()));
  }
  const absl::StatusOr<config::VmChanges> changes = config::VmChanges::Load(config.vm_changes_file);
  absl::Status status = DisconnectTunDevices(
      config.core.id, changes.value_or(config::VmChanges()).ApplyTo(config.vms));
  status.Update(
      host::KernelDataPath::Unload(config.node.bpf_directory / config.node.name, config.core.id));
  status.Update(changes.status());
  return status;
}

absl::Status HostServer::StartAgent() {
  const config::HostConfig& config = GetConfig();
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(changes_, config::VmChanges::Load(config.vm_changes_file));
  configured_vms_ = config.vms;
  send_clock_.emplace(config.send_clock_file, os::ReadClock(),
                      std::chrono::system_clock::now().time_since_epoch());
  saved_map_.emplace(GetSavedMapPath(config));
  const absl::StatusOr<placement::MapPointer> saved_map = saved_map_->Load();
  ReportWarning(GetEventSink(), "map_not_saved", saved_map.status());
  RunMaintenance();

  // The socket comes first, so that a second agent fails before it changes any table.
  ASSIGN_OR_RETURN(Worker* const worker, AddWorker(/*socket_count=*/1));
  const io::UdpSocket& socket = worker->GetTransport().GetSockets().front();
  socket.MeasureWaitTimes();
  socket.DisableGro();
  RETURN_IF_ERROR(LoadDataPath());
  RETURN_IF_ERROR(AddEventInput(*worker));
  auto agent = std::make_unique<host::HostAgent>(
      config.core,
      host::HostEnvironment{
          .listen = config.node.listen,
          .send_clock_offset = send_clock_->GetOffset(),
          .report_send_clock_offset = [this](Duration offset) { send_clock_->SetOffset(offset); },
          .saved_map = saved_map.value_or(nullptr),
          .report_map = [this](const placement::MapPointer& map) { saved_map_->SetMap(map); }},
      Random::CreateFromEntropy(), data_path_->tables(), data_path_->copies(), worker->GetSender(),
      GetEventSink(), *data_path_);
  ASSIGN_OR_RETURN(io::LinkMonitor monitor, io::LinkMonitor::Open());
  const auto report_repair = std::bind_front(&HostServer::ReportRepair, this);
  devices_.emplace(
      VmDeviceManager::Options{.host = config.core.id,
                               .mtu = wire::GetTunnelMtu(config.core.link.underlay_mtu),
                               .underlay_address = config.node.listen.address,
                               .run_on_worker = std::bind_front(&HostServer::RunOnWorker, this, 0),
                               .report_repair = report_repair},
      std::move(monitor), *data_path_, GetEventSink());
  RETURN_IF_ERROR(devices_->LoadVms(changes_.ApplyTo(config.vms), *agent));

  // Even new tables are complete now, so the programs can replace those of an earlier agent. The
  // underlay's come first: a flow's entry must see all packets after the VM's that has created it.
  underlay_.emplace(
      HostUnderlay::Options{config.node.listen.address, config.uses_xdp, report_repair},
      *data_path_, GetEventSink());
  RefreshUnderlay();
  devices_->ConnectDevices();
  return StartWorker(0, std::move(agent));
}

absl::Status HostServer::LoadDataPath() {
  const config::HostConfig& config = GetConfig();
  const absl::StatusOr<std::filesystem::path> directory =
      bpf::OpenPinDirectory(config.node.bpf_directory / config.node.name,
                            host::KernelDataPath::GetLayoutName(config.flow_capacity));
  ReportWarning(GetEventSink(), "flow_tables_not_stored", directory.status());
  ASSIGN_OR_RETURN(
      data_path_,
      host::KernelDataPath::Load(
          {.pin_directory = directory.value_or(""),
           .flow_capacity = config.flow_capacity,
           .copy_byte_count = config.core.slice_addresses ? 0 : config.core.link.replay_ring_bytes,
           .host = config.core.id}));
  return absl::OkStatus();
}

absl::Status HostServer::AddEventInput(Worker& worker) {
  const auto read_events = [this](Time now) {
    const bool is_drained =
        data_path_->ReadEvents([&](const host::AgentEvent& event, Bytes packet) {
          GetCore(0).HandleEvent(now, event, packet);
        });
    return is_drained ? InputState::kDrained : InputState::kBacklogged;
  };
  return worker.AddDatagramInput({.descriptor = data_path_->GetEventDescriptor(),
                                  .read_datagrams = read_events,
                                  .add_drop_counters = [](CounterMap&) {}});
}

void HostServer::RunMaintenance() {
  ReportWarning(GetEventSink(), "send_clock_not_saved", send_clock_->SaveIfDue(os::ReadClock()));
  ReportWarning(GetEventSink(), "map_not_saved", saved_map_->SaveIfChanged());
  if (underlay_) RefreshUnderlay();
  if (devices_) devices_->RunMaintenance(os::ReadClock());
  if (!changes_file_.HasFailed()) return;
  const std::lock_guard lock(mutex_);
  changes_.Save(changes_file_).IgnoreError();
}

void HostServer::RefreshUnderlay() {
  const std::lock_guard lock(underlay_mutex_);
  absl::Status status = underlay_->Refresh(underlay_config_);
  status.Update(data_path_->ConnectOffloadDevice());
  const std::string problem(status.message());
  const std::lock_guard report_lock(report_mutex_);
  if (std::exchange(kernel_report_.underlay_problem, problem) != problem) {
    ReportWarning(GetEventSink(), "underlay_not_attached", status);
  }
}

void HostServer::ReportRepair(std::string description) {
  GetEventSink().ReportEvent({Event::Severity::kWarning, "device_repaired", description});
  const std::lock_guard lock(report_mutex_);
  kernel_report_.recent_repair = std::move(description);
  repair_time_ = os::ReadClock();
}

HostServer::KernelReport HostServer::GetKernelReport() {
  const std::lock_guard lock(report_mutex_);
  if (os::ReadClock() > repair_time_ + kRepairReportDuration) kernel_report_.recent_repair.clear();
  return kernel_report_;
}

absl::StatusOr<host::HostStatus> HostServer::GetAgentStatus() {
  host::HostStatus status;
  RETURN_IF_ERROR(RunOnWorker(0, [&](host::HostAgent& agent, Time) {
    status = agent.GetStatus();
    for (auto& [attachment, state] : status.vms) {
      if (state == host::AttachmentState::kRejected || devices_->HasDevice(attachment.vm)) continue;
      state = host::AttachmentState::kNoDevice;
    }
  }));
  return status;
}

absl::Status HostServer::AddDeviceDropCounters(CounterMap& total) const {
  total["device_queue_full"] += host::ReadOffloadDropCount(GetConfig().core.id);
  return absl::OkStatus();
}

// No successor can start before this process has ended, so the worker runs until it can end.
// process.shutdown_timeout does not apply, because it would stop only the worker.
absl::Status HostServer::BeginShutdown() {
  while (changes_file_.HasPendingWrite() || send_clock_->GetFile().HasPendingWrite()) {
    if (WaitForSignal(kDiskPollInterval) == Signal::kTerminate) {
      return absl::CancelledError("a second signal interrupted the wait for state_directory");
    }
  }
  return absl::OkStatus();
}

bool HostServer::HasUnsavedState() const {
  return changes_file_.HasFailed() || send_clock_->GetFile().HasFailed();
}

absl::Status HostServer::AttachVm(const config::VmConfig& vm,
                                  const std::optional<tunnel::AttachmentToken>& replaced) {
  const std::lock_guard lock(mutex_);
  const VmId id = vm.attachment.vm;
  RETURN_IF_ERROR(CheckStateDirectory());
  const auto current = FindAttachment(changes_.ApplyTo(configured_vms_), id);
  if (replaced && current != replaced && current != vm.attachment) {
    return MakeError(absl::StatusCode::kAborted,
                     "the attachment of VM {} has been replaced or detached", ToNumber(id));
  }
  const bool is_refresh = replaced && replaced != vm.attachment;
  config::VmChanges changes = changes_;
  RETURN_IF_ERROR(is_refresh ? changes.RefreshVm(vm, configured_vms_)
                             : changes.AttachVm(vm, configured_vms_));
  const std::vector<config::VmConfig> vms = changes.ApplyTo(configured_vms_);
  RETURN_IF_ERROR(config::ValidateVms(GetConfig().core.id, vms));
  // The save comes first: a shard that has seen the attachment never returns to the previous one.
  absl::Status status = changes.Save(changes_file_);
  if (status.ok()) status = devices_->ApplyVms(vms, is_refresh ? std::set<VmId>() : std::set{id});
  if (status.ok()) {
    changes_ = changes;
  } else {
    changes_.Save(changes_file_).IgnoreError();
  }
  return status;
}

absl::Status HostServer::DetachVm(VmId vm, uint32_t max_move_counter, bool deletes_device) {
  const std::lock_guard lock(mutex_);
  const auto current = FindAttachment(changes_.ApplyTo(configured_vms_), vm);
  if (current && current->move_counter > max_move_counter) {
    return MakeError(absl::StatusCode::kNotFound,
                     "VM {} has move counter {}, above max_move_counter {}", ToNumber(vm),
                     current->move_counter, max_move_counter);
  }
  config::VmChanges changes = changes_;
  RETURN_IF_ERROR(changes.DetachVm(vm, configured_vms_));
  RETURN_IF_ERROR(CheckStateDirectory());
  RETURN_IF_ERROR(devices_->ApplyVms(changes.ApplyTo(configured_vms_), {},
                                     deletes_device ? std::optional(vm) : std::nullopt));
  changes_ = changes;
  ReportWarning(GetEventSink(), "vm_detach_not_saved", changes_.Save(changes_file_));
  return absl::OkStatus();
}

std::vector<config::VmConfig> HostServer::ListVms() {
  const std::lock_guard lock(mutex_);
  return changes_.ApplyTo(configured_vms_);
}

absl::StatusOr<config::NodeSettings> HostServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(config::HostConfig config, config::LoadHostConfig(source));
  RETURN_IF_ERROR(CompleteListenEndpoint(config));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(devices_->ApplyVms(changes_.ApplyTo(config.vms),
                                     FindChangedVms(configured_vms_, config.vms)));
  configured_vms_ = config.vms;
  {
    const std::lock_guard underlay_lock(underlay_mutex_);
    underlay_config_ = config.core;
  }
  RefreshUnderlay();  // A new router needs its interface before it can be selected.
  RETURN_IF_ERROR(PostToWorkers([config](host::HostAgent& agent, Time) {
    agent.SetKeys(config.core.host_keys);
    agent.SetRouters(config.core.routers);
  }));
  return config.node;
}

absl::Status HostServer::CheckStateDirectory() const {
  if (!GetConfig().vm_changes_file.empty()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "{} needs state_directory in its configuration to attach or detach a VM",
      GetConfig().node.name);
}

}  // namespace shardnat::server
