#include "host/kernel/kernel_data_path.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <atomic>

#include "absl/strings/numbers.h"
#include "base/random.h"
#include "base/status.h"
#include "host/kernel/offload_device.h"
#include "io/network_interface.h"
#include "os/clock.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetHostPrograms();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::host {
namespace {

using os::CheckSystemCall;

constexpr const char* kXdpLinkPrefix = "xdp_link_";
// Unusual, because all filters of one priority must be of one kind.
constexpr uint32_t kTunFilterPriority = 83;

// In the order of HostTables::Spans.
constexpr std::array kTableNames = {"hosts",        "vms",         "flow_shares", "flow_slots",
                                    "flow_buckets", "check_times", "counters"};

// Calls `visit(span, map_name)` for each table.
void ForEachTable(HostTables::Spans& spans, const auto& visit) {
  size_t index = 0;
  std::apply([&](auto&... entries) { (visit(entries, kTableNames.at(index++)), ...); }, spans);
}

bpf::TcFilter GetTunFilter(uint32_t tun_index) {
  return {tun_index, bpf::TcFilter::Hook::kEgress, kTunFilterPriority};
}

// It receives nothing.
absl::StatusOr<os::FileDescriptor> OpenPacketSocket() {
  os::FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  RETURN_IF_ERROR(
      CheckSystemCall(descriptor.Get(), "cannot open a packet socket, which needs CAP_NET_RAW"));
  // A packet counts against the buffer while a device's qdisc holds it. Only the qdiscs may limit
  // those, or one VM with a bandwidth limit would take the buffer from all others.
  constexpr int kSendBufferBytes = INT32_MAX / 2;
  RETURN_IF_ERROR(CheckSystemCall(setsockopt(descriptor.Get(), SOL_SOCKET, SO_SNDBUFFORCE,
                                             &kSendBufferBytes, sizeof(kSendBufferBytes)),
                                  "cannot set SO_SNDBUFFORCE, which needs CAP_NET_ADMIN"));
  return descriptor;
}

// A link that is only unpinned stays attached for some milliseconds.
void DeleteXdpLink(const std::filesystem::path& path) {
  const os::FileDescriptor link(bpf_obj_get(path.c_str()));
  if (link.IsValid()) bpf_link_detach(link.Get());
  unlink(path.c_str());
}

// Returns the paths of the pinned XDP links, by interface index.
std::map<uint32_t, std::filesystem::path> ListXdpLinks(
    const std::filesystem::path& node_directory) {
  std::map<uint32_t, std::filesystem::path> links;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(node_directory, error)) {
    const std::string name = entry.path().filename();
    uint32_t index = 0;
    if (name.starts_with(kXdpLinkPrefix) &&
        absl::SimpleAtoi(name.substr(strlen(kXdpLinkPrefix)), &index)) {
      links[index] = entry.path();
    }
  }
  return links;
}

absl::Status DeleteFilters(uint32_t interface_index, HostId host) {
  ASSIGN_OR_RETURN(const IngressFilters filters, IngressFilters::Read(interface_index, host));
  return filters.DeleteOwnFilters();
}

}  // namespace

std::string KernelDataPath::GetLayoutName(uint32_t flow_capacity) {
  return fmt::format("v{}-{}", kTableVersion, flow_capacity);
}

absl::StatusOr<std::unique_ptr<KernelDataPath>> KernelDataPath::Load(const Options& options) {
  std::unique_ptr<KernelDataPath> data_path(new KernelDataPath(options));
  RETURN_IF_ERROR(data_path->LoadObject());
  RETURN_IF_ERROR(data_path->MapTables());
  ASSIGN_OR_RETURN(data_path->packet_socket_, OpenPacketSocket());
  RETURN_IF_ERROR(data_path->OpenCommandDevice());
  data_path->event_reader_ =
      ring_buffer__new(data_path->GetEventDescriptor(), HandleRecord, data_path.get(), nullptr);
  RETURN_IF_ERROR(CheckSystemCall(data_path->event_reader_ == nullptr ? -1 : 0,
                                  "cannot map the agent's BPF ring buffer"));
  return data_path;
}

