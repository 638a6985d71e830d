#include "sim/cluster.h"

#include "base/check.h"
#include "fabric/router.h"
#include "host/host_agent.h"
#include "sim/draw.h"
#include "store/actions.h"

namespace shardnat::sim {
namespace {

int GetWorkerCount(const Options& options, Node node) {
  return node.kind == Node::Kind::kShard ? options.shard_worker_count : 1;
}

class WorkerStoreClient final : public store::StoreClient {
 public:
  WorkerStoreClient(StoreService& store, Worker& worker) : store_(store), worker_(worker) {}

  store::RequestId Submit(store::Transaction transaction) override {
    const store::RequestId id{++request_count_};
    const auto handle_result = [this, id, run_number = worker_.run_number()](const auto& result) {
      if (run_number != worker_.run_number()) return;
      worker_.QueueInput([this, id, result](Time now) {
        dynamic_cast<shard::ShardWorker&>(*worker_.core()).HandleStoreResult(now, id, result);
      });
    };
    worker_.EmitOutput([this, transaction = std::move(transaction), handle_result] {
      store_.SubmitTransaction(worker_.node(), transaction, handle_result);
    });
    return id;
  }

 private:
  StoreService& store_;
  Worker& worker_;
  uint64_t request_count_ = 0;
};

}  // namespace

Endpoint GetBaseEndpoint(Node node) {
  constexpr uint16_t kPort = 4700;
  const Ipv4Address first = Ipv4Address::FromOctets(172, 16 + ToNumber(node.kind), 0, 1);
  return {{first.value + node.index}, kPort};
}

void AbortOnError(const absl::Status& status) {
  if (!status.ok()) AbortOnFailedCheck(status.ToString().c_str(), __FILE__, __LINE__);
}

Cluster::Cluster(World& world, Network& network, StoreService& store, Options options,
                 Handlers handlers)
    : world_(world),
      network_(network),
      store_(store),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      cluster_keys_{wire::GenerateKey(world.random())} {
  for (int index = 0; index < options_.router_count; ++index) {
    routers_.push_back({static_cast<RouterId>(index), GetBaseEndpoint(Node::Router(index))});
  }
}

Cluster::Machine& Cluster::GetOrCreateMachine(Node node) {
  Machine& machine = machines_[node];
  if (!machine.workers.empty()) return machine;
  const Duration clock_offset = DrawDuration(world_.random(), 1s, 1000h);
  const double clock_drift =
      options_.max_clock_drift * DrawElement(world_.random(), {-1.0, 0.0, 1.0});
  for (int index = 0; index < GetWorkerCount(options_, node); ++index) {
    Worker& worker = *machine.workers.emplace_back(
        std::make_unique<Worker>(world_, network_, node, index, GetBaseEndpoint(node)));
    worker.SetClock(clock_offset, clock_drift);
    machine.store_clients.push_back(std::make_unique<WorkerStoreClient>(store_, worker));
  }
  return machine;
}

void Cluster::StartNode(Node node) {
  if (IsRunning(node)) return;
  world_.WriteTrace(TraceLevel::kEvents, "start {}", ToString(node));
  Machine& machine = GetOrCreateMachine(node);
  if (node.kind != Node::Kind::kHost) ReplaceKernel(machine, nullptr);
  switch (node.kind) {
    case Node::Kind::kShard:
      return StartShard(node, machine);
    case Node::Kind::kRouter:
      return StartRouter(node, machine);
    default:
      SHARDNAT_CHECK(node.kind == Node::Kind::kHost);
      return StartHost(node, machine);
  }
}

shard::ShardConfig Cluster::MakeShardConfig(Node node) const {
  shard::ShardConfig config = options_.shard;
  config.id = node.ToShardId();
  config.worker_count = options_.shard_worker_count;
  config.routers = routers_;
  config.cluster_keys = cluster_keys_;
  AbortOnError(shard::ValidateShardConfig(config));
  return config;
}

void Cluster::ReloadShard(Node shard) {
  for (int index = 0; index < options_.shard_worker_count; ++index) {
    GetWorker(shard, index).QueueInput([this, shard, index](Time) {
      GetCore<shard::ShardWorker>(shard, index).Reload(MakeShardConfig(shard));
    });
  }
}

void Cluster::StartShard(Node node, Machine& machine) {
  const shard::ShardConfig config = MakeShardConfig(node);
  store::ShardRegistration registration{
      .id = config.id,
      .incarnation = ++incarnations_[config.id],
      .endpoint = GetBaseEndpoint(node),
      .worker_count = config.worker_count,
      .prefix = GetShardPrefix(options_, node),
      .failure_domain = std::to_string(node.index / options_.shards_per_failure_domain),
      .machine_id = ToString(node)};
  store_.ExecuteTransaction(store::PlanRegistration(*store_.state(), registration).value());

  StartShardWorkers(node, machine, /*saved=*/nullptr);
  const auto distribute_state = [this, node](const store::ClusterStatePointer& state) {
    if (!state->seed_status.ok()) {  // The process exits, and the next one discards its tables.
      KillProcess(node);
      return StartNode(node);
    }
    for (int index = 0; index < options_.shard_worker_count; ++index) {
      GetWorker(node, index).QueueInput([this, node, index, state](Time now) {
        GetCore<shard::ShardWorker>(node, index).HandleClusterState(now, state);
      });
    }
  };
  distribute_state(store_.StartWatch(node, distribute_state));
}

void Cluster::StartHost(Node node, Machine& machine) {
  const host::HostConfig config{
      .id = static_cast<HostId>(node.index),
      .routers = options_.has_single_homed_hosts
                     ? std::vector{routers_[node.index % routers_.size()]}
                     : routers_,
      .host_keys = wire::DeriveNodeKeys(cluster_keys_, wire::PeerKind::kHost, node.index),
      .link = options_.shard.link,
      .map_delay = options_.map_delay,
      .vm_limits = options_.vm_limits};
  AbortOnError(host::ValidateHostConfig(config));
  host::VmPacketSink& sink = *this;
  Worker& worker = *machine.workers.front();
  machine.killed_cores.clear();
  if (machine.kernel == nullptr) {
    machine.saved_map = nullptr;
    ReplaceKernel(machine, std::make_unique<HostKernel>(options_, worker, network_, sink));
  }
  HostKernel& kernel = *FindHostKernel(node);
  placement::MapPointer& saved_map = machine.saved_map;
  worker.Start(std::make_unique<host::HostAgent>(
      config,
      host::HostEnvironment{.listen = GetBaseEndpoint(node),
                            .saved_map = saved_map,
                            .report_map = [&saved_map](const auto& map) { saved_map = map; },
                            .announces_attachments = node.index < options_.announcing_host_count},
      world_.random().Fork(), kernel.tables(), kernel.copies(), worker, worker, sink));
  for (const auto& [vm, attachment] : attachments_) {
    if (attachment.host == config.id) SubmitAttachment(attachment);
  }
}

void Cluster::CrashNode(Node node) {
  if (!machines_.contains(node)) return;
  KillProcess(node);
  if (machines_.at(node).killed_cores.empty()) return;
  world_.WriteTrace(TraceLevel::kEvents, "crash {}", ToString(node));
  ReplaceKernel(machines_.at(node), nullptr);
}

void Cluster::KillProcess(Node node) {
  if (!IsRunning(node)) return;
  world_.WriteTrace(TraceLevel::kEvents, "the process of {} ends", ToString(node));
  Machine& machine = machines_.at(node);
  AddCounters(ReadCounters(node), machine.counters_before_crashes);
  if (kAllHosts.Includes(node)) GetHostTables(node).counters() = {};
  if (kAllRouters.Includes(node)) border_router_.HandleStop(GetWorker(node));
  for (const auto& worker : machine.workers) machine.killed_cores.push_back(worker->Stop());
  store_.StopWatch(node);
  handlers_.observe_crash();
}

void Cluster::PauseNode(Node node, PausePoint point, std::optional<int> worker_index) {
  constexpr std::array kPointNames = {"between iterations", "after a clock read", "before a send"};
  if (kAllRouters.Includes(node)) border_router_.HandlePause(GetWorker(node));
  for (int index = 0; index < GetWorkerCount(options_, node); ++index) {
    if (worker_index.value_or(index) != index) continue;
    world_.WriteTrace(TraceLevel::kEvents, "pause {}/{} {}", ToString(node), index,
                      kPointNames.at(ToNumber(point)));
    GetWorker(node, index).Pause(point);
  }
}

void Cluster::ResumeNode(Node node) {
  if (IsResponsive(node)) return;
  world_.WriteTrace(TraceLevel::kEvents, "resume {}", ToString(node));
  for (const auto& worker : machines_.at(node).workers) worker->Resume();
}

std::vector<Node> Cluster::GetNodes() const {
  std::vector<Node> nodes;
  nodes.reserve(machines_.size());
  for (const auto& [node, machine] : machines_) nodes.push_back(node);
  return nodes;
}

bool Cluster::IsRunning(Node node) const {
  return machines_.contains(node) && GetWorker(node).core() != nullptr;
}

bool Cluster::IsRunning(const store::ReplicaId& replica) const {
  return IsRunning(Node::Shard(replica.shard)) &&
         incarnations_.at(replica.shard) == replica.incarnation;
}

Vm Cluster::AttachVm(TenantId tenant, Ipv4Address address, Node host) {
  // The ids differ only in their high halves, so that no truncation goes unnoticed.
  const Vm vm{static_cast<VmId>(uint64_t{++vm_count_} << 32 | 1), tenant, address};
  MoveVm(vm, host);
  return vm;
}

void Cluster::MoveVm(const Vm& vm, Node host) {
  uint32_t move_counter = 0;
  if (attachments_.contains(vm.id)) {
    move_counter = attachments_.at(vm.id).move_counter + 1;
    const Node source = GetHost(vm.id);
    RemoveFromHost(vm.id);
    if (IsRunning(host)) TransferFlows(vm.id, move_counter, source, host);
  }
  attachments_[vm.id] = tunnel::IssueToken(
      cluster_keys_.front(),
      {vm.id, vm.tenant, vm.address, static_cast<HostId>(host.index), move_counter},
      GetBaseEndpoint(host));
  WriteVmRecord(attachments_[vm.id], /*is_detached=*/false);
  if (IsRunning(host)) SubmitAttachment(attachments_[vm.id]);
}

void Cluster::TransferFlows(VmId vm, uint32_t move_counter, Node source, Node destination) {
  using host::HostAgent;
  const host::AttachmentKey source_key = host::MakeAttachmentKey(vm, move_counter - 1);
  const host::AttachmentKey key = host::MakeAttachmentKey(vm, move_counter);
  GetWorker(destination).QueueInput([=, this](Time now) {
    GetCore<HostAgent>(destination).StartImport(now, key);
  });
  GetWorker(source).QueueInput([=, this](Time) {
    const auto flows = GetCore<HostAgent>(source).ExportFlows(source_key);
    GetWorker(destination).QueueInput([=, this](Time now) {
      GetCore<HostAgent>(destination).ImportFlows(now, key, flows);
      GetCore<HostAgent>(destination).FinishImport(key);
    });
  });
}

void Cluster::SubmitAttachment(const tunnel::AttachmentToken& attachment) {
  const Node host = GetHost(attachment.vm);
  GetWorker(host).QueueInput([this, host, attachment](Time) {
    AbortOnError(GetCore<host::HostAgent>(host).AttachVm(attachment));
  });
}

void Cluster::DetachVm(const Vm& vm) {
  WriteVmRecord(attachments_.at(vm.id), /*is_detached=*/true);
  RemoveFromHost(vm.id);
}

void Cluster::RemoveFromHost(VmId vm) {
  const Node host = GetHost(vm);
  GetWorker(host).QueueInput(
      [this, host, vm](Time) { AbortOnError(GetCore<host::HostAgent>(host).DetachVm(vm)); });
  attachments_.erase(vm);
}

Node Cluster::GetHost(VmId vm) const {
  return Node::Host(static_cast<int>(attachments_.at(vm).host));
}

}  // namespace shardnat::sim
