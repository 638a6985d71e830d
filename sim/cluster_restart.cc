// The start of a shard's workers, either empty or from the tables of its previous process.

#include "sim/cluster.h"
#include "sim/shard_kernel.h"

namespace shardnat::sim {

void Cluster::EndProcess(Node shard) {
  if (!IsRunning(shard)) return;
  PauseNode(shard);
  world_.WriteTrace(TraceLevel::kEvents, "the process of {} ends", ToString(shard));
  auto& kernel = dynamic_cast<ShardKernel&>(*machines_.at(shard).kernel);
  kernel.GetServices().tables.shard().exit_marker[0] = fastpath::kProcessExitFlag;
}

void Cluster::RestartProcess(Node shard) {
  if (!IsRunning(shard)) return;
  world_.WriteTrace(TraceLevel::kEvents, "the process of {} restarts", ToString(shard));
  ++world_.counters()["restarted_processes"];
  Machine& machine = machines_.at(shard);
  AddCounters(ReadCounters(shard), machine.counters_before_crashes);
  const Incarnation incarnation = incarnations_.at(shard.ToShardId());
  if (machine.identity.incarnation != incarnation) {
    machine.identity = {
        .settings = {.shard = shard.ToShardId(),
                     .worker_count = static_cast<uint16_t>(options_.shard_worker_count)},
        .incarnation = incarnation};
  }
  const std::unique_ptr<Kernel> kernel = std::move(machine.kernel);
  const fastpath::TableSet tables = dynamic_cast<ShardKernel&>(*kernel).GetServices().tables;
  // A real process does this in a thread of its own, at each change.
  shard::ShardSaver saver(tables, machine.identity);
  saver.SaveClusterState(store_.GetWatchedState(shard),
                         GetCore<shard::ShardWorker>(shard).GetClusterState());
  std::vector<std::unique_ptr<NodeCore>> cores;
  cores.reserve(machine.workers.size());
  for (const auto& worker : machine.workers) cores.push_back(worker->Stop());
  const absl::StatusOr<shard::SavedShard> saved =
      shard::SavedShard::Read(tables.GetTable<nat::Block>(), tables.GetTable<nat::Session>());
  AbortOnError(saved.status());
  ++machine.identity.restart_count;
  StartShardWorkers(shard, machine, &*saved);
  const fastpath::TableSet next = dynamic_cast<ShardKernel&>(*machine.kernel).GetServices().tables;
  for (int index = 0; index < options_.shard_worker_count; ++index) {
    next.GetEntry<fastpath::AdmissionEntry>(index)->refusals.InheritRefusals(
        tables.GetEntry<fastpath::AdmissionEntry>(index)->refusals);
  }
  store_.RestartWatch(shard, saved->cluster_state);
}

void Cluster::StartShardWorkers(Node node, Machine& machine, const shard::SavedShard* saved) {
  const shard::ShardConfig config = MakeShardConfig(node);
  const Incarnation incarnation = incarnations_.at(config.id);
  const auto observe_refusal = [this, node](const packet::FlowKey& flow) {
    refused_flows_.push_back(flow);
    if (!world_.IsTracing(TraceLevel::kPackets)) return;
    world_.WriteTrace(TraceLevel::kPackets, "{} counts a refusal of {} > {}", ToString(node),
                      ToString(flow.inside), ToString(flow.remote));
  };
  const shard::DataPathServices data_path = StartShardKernel(machine, incarnation);
  for (int index = 0; index < config.worker_count; ++index) {
    Worker& worker = *machine.workers[index];
    shard::WorkerServices services{worker,    *machine.store_clients[index], worker,
                                   data_path, /*flow_events=*/nullptr,       observe_refusal};
    if (saved != nullptr) services.restart_count = machine.identity.restart_count;
    auto core = std::make_unique<shard::ShardWorker>(config, incarnation, index,
                                                     world_.random().Fork(), services);
    if (saved != nullptr) {
      AbortOnError(core->Resume(worker.ReadClock(), saved->slices.at(index)));
      core->HandleClusterState(worker.ReadClock(), saved->cluster_state);
    }
    worker.Start(std::move(core));
  }
}

}  // namespace shardnat::sim
