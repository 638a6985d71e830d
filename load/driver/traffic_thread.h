#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "io/tun_device.h"
#include "load/driver/border_routes.h"
#include "load/driver/simulated_host.h"
#include "load/driver/stall_monitor.h"
#include "load/driver/vm_network.h"

namespace shardnat::load {

// One thread that runs a generator, the hosts of its VMs and its servers' link to the gateway.
class TrafficThread final : private NodeCore, private PacketOutput {
 public:
  using Group = std::vector<std::unique_ptr<TrafficThread>>;

  struct Devices {
    io::TunDevice& server_queue;
    const VmNetwork* vm_network = nullptr;   // If set, the host agents run in other processes.
    const PacketCapture* capture = nullptr;  // Optional.
  };

  // Opens the sockets in the current network namespace. `group` holds all threads of this part,
  // with consecutive generator ids, by the time of Start().
  static absl::StatusOr<std::unique_ptr<TrafficThread>> Create(GeneratorConfig config,
                                                               const FabricAccess& fabric,
                                                               uint64_t first_vm_id,
                                                               const Group& group,
                                                               const Devices& devices);
  ~TrafficThread() override { Stop(); }

  void Start();
  void Stop();

  // Runs `task` on the thread and waits for it. Call the remaining methods only from such a task,
  // or after Stop().
  absl::Status CallOnThread(const std::function<absl::Status()>& task);

  // Whether each host has been ready in this call or an earlier one.
  bool CheckReadiness();
  // A busy thread then never sleeps during the run, because a virtual CPU that halts can resume
  // late.
  absl::Status TakeCpu(int cpu);
  void SetRunStart(Time time) { context_.run_start = time; }
  Generator& GetGenerator() { return generator_; }
  // Returns nullptr for a host of another thread or process.
  SimulatedHost* FindHost(uint32_t index) { return hosts_[index].get(); }
  RunRecord FinishRecord();

 private:
  // What one thread passes to another.
  struct ServerTraffic {
    std::vector<ServerArrival> arrivals;  // Of the recipient's flows.
    std::vector<uint8_t> packets;         // Consecutive IPv4 packets for the recipient to send.
  };

  TrafficThread(GeneratorConfig config, const FabricAccess& fabric, uint64_t first_vm_id,
                const Group& group, std::unique_ptr<io::EventLoop> loop);

  absl::Status AddSimulatedHosts();
  absl::Status ConnectVmNetwork(const VmNetwork& network);
  absl::Status ConnectServerQueue(io::TunDevice& queue);
  InputState ReadServerQueue();
  void ReceiveCapturedPacket(Time arrival_time, Bytes packet);
  void TransmitServerPacket(Bytes packet);
  double GetArrivalRate() const;
  void ExchangeServerTraffic();

  void Receive(Time, std::span<const Datagram>) override {}
  Time Poll(Time now, InputState input_state) override;
  void SendFromVm(uint32_t vm, Bytes packet) override;
  void SendFromServer(Bytes packet) override;
  void ForwardArrival(const ServerArrival& arrival) override;

  const GeneratorConfig config_;
  const Group& group_;
  std::unique_ptr<io::EventLoop> loop_;
  // The first core, so that the hosts flush its packets at once.
  const io::EventLoop::CoreId core_id_;
  Generator generator_;
  HostContext context_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;  // Indexed like Population::hosts.
  std::vector<SimulatedHost*> unready_hosts_;
  const VmNetwork* vm_network_ = nullptr;  // If set, all of `hosts_` are null.
  absl::flat_hash_map<uint16_t, SimulatedHost*> hosts_by_port_;
  io::TunDevice* server_queue_ = nullptr;
  std::vector<ResourceSample> resources_;
  StallMonitor stall_monitor_;
  // The kernel's work for a packet falls on its sender's CPU, and one host can have more traffic
  // than a thread's share. Such a thread lets the others send its servers' packets.
  bool delegates_server_output_ = false;
  bool polls_continuously_ = false;
  std::vector<ServerTraffic> outgoing_traffic_;  // Indexed like group_.
  ServerTraffic accepted_traffic_;
  std::mutex incoming_mutex_;
  ServerTraffic incoming_traffic_;  // Guarded by incoming_mutex_.
  std::thread thread_;
};

}  // namespace shardnat::load
