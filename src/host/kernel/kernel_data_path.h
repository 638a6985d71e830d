#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "bpf/object.h"
#include "bpf/tc_filter.h"
#include "host/host_config.h"
#include "host/kernel/copy_ring_reader.h"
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
  ~KernelDataPath() override;

  // Any thread may call these. They act on the current network namespace.

  void SetOutputInterface(RouterId router, uint32_t interface_index);
  // Takes the datagrams that arrive on that interface.
  absl::Status AttachToUnderlay(uint32_t interface_index) const;
  bool IsAttachedToUnderlay(uint32_t interface_index) const;
  // Lets GRO merge its deliveries. Fails if the driver has no XDP, or runs another program.
  absl::Status AttachXdp(uint32_t interface_index) const;
  void DetachXdp(uint32_t interface_index) const;
  // Takes the frames of a VM's Ethernet device, and drops them unless it is bound.
  absl::Status AttachToVmDevice(uint32_t interface_index) const;
  // Exchanges the packets of a TUN device with the veth device `tun_index` ^ kTunPeerFlag.
  absl::Status AttachToTun(uint32_t tun_index) const;
  static void DetachFromTun(uint32_t tun_index);

  // Sends an ARP request to a VM on a TAP device if no frame has shown its MAC address yet.
  void ResolveMacAddress(VmId vm);

  // The rest is for the agent's thread.

  HostTables& tables() { return *tables_; }
  CopySource& copies() { return *copies_; }
  // Makes the Ethernet device that of `vm`, which the tables must have, until that is detached.
  absl::Status BindDevice(VmId vm, uint32_t interface_index, const FrameRules& rules);
  // Readable for epoll while there are events.
  int GetEventDescriptor() const { return object_->GetMapDescriptor("agent_queue"); }
  // Visits and removes a bounded number of events. Returns false if more may remain.
  bool ReadEvents(EventVisitor visit);
  void WritePacket(VmId vm, Bytes packet) override;

 private:
  explicit KernelDataPath(Options options) : options_(std::move(options)) {}

  std::filesystem::path GetXdpLinkPath(uint32_t interface_index) const;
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
