// A prototype of the data path in which hosts and the uplink reach a shard with no router between.
// One thread terminates the hosts' links and the uplink and translates, so a packet crosses the
// kernel once. It has no failover. Its arguments are the KEY=VALUE settings of a router with XDP.

#include <deque>
#include <map>

#include "base/check.h"
#include "io/clock.h"
#include "router/router_worker.h"
#include "server/event_log.h"
#include "server/gateway_device.h"
#include "server/xdp_edges.h"
#include "shard/shard_worker.h"
#include "store/actions.h"
#include "store/cluster_state_builder.h"
#include "store/memory_store.h"

namespace shardnat::bench {
namespace {

constexpr std::array kShards = {ShardId{0}, ShardId{1}};
constexpr Ipv4Prefix kPublicPrefix = {Ipv4Address::FromOctets(198, 18, 0, 0), 16};

// One of the cores in the thread, with the datagrams that the others have sent to it.
struct Member final : DatagramSender, store::StoreClient {
  void Send(std::span<const DatagramTrain> trains) override {
    edge_trains.clear();
    for (const DatagramTrain& train : trains) {
      const auto member = members->find(train.destination.address);
      if (member == members->end()) {
        edge_trains.push_back(train);
      } else {
        member->second.QueueTrain(GetWorkerEndpoint(endpoint, 0, train.socket), train);
      }
    }
    if (!edge_trains.empty()) edge->Send(edge_trains);
  }

  void QueueTrain(Endpoint source, const DatagramTrain& train) {
    if (used_size + train.bytes.size() > buffer.size()) return;
    std::copy(train.bytes.begin(), train.bytes.end(), &buffer[used_size]);
    const auto socket = static_cast<SocketIndex>(train.destination.port - endpoint.port);
    for (size_t remaining = train.bytes.size(); remaining > 0;) {
      const size_t size = std::min<size_t>(remaining, train.segment_size);
      datagrams.push_back({source, socket, {&buffer[used_size], size}});
      used_size += size;
      remaining -= size;
    }
  }

  store::RequestId Submit(store::Transaction transaction) override {
    return transactions.emplace_back(static_cast<store::RequestId>(++request_count), transaction)
        .first;
  }

  std::map<Ipv4Address, Member>* members = nullptr;
  DatagramSender* edge = nullptr;
  Endpoint endpoint;
  std::unique_ptr<NodeCore> core;
  shard::ShardWorker* shard = nullptr;
  Time poll_time;
  std::vector<uint8_t> buffer = std::vector<uint8_t>(16 << 20);
  size_t used_size = 0;
  std::vector<Datagram> datagrams;
  std::vector<DatagramTrain> edge_trains;
  std::vector<std::pair<store::RequestId, store::Transaction>> transactions;
  uint64_t request_count = 0;
};

class DirectNode final : public NodeCore {
 public:
  void Start(const config::RouterConfig& config, DatagramSender& edge, PacketSink& uplink) {
    Member& front = AddMember(config.node.listen, edge);
    auto router = std::make_unique<router::RouterWorker>(
        config.core, 0, Random::CreateFromEntropy(), front, events_, &uplink);
    router_ = router.get();
    front.core = std::move(router);
    for (const ShardId id : kShards) {
      Member& member = AddMember({Ipv4Address::FromOctets(10, 0, 0, 1 + ToNumber(id)), 7000}, edge);
      store::ShardRegistration registration = {
          id, 1, member.endpoint, 1, {{kPublicPrefix.base.value + 16 * ToNumber(id)}, 28}};
      Commit(store::PlanRegistration(*state_, registration).value());
      const shard::ShardConfig shard_config = {id, 1, config.core.routers,
                                               config.core.cluster_keys};
      auto shard =
          std::make_unique<shard::ShardWorker>(shard_config, 1, 0, Random::CreateFromEntropy(),
                                               shard::WorkerServices{member, member, events_});
      member.shard = shard.get();
      member.core = std::move(shard);
    }
    for (const ShardId id : kShards) Commit(store::PlanSliceCreation(*state_, id).value());
    Random random = Random::CreateFromEntropy();
    Commit(store::PlanPlacement(*state_, kShards, random).value());
  }

  router::RouterWorker& GetFront() { return *router_; }
  void Receive(Time now, std::span<const Datagram> datagrams) override {
    router_->Receive(now, datagrams);
  }

  Time Poll(Time /*now*/, InputState input_state) override {
    Time deadline = kNever;
    for (int round = 0; round < 2; ++round) {
      deadline = kNever;
      for (auto entry = members_.rbegin(); entry != members_.rend(); ++entry) {
        Member& member = entry->second;
        const Time now = io::ReadClock();
        if (!member.datagrams.empty() || member.poll_time <= now || member.shard == nullptr) {
          member.core->Receive(now, member.datagrams);
          member.datagrams.clear();
          member.used_size = 0;
          member.poll_time = member.core->Poll(now, input_state);
        }
        for (const auto& [id, transaction] : std::exchange(member.transactions, {})) {
          const store::TransactionResult result = Commit(transaction);
          member.shard->HandleStoreResult(io::ReadClock(), id, result);
        }
        deadline = std::min(deadline, member.poll_time);
      }
    }
    for (const auto& [address, member] : members_) {
      if (!member.datagrams.empty()) deadline = Time();
    }
    return deadline;
  }

 private:
  Member& AddMember(Endpoint endpoint, DatagramSender& edge) {
    Member& member = members_[endpoint.address];
    member.members = &members_;
    member.edge = &edge;
    member.endpoint = endpoint;
    return member;
  }

  store::TransactionResult Commit(const store::Transaction& transaction) {
    const store::Revision revision = store_.revision();
    store::TransactionResult result = store_.Execute(transaction);
    if (store_.revision() != revision)
      state_ = builder_.ApplyListing(store_.revision(), store_.ListChanges());
    for (auto& [address, member] : members_) {
      if (member.shard != nullptr) member.shard->HandleClusterState(io::ReadClock(), state_);
      member.poll_time = Time();
    }
    return result;
  }

  server::EventLog events_{"direct"};
  store::MemoryStore store_;
  store::ClusterStateBuilder builder_;
  store::ClusterStatePointer state_ = std::make_shared<store::ClusterState>();
  std::map<Ipv4Address, Member> members_;
  router::RouterWorker* router_ = nullptr;
};

void RunNode(const config::Source& source) {
  const config::RouterConfig config = config::LoadRouterConfig(source).value();
  const Endpoint listen = config.node.listen;
  const auto worker =
      server::Worker::Create(0, {listen, GetWorkerEndpoint(listen, 0, SocketIndex::kSecondary)},
                             config.node.socket_buffer_bytes)
          .value();
  auto device = server::GatewayDevice::Open(config.uplink, 1, 1400).value();
  server::XdpEdges edges;
  SHARDNAT_CHECK(edges.Open(config).ok() && edges.SetPublicPrefixes({kPublicPrefix}).ok());
  DirectNode node;
  const auto receive_packets = [&](Time now, std::span<const Bytes> packets) {
    node.GetFront().ReceiveFromUplink(now, packets);
  };
  node.Start(config, *edges.ConnectUnderlay(*worker).value(),
             *edges.ConnectUplink(*worker, device.GetQueue(0), {receive_packets}).value());
  SHARDNAT_CHECK(worker->Start(node, config.node.process).ok() && edges.RefreshNextHops().ok());
  pause();
}

}  // namespace
}  // namespace shardnat::bench

int main(int argc, char** argv) {
  shardnat::bench::RunNode({.overrides = {argv + 1, argv + argc}});
}
