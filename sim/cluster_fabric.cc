// The members of Cluster that run the XDP programs and route the internet's packets.

#include "base/mix_bits.h"
#include "sim/cluster.h"
#include "sim/router_kernel.h"
#include "sim/shard_kernel.h"

namespace shardnat::sim {
namespace {

// For how long the internet still sends to a router that has stopped: three BFD intervals.
constexpr Duration kRouteWithdrawalDelay = 30ms;

}  // namespace

void Cluster::ReplaceKernel(Machine& machine, std::unique_ptr<Kernel> kernel) {
  machine.killed_cores.clear();
  machine.kernel = std::move(kernel);
  for (const auto& worker : machine.workers) {
    worker->SetKernel(options_.uses_xdp ? machine.kernel.get() : nullptr);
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

// The routing daemon is another process, so a paused router keeps its announcements.
bool Cluster::AnnouncesAddress(Node router, Ipv4Address address) const {
  const auto contains_address = [&](Ipv4Prefix prefix) { return prefix.Contains(address); };
  const Machine& machine = machines_.at(router);
  if (world_.now() < machine.stop_time + kRouteWithdrawalDelay) {
    return std::ranges::any_of(machine.last_prefixes, contains_address);
  }
  return IsRunning(router) &&
         std::ranges::any_of(GetCore<fabric::Router>(router).GetRoutedPrefixes(), contains_address);
}

void Cluster::SendFromInternet(packet::PacketBuffer packet) {
  std::vector<Node> routers;
  for (int index = 0; index < options_.router_count; ++index) {
    if (AnnouncesAddress(Node::Router(index), packet::ipv4::GetDestinationAddress(packet))) {
      routers.push_back(Node::Router(index));
    }
  }
  if (routers.empty()) {
    ++world_.counters()["unannounced_packets"];
    return;
  }
  const Node router = routers[MixBits(packet::ipv4::GetAddressPair(packet)) % routers.size()];
  auto* kernel = dynamic_cast<RouterKernel*>(machines_.at(router).kernel.get());
  if (kernel != nullptr && options_.uses_xdp && kernel->TakePlainPacket(packet)) {
    return transit_checker_.RecordArrival(packet);
  }
  GetWorker(router).QueueDeviceInput([this, router, packet = std::move(packet)](Time now) {
    transit_checker_.RecordArrival(packet);
    GetCore<fabric::Router>(router).ReceivePlainPackets(now, now, std::array{Bytes(packet)});
  });
}

}  // namespace shardnat::sim
