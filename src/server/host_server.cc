#include "server/host_server.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>

#include "os/clock.h"
#include "server/signals.h"

namespace shardnat::server {
namespace {

constexpr uint16_t kDefaultPort =
    7398;  // Below the ports of a shard or router on the same machine.
constexpr Duration kDiskPollInterval = 5ms;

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

absl::StatusOr<ConnectionMemory> OpenRuntimeFile(const std::string& node_name) {
  const char* directory = std::getenv("RUNTIME_DIRECTORY");
  if (directory == nullptr) return MakeFailedPrecondition("RUNTIME_DIRECTORY is not set");
  return OpenConnectionMemory(std::filesystem::path(directory) / (node_name + "-flows"));
}

// Beside the flow table, whose flows it serves. Empty if the agent has no such directory.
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
  RETURN_IF_ERROR(StartDescriptorStore());
  RunMaintenance();

  std::vector<io::UdpSocket> sockets;
  ASSIGN_OR_RETURN(io::UdpSocket socket,
                   io::UdpSocket::Reopen(config.node.listen, config.node.socket_buffer_bytes,
                                         inherited_descriptors_));
  socket.SetReadByteLimit(io::kReadByteLimit);
  socket.MeasureWaitTimes();
  sockets.push_back(std::move(socket));
  ASSIGN_OR_RETURN(Worker* const worker,
                   AddWorker(std::make_unique<io::UdpTransport>(std::move(sockets))));
  RETURN_IF_ERROR(worker->GetTransport().OpenFlowSockets());
  VmSwitch& vm_switch = switch_.emplace(*worker, GetEventSink(), connection_memory_);
  auto agent = std::make_unique<host::HostAgent>(
      config.core,
      host::HostEnvironment{
          .listen = config.node.listen,
          .send_clock_offset = send_clock_->GetOffset(),
          .report_send_clock_offset = [this](Duration offset) { send_clock_->SetOffset(offset); },
          .saved_map = saved_map.value_or(nullptr),
          .report_map = [this](const placement::MapPointer& map) { saved_map_->SetMap(map); },
          .flow_memory = connection_memory_.flows},
      Random::CreateFromEntropy(), worker->GetSender(), GetEventSink(), vm_switch);
  ASSIGN_OR_RETURN(devices_, OpenDevices(changes_.ApplyTo(config.vms), /*required_vms=*/{}));
  inherited_descriptors_.clear();
  StoreDescriptors();
  std::map<VmId, uint64_t> read_counts;
  for (const auto& [id, vm] : devices_) read_counts[id] = vm.device->GetReadCounter();
  connection_memory_.EraseOutdatedConnections(read_counts);
  RETURN_IF_ERROR(vm_switch.SetVms(devices_, *agent));
  RETURN_IF_ERROR(StartWorker(0, std::move(agent)));
  // It enters each VM's network namespace, for which the queued packets must not wait.
  device_drops_.SetDevices(devices_);
  return absl::OkStatus();
}

absl::Status HostServer::StartDescriptorStore() {
  const std::string name = "shardnat-" + GetConfig().node.name;
  inherited_descriptors_ = io::DescriptorStore::TakeDescriptors(name);
  absl::StatusOr<ConnectionMemory> memory = OpenRuntimeFile(GetConfig().node.name);
  ReportWarning(GetEventSink(), "flow_tables_not_stored", memory.status());
  if (!memory.ok()) memory = MapConnectionMemory(inherited_descriptors_);
  ASSIGN_OR_RETURN(connection_memory_, std::move(memory));
  auto store = io::DescriptorStore::Start(name, connection_memory_.file.Get());
  ReportWarning(GetEventSink(), "descriptors_not_stored", store.status());
  if (store.ok()) descriptor_store_ = *std::move(store);
  return absl::OkStatus();
}

void HostServer::StoreDescriptors() {
  if (!descriptor_store_) return;
  std::vector descriptors = {GetWorker(0).GetTransport().GetSockets().front().GetDescriptor()};
  for (const auto& [id, vm] : devices_) descriptors.push_back(vm.device->GetDescriptor());
  ReportWarning(GetEventSink(), "descriptors_not_stored",
                descriptor_store_->SetDescriptors(descriptors));
}

void HostServer::RunMaintenance() {
  ReportWarning(GetEventSink(), "send_clock_not_saved", send_clock_->SaveIfDue(os::ReadClock()));
  ReportWarning(GetEventSink(), "map_not_saved", saved_map_->SaveIfChanged());
  // A device's packets have no arrival time, so the expiry bounds their age, also after a pause.
  if (descriptor_store_) descriptor_store_->SetExpiry(GetConfig().core.link.max_packet_age);
  if (!changes_file_.HasFailed()) return;
  const std::lock_guard lock(mutex_);
  changes_.Save(changes_file_).IgnoreError();
}

// No successor can start before this process has ended, so the worker forwards until it can end.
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
  config::VmChanges changes = changes_;
  RETURN_IF_ERROR(replaced ? changes.RefreshVm(vm, configured_vms_)
                           : changes.AttachVm(vm, configured_vms_));
  const std::vector<config::VmConfig> vms = changes.ApplyTo(configured_vms_);
  RETURN_IF_ERROR(config::ValidateVms(GetConfig().core.id, vms));
  // The save comes first: a shard that has seen the attachment never returns to the previous one.
  absl::Status status = changes.Save(changes_file_);
  if (status.ok()) status = ApplyVms(vms, replaced ? std::set<VmId>() : std::set{id});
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
  std::optional<config::DeviceLocation> deleted_device;
  if (deletes_device && devices_.contains(vm) && devices_.at(vm).IsCurrent()) {
    deleted_device = devices_.at(vm).config.device;
  }
  RETURN_IF_ERROR(ApplyVms(changes.ApplyTo(configured_vms_), {}));
  changes_ = changes;
  if (deleted_device) {
    ReportWarning(GetEventSink(), "vm_device_not_deleted", DeleteCreatedDevice(*deleted_device));
  }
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
  RETURN_IF_ERROR(
      ApplyVms(changes_.ApplyTo(config.vms), FindChangedVms(configured_vms_, config.vms)));
  configured_vms_ = config.vms;
  RETURN_IF_ERROR(PostToWorkers([config](host::HostAgent& agent, Time) {
    agent.SetKeys(config.core.host_keys);
    agent.SetRouters(config.core.routers);
  }));
  return config.node;
}