absl::Status KernelDataPath::Unload(const std::filesystem::path& node_directory, HostId host) {
  for (const auto& [index, path] : ListXdpLinks(node_directory)) DeleteXdpLink(path);
  absl::Status status;
  for (const IngressRole role : {IngressRole::kVmDevice, IngressRole::kUnderlay}) {
    for (const uint32_t index : ListInterfaces(host, role))
      status.Update(DeleteFilters(index, host));
  }
  DeleteOffloadDevice(host);
  std::error_code error;
  remove_all(node_directory, error);
  if (!error) return status;
  return MakeFailedPrecondition("cannot remove {}: {}", node_directory.native(), error.message());
}

std::set<uint32_t> KernelDataPath::ListInterfaces(HostId host, IngressRole role) {
  std::set<uint32_t> indexes;
  struct if_nameindex* interfaces = if_nameindex();
  for (const auto* entry = interfaces; entry != nullptr && entry->if_index != 0; ++entry) {
    const absl::StatusOr<IngressFilters> filters = IngressFilters::Read(entry->if_index, host);
    if (filters.ok() && filters->FindOwnRole() == role) indexes.insert(entry->if_index);
  }
  if (interfaces != nullptr) if_freenameindex(interfaces);
  return indexes;
}

KernelDataPath::~KernelDataPath() { ring_buffer__free(event_reader_); }

absl::Status KernelDataPath::LoadObject() {
  ASSIGN_OR_RETURN(object_, bpf::Object::Open(bpf::GetHostPrograms()));
  const uint32_t cpu_count = bpf::GetPossibleCpuCount();
  HostTables::Spans spans;
  ForEachTable(spans, [&]<typename Entry>(std::span<Entry> /*entries*/, const char* name) {
    object_->SetEntryCount(name,
                           HostTables::GetEntryCount<Entry>(options_.flow_capacity, cpu_count));
  });
  object_->SetEntryCount("vm_devices", kVmSlotCount);
  object_->SetEntryCount("device_bindings", kVmSlotCount);
  object_->SetEntryCount("queue_shares", kVmSlotCount);
  object_->SetEntryCount("cpu_states", cpu_count + 1);
  object_->SetEntryCount("copy_chunks",
                         std::max<size_t>(options_.copy_byte_count / CopyChunk::kSize, 1));
  if (const std::filesystem::path& directory = options_.pin_directory; !directory.empty()) {
    for (const char* name : kTableNames) object_->PinMap(name, directory);
    for (const char* name : {"agent_queue", "queue_shares"}) object_->PinMap(name, directory);
    for (const char* name : {"vm_devices", "device_bindings", "device_slots", "underlay"}) {
      object_->PinMap(name, directory.parent_path());
    }
  }
  return object_->Load();
}

absl::Status KernelDataPath::MapTables() {
  HostTables::Spans spans;
  absl::Status status;
  ForEachTable(spans, [&]<typename Entry>(std::span<Entry>& entries, const char* name) {
    const absl::StatusOr<std::span<Entry>> mapping = object_->MapArray<Entry>(name);
    status.Update(mapping.status());
    if (mapping.ok()) entries = *mapping;
  });
  RETURN_IF_ERROR(status);
  tables_.emplace(spans, std::bind_front(&KernelDataPath::RunFlowCommand, this));
  ASSIGN_OR_RETURN(devices_, object_->MapArray<VmDeviceEntry>("vm_devices"));
  ASSIGN_OR_RETURN(bindings_, object_->MapArray<DeviceBinding>("device_bindings"));
  ASSIGN_OR_RETURN(queue_shares_, object_->MapArray<QueueShare>("queue_shares"));
  ASSIGN_OR_RETURN(const std::span offload_device, object_->MapArray<uint64_t>("offload_device"));
  offload_device_index_ = offload_device.data();
  ASSIGN_OR_RETURN(cpu_states_, object_->MapArray<CpuState>("cpu_states"));

  Random random = Random::CreateFromEntropy();
  ASSIGN_OR_RETURN(const std::span underlay, object_->MapArray<UnderlayEntry>("underlay"));
  underlay_ = underlay.data();
  constexpr uint64_t kLocalUnicastByte = 0x02;
  if (underlay_->marker_secret == 0) underlay_->marker_secret = random() << 8 | kLocalUnicastByte;
  ASSIGN_OR_RETURN(const std::span ring, object_->MapArray<CopyRing>("copy_ring"));
  ASSIGN_OR_RETURN(const std::span chunks, object_->MapArray<CopyChunk>("copy_chunks"));
  ring.front() = {.tag_secret = random(), .chunk_count = chunks.size()};
  copies_.emplace(ring.front(), chunks, os::ReadClock);
  return absl::OkStatus();
}

