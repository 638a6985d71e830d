#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <set>

#include "absl/status/statusor.h"
#include "bpf/object.h"
#include "bpf/tc_filter.h"
#include "host/host_config.h"
#include "host/kernel/copy_ring_reader.h"
#include "host/kernel/ingress_filters.h"
#include "io/tun_device.h"
#include "os/file_descriptor.h"

struct ring_buffer;

namespace shardnat::host {

// A host's data path in the kernel. Its programs and tables outlive this object, and the next one
// replaces each program atomically. See journal/host-data-path.md.
class KernelDataPath final : public VmPacketSink {
 public:
  struct Options {
    // From bpf::OpenPinDirectory() with GetLayoutName(). If it is empty, the tables start empty.
    std::filesystem::path pin_directory;
    uint32_t flow_capacity = HostTables::kDefaultFlowCapacity;
    size_t copy_byte_count = 0;
    HostId host{};  // Tells the filters of two agents on one interface apart.
  };
  using EventVisitor = absl::FunctionRef<void(const AgentEvent& event, Bytes packet)>;

  static std::string GetLayoutName(uint32_t flow_capacity);
  // Attaches no program to the host's interfaces. Needs CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW and
  // CAP_PERFMON.
  static absl::StatusOr<std::unique_ptr<KernelDataPath>> Load(const Options& options);
  // Removes the programs of `host` from all interfaces of the current network namespace, and its
  // pins in `node_directory`. Its agent must not run.
  static absl::Status Unload(const std::filesystem::path& node_directory, HostId host);
  // Those of the current network namespace on which `host` has a filter for `role`.
  static std::set<uint32_t> ListInterfaces(HostId host, IngressRole role);
  ~KernelDataPath() override;

  // Any thread may call these. They act on the current network namespace.

  void SetOutputInterface(RouterId router, uint32_t interface_index);
  absl::StatusOr<IngressFilters> ReadFilters(uint32_t interface_index) const;
  // Takes the datagrams that arrive on an interface of the underlay, or the frames of a VM's
  // Ethernet device, which it drops unless that is bound. See IngressFilters::InstallProgram().
  absl::StatusOr<IngressFilters::Outcome> InstallProgram(uint32_t interface_index,
                                                         IngressRole role) const;
  // Those that have a TC or XDP program of this host, also of an earlier agent.
  std::set<uint32_t> ListUnderlayInterfaces() const;
  absl::Status DetachFromUnderlay(uint32_t interface_index) const;
  // Lets GRO merge its deliveries. Fails if the driver has no XDP, or runs another program.
  absl::Status AttachXdp(uint32_t interface_index) const;
  void DetachXdp(uint32_t interface_index) const;
  // Creates or repairs it. The first call replaces the program of an earlier agent. Calls must not
  // overlap.
  absl::Status ConnectOffloadDevice();
  // Replaces the programs that earlier agents have left on VMs' devices, which read their tables.
  absl::Status ReplaceVmPrograms() const;
  // Exchanges the packets of a TUN device with the veth device `tun_index` ^ kTunPeerFlag.
  absl::Status AttachToTun(uint32_t tun_index) const;
  static bool IsAttachedToTun(uint32_t tun_index);
  static void DetachFromTun(uint32_t tun_index);

  // Returns the one that the VM's frames have shown, or 0.
  uint64_t GetMacAddress(VmId vm);
  // Sets that address for a VM with a TAP device, if no frame has shown one.
  void SuggestMacAddress(VmId vm, uint64_t mac_address);
  // Does nothing unless the VM has a TAP device. See FrameRules for `is_announced`.
  void SendArpRequest(VmId vm, bool is_announced);
  // Returns the index of the device that an agent has bound to `vm` under `device_name`, or 0.
  uint32_t FindBoundDevice(VmId vm, std::string_view device_name) const;

  // The rest is for the agent's thread.

  HostTables& tables() { return *tables_; }
  CopySource& copies() { return *copies_; }
  // Makes the Ethernet device that of `vm`, which the tables must have, until that is detached.
  // With the index 0 the VM has no device.
  absl::Status BindDevice(VmId vm, uint32_t interface_index, const FrameRules& rules,
                          std::string_view device_name = "");
  // Readable for epoll while there are events.
  int GetEventDescriptor() const { return object_->GetMapDescriptor("agent_queue"); }
  // Visits and removes a bounded number of events. Returns false if more may remain.
  bool ReadEvents(EventVisitor visit);
  void WritePacket(VmId vm, Bytes packet) override;

 private:
  explicit KernelDataPath(Options options) : options_(std::move(options)) {}

  std::filesystem::path GetXdpLinkPath(uint32_t interface_index) const;
  VmDeviceEntry* FindDevice(VmId vm);  // Null if the VM has none.
  absl::Status LoadObject();
  absl::Status MapTables();
  absl::Status OpenCommandDevice();
  void RunFlowCommand(FlowCommand& command);
  static int HandleRecord(void* data_path, void* record, size_t size);

  const Options options_;
  std::unique_ptr<bpf::Object> object_;
  std::optional<HostTables> tables_;
  std::optional<CopyRingReader> copies_;
  std::span<VmDeviceEntry> devices_;
  std::span<DeviceBinding> bindings_;
  std::span<QueueShare> queue_shares_;
  UnderlayEntry* underlay_ = nullptr;
  uint64_t* offload_device_index_ = nullptr;
  std::span<CpuState> cpu_states_;
  std::unique_ptr<io::TunDevice> command_device_;
  os::FileDescriptor command_socket_;
  os::FileDescriptor packet_socket_;
  ring_buffer* event_reader_ = nullptr;
  EventVisitor* visit_event_ = nullptr;  // These two are set during ReadEvents().
  int64_t event_budget_ = 0;
  tunnel::Buffer event_packet_;
};

}  // namespace shardnat::host
