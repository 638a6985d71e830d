// The members of Cluster that run the XDP programs and route the internet's packets.

#include "sim/cluster.h"
#include "sim/router_kernel.h"
#include "sim/shard_kernel.h"

namespace shardnat::sim {

void Cluster::ReplaceKernel(Machine& machine, std::unique_ptr<Kernel> kernel) {
  machine.killed_cores.clear();
  machine.kernel = std::move(kernel);
  for (const auto& worker : machine.workers) {
    worker->SetKernel(machine.kernel.get());
  }
}

shard::DataPathServices Cluster::StartShardKernel(Machine& machine, Incarnation incarnation) {
  PacketSink& internet = *this;
  auto kernel = std::make_unique<ShardKernel>(options_, incarnation, world_.random().Fork(),
                                              machine.workers, network_, internet);
  StartUplinkProber(world_, network_, machine.workers);
  const shard::DataPathServices services = kernel->GetServices();
  ReplaceKernel(machine, std::move(kernel));
  return services;
}

void Cluster::StartRouter(Node node, Machine& machine) {
  const fabric::Settings settings{.id = static_cast<RouterId>(node.index),
                                  .routers = routers_,
                                  .cluster_keys = cluster_keys_,
                                  .link = options_.shard.link};
  AbortOnError(fabric::ValidateSettings(settings));
  Worker& worker = *machine.workers.front();
  auto kernel = std::make_unique<RouterKernel>(
      options_, settings, GetWorkerEndpoint(GetBaseEndpoint(node), 0, SocketIndex::kSecondary),
      worker, network_);
  PacketSink* uplink = this;
  worker.Start(std::make_unique<fabric::Router>(settings, kernel->tables(), world_.random().Fork(),
                                                worker, worker, uplink));
  border_router_.HandleStart(worker);
  ReplaceKernel(machine, std::move(kernel));
}

void Cluster::WriteVmRecord(const tunnel::AttachmentToken& token, bool is_detached) {
  const store::VmRecord record{
      .id = token.vm,
      .write_time_us = static_cast<uint64_t>((world_.now() - Time()) / 1us + 1),
      .is_detached = is_detached,
      .tenant = token.tenant,
      .inside_address = token.inside_address,
      .host = token.host,
      .host_endpoint = token.keys.value().host_endpoint,
      .move_counter = token.move_counter,
      .key_id = ToNumber(token.keys.value().key_id)};
  store_.ExecuteTransaction(PlanVmRecord(store_.state()->vms, record));
}

void Cluster::SendFromInternet(packet::PacketBuffer packet) {
  const std::optional<Node> selected_router = border_router_.SelectRouter(packet);
  if (!selected_router) {
    ++world_.counters()["unannounced_packets"];
    return;
  }
  const Node router = *selected_router;
  auto* kernel = dynamic_cast<RouterKernel*>(machines_.at(router).kernel.get());
  if (kernel != nullptr && kernel->TakePlainPacket(packet)) {
    return transit_checker_.RecordArrival(packet);
  }
  GetWorker(router).QueueDeviceInput([this, router, packet = std::move(packet)](Time now) {
    transit_checker_.RecordArrival(packet);
    GetCore<fabric::Router>(router).ReceivePlainPackets(now, now, std::array{Bytes(packet)});
  });
}

}  // namespace shardnat::sim