// BPF_PROG_TEST_RUN would need no device, but on Linux 6.1 a packet can interrupt it, and would
// then wait for a lock of its own CPU.
absl::Status KernelDataPath::OpenCommandDevice() {
  const std::string name = fmt::format("natctl{:x}", ToNumber(options_.host));
  ASSIGN_OR_RETURN(command_device_, io::TunDevice::Open(name, io::TunDevice::QueueMode::kSingle));
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
  ASSIGN_OR_RETURN(const uint32_t index, interface.GetIndex());
  RETURN_IF_ERROR(bpf::AttachTcProgram({index, bpf::TcFilter::Hook::kEgress},
                                       object_->GetProgramDescriptor("run_flow_command")));
  RETURN_IF_ERROR(interface.SetLinkUp());
  ASSIGN_OR_RETURN(command_socket_, OpenPacketSocket());
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(index)};
  const uint32_t mark = cpu_states_.size() - 1;
  RETURN_IF_ERROR(CheckSystemCall(
      bind(command_socket_.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot bind a packet socket to {}", name));
  return CheckSystemCall(
      setsockopt(command_socket_.Get(), SOL_SOCKET, SO_MARK, &mark, sizeof(mark)),
      "cannot set SO_MARK");
}

void KernelDataPath::SetOutputInterface(RouterId router, uint32_t interface_index) {
  uint32_t& stored = underlay_->interface_indexes.at(ToNumber(router));
  if (stored != interface_index) tunnel::StoreShared(stored, interface_index);
}

absl::StatusOr<IngressFilters> KernelDataPath::ReadFilters(uint32_t interface_index) const {
  return IngressFilters::Read(interface_index, options_.host);
}

absl::StatusOr<IngressFilters::Outcome> KernelDataPath::InstallProgram(uint32_t interface_index,
                                                                       IngressRole role) const {
  ASSIGN_OR_RETURN(const IngressFilters filters, ReadFilters(interface_index));
  return filters.InstallProgram(role, *object_);
}

std::set<uint32_t> KernelDataPath::ListUnderlayInterfaces() const {
  std::set<uint32_t> indexes = ListInterfaces(options_.host, IngressRole::kUnderlay);
  for (const auto& [index, path] : ListXdpLinks(options_.pin_directory.parent_path()))
    indexes.insert(index);
  return indexes;
}

absl::Status KernelDataPath::DetachFromUnderlay(uint32_t interface_index) const {
  DetachXdp(interface_index);
  return DeleteFilters(interface_index, options_.host);
}

std::filesystem::path KernelDataPath::GetXdpLinkPath(uint32_t interface_index) const {
  return options_.pin_directory.parent_path() /
         fmt::format("{}{}", kXdpLinkPrefix, interface_index);
}

void KernelDataPath::DetachXdp(uint32_t interface_index) const {
  if (!options_.pin_directory.empty()) DeleteXdpLink(GetXdpLinkPath(interface_index));
}

// A link, so that the program cannot outlast the pinned secret of its markers.
absl::Status KernelDataPath::AttachXdp(uint32_t interface_index) const {
  if (options_.pin_directory.empty()) return MakeFailedPrecondition("no tables are pinned");
  const std::filesystem::path path = GetXdpLinkPath(interface_index);
  const int program = object_->GetProgramDescriptor("verify_underlay");
  os::FileDescriptor link(bpf_obj_get(path.c_str()));
  if (link.IsValid() && bpf_link_update(link.Get(), program, nullptr) == 0) return absl::OkStatus();
  DeleteXdpLink(path);
  bpf_link_create_opts options;
  std::memset(&options, 0, sizeof(options));  // libbpf checks the padding too.
  options.sz = sizeof(options);
  options.flags = XDP_FLAGS_DRV_MODE;  // The generic mode would turn GRO off.
  link = os::FileDescriptor(
      bpf_link_create(program, static_cast<int>(interface_index), BPF_XDP, &options));
  RETURN_IF_ERROR(CheckSystemCall(
      link.Get(), "cannot attach an XDP program in the driver of the interface with index {}",
      interface_index));
  return CheckSystemCall(bpf_obj_pin(link.Get(), path.c_str()), "cannot pin {}", path.native());
}

absl::Status KernelDataPath::ConnectOffloadDevice() {
  ASSIGN_OR_RETURN(
      const uint32_t index,
      OpenOffloadDevice(options_.host, object_->GetProgramDescriptor("forward_finished"),
                        /*replaces_program=*/*offload_device_index_ == 0));
  tunnel::StoreShared(*offload_device_index_, uint64_t{index});
  return absl::OkStatus();
}

absl::Status KernelDataPath::ReplaceVmPrograms() const {
  absl::Status status;
  for (const uint32_t index : ListInterfaces(options_.host, IngressRole::kVmDevice)) {
    const absl::StatusOr<IngressFilters> filters = ReadFilters(index);
    status.Update(filters.ok() ? filters->ReplaceProgram(IngressRole::kVmDevice, *object_)
                               : filters.status());
  }
  return status;
}

absl::Status KernelDataPath::AttachToTun(uint32_t tun_index) const {
  RETURN_IF_ERROR(bpf::AttachTcProgram({.interface_index = tun_index ^ kTunPeerFlag},
                                       object_->GetProgramDescriptor("enter_tun")));
  return bpf::AttachTcProgram(GetTunFilter(tun_index), object_->GetProgramDescriptor("leave_tun"));
}

bool KernelDataPath::IsAttachedToTun(uint32_t tun_index) {
  return bpf::HasTcProgram({.interface_index = tun_index ^ kTunPeerFlag}) &&
         bpf::HasTcProgram(GetTunFilter(tun_index));
}

void KernelDataPath::DetachFromTun(uint32_t tun_index) {
  bpf::DetachTcProgram(GetTunFilter(tun_index)).IgnoreError();
}

// The program ignores a device whose slot names another, so the map needs only one for each slot.
absl::Status KernelDataPath::BindDevice(VmId vm, uint32_t interface_index, const FrameRules& rules,
                                        std::string_view device_name) {
  const VmSlot slot = FindVmSlot(*tables_, vm);
  if (slot == kNoVmSlot) return MakeFailedPrecondition("VM {} is not attached", ToNumber(vm));
  const int map = object_->GetMapDescriptor("device_slots");
  VmDeviceEntry& device = devices_[slot];
  if (device.vm != vm || device.interface_index != interface_index) {
    VmSlot old_slot = kNoVmSlot;
    bpf_map_lookup_elem(map, &device.interface_index, &old_slot);
    if (old_slot == slot) bpf_map_delete_elem(map, &device.interface_index);
    // No packet that XDP has marked for the slot's former VM may reach the new device.
    tunnel::StoreShared(device.interface_index, 0);
    device = {.vm = vm};
    tunnel::StoreShared(bindings_[slot].serial, bindings_[slot].serial + 1);
    tunnel::StoreShared(device.interface_index, interface_index);
  }
  std::array<char, IF_NAMESIZE> name{};
  device_name.copy(name.data(), name.size() - 1);
  bindings_[slot].device_name = name;
  if (interface_index == 0) return absl::OkStatus();
  for (uint32_t index = 0; index < kMaxLocalPrefixCount; ++index) {
    tunnel::StoreShared(device.rules.local_prefixes[index], rules.local_prefixes[index]);
  }
  device.rules.vm_address = rules.vm_address;
  device.rules.is_tap = rules.is_tap;
  return CheckSystemCall(bpf_map_update_elem(map, &interface_index, &slot, BPF_ANY),
                         "cannot record the device of VM {}", ToNumber(vm));
}

uint32_t KernelDataPath::FindBoundDevice(VmId vm, std::string_view device_name) const {
  for (uint32_t candidate = 0; candidate < kVmSlotCandidateCount; ++candidate) {
    const VmSlot slot = GetCandidateSlot(vm, candidate);
    const VmDeviceEntry& device = devices_[slot];
    if (device.vm != vm || bindings_[slot].device_name.data() != device_name) continue;
    VmSlot bound_slot = kNoVmSlot;
    bpf_map_lookup_elem(object_->GetMapDescriptor("device_slots"), &device.interface_index,
                        &bound_slot);
    if (bound_slot == slot) return device.interface_index;
  }
  return 0;
}

VmDeviceEntry* KernelDataPath::FindDevice(VmId vm) {
  const VmSlot slot = FindVmSlot(*tables_, vm);
  if (slot == kNoVmSlot) return nullptr;
  return devices_[slot].vm == vm && devices_[slot].interface_index != 0 ? &devices_[slot] : nullptr;
}

uint64_t KernelDataPath::GetMacAddress(VmId vm) {
  const VmDeviceEntry* device = FindDevice(vm);
  return device == nullptr ? 0 : tunnel::LoadShared(device->mac_address);
}

void KernelDataPath::SuggestMacAddress(VmId vm, uint64_t mac_address) {
  constexpr uint64_t kMacMask = 0xffff'ffff'ffff;
  VmDeviceEntry* device = FindDevice(vm);
  if (device == nullptr || !device->rules.is_tap) return;
  uint64_t expected = 0;
  std::atomic_ref(device->mac_address).compare_exchange_strong(expected, mac_address & kMacMask);
}

void KernelDataPath::SendArpRequest(VmId vm, bool is_announced) {
  VmDeviceEntry* device = FindDevice(vm);
  if (device == nullptr || !device->rules.is_tap) return;
  tunnel::StoreShared(device->rules.is_announced, is_announced);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htobe16(ETH_P_ARP),
                            .sll_ifindex = static_cast<int>(device->interface_index)};
  FrameHead request;
  const auto send_request = [&] {
    sendto(packet_socket_.Get(), request.data(), FrameHead::kSize, MSG_DONTWAIT,
           reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  };
  tunnel::StoreShared(device->rules.awaits_arp_reply, true);
  // So the known address answers first, unless the VM no longer has it.
  if (const uint64_t known_mac = tunnel::LoadShared(device->mac_address); known_mac != 0) {
    request.WriteArpRequest(device->rules.vm_address, known_mac);
    send_request();
  }
  request.WriteArpRequest(device->rules.vm_address);
  send_request();
}

bool KernelDataPath::ReadEvents(EventVisitor visit) {
  constexpr int64_t kSegmentBudget = 256;
  visit_event_ = &visit;
  event_budget_ = kSegmentBudget;
  ring_buffer__consume(event_reader_);
  visit_event_ = nullptr;
  return event_budget_ > 0;
}

int KernelDataPath::HandleRecord(void* data_path, void* record, size_t size) {
  auto& self = *static_cast<KernelDataPath*>(data_path);
  const auto& [end_byte_count, vm_slot, event] = *static_cast<const QueuedEvent*>(record);
  uint64_t& read_byte_count = self.queue_shares_[vm_slot].read_byte_count;
  // Two CPUs can queue a VM's events in the other order.
  tunnel::StoreShared(read_byte_count, std::max(read_byte_count, end_byte_count));
  const Bytes packet =
      Bytes(static_cast<const uint8_t*>(record), size).subspan(sizeof(QueuedEvent));
  self.event_packet_.assign(packet.begin(), packet.end());
  if (event.segment_size == 0) CompleteChecksum(self.event_packet_);
  (*self.visit_event_)(event, self.event_packet_);
  self.event_budget_ -= 1 + (event.segment_size == 0 ? 0 : std::ssize(packet) / event.segment_size);
  // A negative result makes libbpf stop after this record.
  return self.event_budget_ <= 0 ? -ECANCELED : 0;
}

void KernelDataPath::WritePacket(VmId vm, Bytes packet) {
  const VmDeviceEntry* device = FindDevice(vm);
  if (device == nullptr) return;
  std::array<uint8_t, 2 * sizeof(uint64_t)> header{};
  WriteVmEthernetHeader(*device, header.data());
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = htobe16(ETH_P_IP),
                      .sll_ifindex = static_cast<int>(device->interface_index)};
  std::array<iovec, 2> vectors = {
      {{header.data(), ETH_HLEN}, {const_cast<uint8_t*>(packet.data()), packet.size()}}};
  const msghdr message{&address, sizeof(address), vectors.data(), vectors.size()};
  if (sendmsg(packet_socket_.Get(), &message, 0) < 0) {
    tables_->counters().Add(HostDrop::kDataPathFailed);
  }
}

void KernelDataPath::RunFlowCommand(FlowCommand& command) {
  FlowCommand& shared_command = cpu_states_.back().packet.flow;
  shared_command = command;
  shared_command.verdict.action = FlowAction::kFailed;
  const std::array<uint8_t, packet::ipv4::kMinHeaderSize> packet{};
  send(command_socket_.Get(), packet.data(), packet.size(), 0);
  command.verdict = shared_command.verdict;
}

}  // namespace shardnat::host
