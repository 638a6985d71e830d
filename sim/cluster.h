#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "host/host_agent.h"
#include "shard/saved_shard.h"
#include "shard/shard_worker.h"
#include "sim/border_router.h"
#include "sim/host_kernel.h"
#include "sim/options.h"
#include "sim/store_service.h"
#include "sim/traffic.h"
#include "sim/transit_checker.h"
#include "sim/worker.h"

namespace shardnat::sim {

// The address of the node's first socket.
Endpoint GetBaseEndpoint(Node node);
void AbortOnError(const absl::Status& status);

// The simulated processes, and the VMs that are attached to them.
class Cluster final : public Gateway, private host::VmPacketSink, private PacketSink {
 public:
  struct Handlers {
    std::function<void(std::optional<VmId>, Bytes)> receive_packet;  // As Traffic::ReceivePacket().
    std::function<void()> observe_crash;
  };

  // Starts nothing.
  Cluster(World& world, Network& network, StoreService& store, Options options, Handlers handlers);

  const Options& options() const { return options_; }
  TransitChecker& transit_checker() { return transit_checker_; }

  // Each of these five does nothing if the node is already in the requested state. A node starts
  // with no state. A shard registers its new incarnation regardless of network rules.
  void StartNode(Node node);
  // The loss of the machine.
  void CrashNode(Node node);
  // Unlike CrashNode(), leaves the node's programs running until the next start. A host's go on
  // after that.
  void KillProcess(Node node);
  // Ends the process of a running or paused shard, without the output that it has not sent, and
  // starts one that continues from its tables. It needs no store.
  void RestartProcess(Node shard);
  // Stops the workers of a running shard, and sets the exit marker that its XDP program reports.
  // RestartProcess() must follow.
  void EndProcess(Node shard);
  void PauseNode(Node node, PausePoint point = PausePoint::kBetweenIterations,
                 std::optional<int> worker_index = std::nullopt);
  void ResumeNode(Node node);
  // Reloads the shard's unchanged configuration.
  void ReloadShard(Node shard);

  // Every node that has ever run.
  std::vector<Node> GetNodes() const;
  int GetShardCount() const { return static_cast<int>(incarnations_.size()); }
  // A paused node counts as running.
  bool IsRunning(Node node) const;
  bool IsRunning(const store::ReplicaId& replica) const;
  bool IsResponsive(Node node) const;  // Running and not paused.

  // These three also write the VM's record, as the operator's commands do.
  Vm AttachVm(TenantId tenant, Ipv4Address address, Node host);
  void MoveVm(const Vm& vm, Node host);
  void DetachVm(const Vm& vm);

  // Defined in cluster_devices.cc. For packets that a test builds itself, see
  // Traffic::TakeRawPackets().
  void SendFromVm(VmId vm, packet::PacketBuffer packet) override;
  void SendFromInternet(packet::PacketBuffer packet) override;
  // These two send a TCP packet that stands for segments with `segment_size` bytes of payload.
  void SendLargeFromVm(VmId vm, packet::PacketBuffer packet, uint16_t segment_size);
  void SendLargeFromInternet(packet::PacketBuffer packet, uint16_t segment_size);

  // The core of a running node. Core is its class or a base of that. Make calls
  // that change it from GetWorker().QueueInput().
  template <typename Core>
  Core& GetCore(Node node, int worker_index = 0) const {
    return dynamic_cast<Core&>(*GetWorker(node, worker_index).core());
  }
  Worker& GetWorker(Node node, int worker_index = 0) const {
    return *machines_.at(node).workers.at(worker_index);
  }

  host::HostTables& GetHostTables(Node host) const { return FindHostKernel(host)->tables(); }

  // Defined in cluster_status.cc. The first two return nothing unless `shard` runs that replica.
  const slice::Slice* FindSlice(Node shard, SliceId slice) const;
  std::optional<replication::ReplicaStatus> GetReplicaStatus(Node shard, SliceId slice) const;
  Worker& GetSliceWorker(Node shard, SliceId slice) const;
  std::vector<slice::SessionInfo> ListSessions(Node shard, SliceId slice,
                                               const slice::SessionFilter& filter = {}) const;
  bool IsProtected(SliceId slice) const;
  // Every slice is protected and routed to its owner, and every host is ready. Ignores routers and
  // hosts that are crashed or paused.
  bool IsHealthy() const;
  // The sums of the counters of `nodes`, including their crashed processes. Names have a prefix:
  // "shard.takeover", "shard.refused.session_cap", "router.dropped.fenced_packet",
  // "host.link.datagrams_sent". GetCounter() aborts if there is no such counter.
  CounterMap GetCounters(Node nodes) const;
  uint64_t GetCounter(Node nodes, const std::string& name) const;
  // Has one element for each refusal that a shard has counted.
  const std::vector<packet::FlowKey>& refused_flows() const { return refused_flows_; }

 private:
  struct Machine {
    std::unique_ptr<Kernel> kernel;  // It owns the cores' tables.
    std::vector<std::unique_ptr<store::StoreClient>> store_clients;
    std::vector<std::unique_ptr<Worker>> workers;
    // A killed process runs no destructor, so its tables stay as they are.
    std::vector<std::unique_ptr<NodeCore>> killed_cores;
    CounterMap counters_before_crashes;
    shard::TableIdentity identity;    // Of a shard.
    placement::MapPointer saved_map;  // Of a host agent.
  };

  Machine& GetOrCreateMachine(Node node);
  shard::ShardConfig MakeShardConfig(Node node) const;
  void StartShard(Node node, Machine& machine);
  // `saved` may be null.
  void StartShardWorkers(Node node, Machine& machine, const shard::SavedShard* saved);
  void StartHost(Node node, Machine& machine);
  // Returns null if the machine is down.
  HostKernel* FindHostKernel(Node host) const {
    return dynamic_cast<HostKernel*>(machines_.at(host).kernel.get());
  }
  void SubmitAttachment(const tunnel::AttachmentToken& attachment);
  void RemoveFromHost(VmId vm);
  // As `vm move` does, for the attachment with `move_counter`.
  void TransferFlows(VmId vm, uint32_t move_counter, Node source, Node destination);
  Node GetHost(VmId vm) const;

  // Defined in cluster_fabric.cc.
  void ReplaceKernel(Machine& machine, std::unique_ptr<Kernel> kernel);
  shard::DataPathServices StartShardKernel(Machine& machine, Incarnation incarnation);
  void StartRouter(Node node, Machine& machine);
  void WriteVmRecord(const tunnel::AttachmentToken& token, bool is_detached);

  const shard::HostedSlice* FindHostedSlice(Node shard, SliceId slice) const;
  bool IsReady(Node node) const;
  CounterMap ReadCounters(Node node) const;

  void WritePacket(VmId vm, Bytes packet) override { ForwardPacket(vm, packet); }
  void WritePacket(Bytes packet) override { ForwardPacket(std::nullopt, packet); }
  void ForwardPacket(std::optional<VmId> vm, Bytes packet);

  World& world_;
  Network& network_;
  StoreService& store_;
  Options options_;
  Handlers handlers_;
  TransitChecker transit_checker_{world_, options_};
  BorderRouter border_router_{world_, network_};
  wire::KeyRing cluster_keys_;
  std::vector<wire::RouterAddress> routers_;
  std::map<Node, Machine> machines_;
  std::map<ShardId, Incarnation> incarnations_;
  std::map<VmId, tunnel::AttachmentToken> attachments_;
  uint64_t vm_count_ = 0;
  std::vector<packet::FlowKey> refused_flows_;
};

}  // namespace shardnat::sim