absl::StatusOr<VmDeviceMap> HostServer::OpenDevices(const std::vector<config::VmConfig>& vms,
                                                    const std::set<VmId>& required_vms) {
  RETURN_IF_ERROR(config::ValidateVms(GetConfig().core.id, vms));
  const size_t mtu = wire::GetTunnelMtu(GetConfig().core.link.underlay_mtu);
  VmDeviceMap devices;
  for (const config::VmConfig& vm : vms) {
    const auto reusable = std::find_if(devices_.begin(), devices_.end(), [&](const auto& entry) {
      return entry.second.config.device == vm.device && entry.second.IsCurrent();
    });
    absl::StatusOr<VmDevice> device =
        reusable != devices_.end()
            ? VmDevice{vm, reusable->second.device, reusable->second.namespace_inode}
            : OpenVmDevice(vm, mtu, inherited_descriptors_);
    if (device.ok()) {
      devices[vm.attachment.vm] = *std::move(device);
    } else if (required_vms.contains(vm.attachment.vm)) {
      return device.status();
    } else {
      GetEventSink().ReportEvent(
          {Event::Severity::kError, "vm_device_failed", std::string(device.status().message())});
    }
  }
  return devices;
}

absl::Status HostServer::ApplyVms(const std::vector<config::VmConfig>& vms,
                                  const std::set<VmId>& required_vms) {
  ASSIGN_OR_RETURN(VmDeviceMap devices, OpenDevices(vms, required_vms));
  absl::Status status;
  RETURN_IF_ERROR(RunOnWorker(0, [&](host::HostAgent& agent, Time) {
    status = switch_->SetVms(devices, agent);
    if (!status.ok()) status.Update(switch_->SetVms(devices_, agent));
  }));
  // Closing a device is slow, so the last reference is dropped here and not on the worker.
  if (status.ok()) devices_ = std::move(devices);
  device_drops_.SetDevices(devices_);
  StoreDescriptors();
  return status;
}

absl::Status HostServer::CheckStateDirectory() const {
  if (!GetConfig().vm_changes_file.empty()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "{} needs state_directory in its configuration to attach or detach a VM",
      GetConfig().node.name);
}

}  // namespace shardnat::server
