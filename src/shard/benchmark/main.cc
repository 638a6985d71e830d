// The user-space time of a connection on two workers that are each other's buddy. They run on one
// thread and a simulated clock. `scripts/bench workers` adds the kernel's time.

#include <benchmark/benchmark.h>

#include <cmath>
#include <deque>
#include <map>

#include "base/concatenate.h"
#include "flowlog/event_queue.h"
#include "flowlog/record_codec.h"
#include "packet/testing/packet_builder.h"
#include "shard/shard_worker.h"
#include "store/testing/test_store.h"
#include "tunnel/keys.h"
#include "wire/records.h"

namespace shardnat::shard {
namespace {

using tunnel::Buffer;

constexpr int kShardCount = 2;
constexpr uint32_t kVmCount = 40'000;
constexpr uint32_t kVmsPerHost = 20;
constexpr uint32_t kTenantCount = 340;
constexpr uint32_t kServerCount = 4096;
constexpr size_t kFlowEventCapacity = 1 << 18;
constexpr Duration kIterationInterval = 250us;
constexpr Duration kConnectionLifetime = 2s;
constexpr Duration kNoticeBatchInterval = 134ms;  // As on a host.
constexpr Ipv4Prefix kHostPrefix{Ipv4Address::FromOctets(10, 64, 0, 0), 16};
constexpr tunnel::SliceAddresses kSliceAddresses{{Ipv4Address::FromOctets(100, 65, 0, 0), 16}};
const wire::KeyRing kKeys{wire::Key{1}};

struct QueuedDatagram {
  Endpoint source;
  Buffer bytes;
};

class WorkerPair {
 public:
  WorkerPair() {
    for (int index = 0; index < kShardCount; ++index) {
      store::ShardRegistration registration = store::TestStore::MakeRegistration(index);
      registration.prefix.length = 26;
      store_.Apply(store::PlanRegistration(store_.state(), registration));
      store_.Apply(store::PlanSliceCreation(store_.state(), registration.id));
      shards_.emplace_back(*this, registration);
    }
    const std::array ids{ShardId{0}, ShardId{1}};
    store_.Apply(store::PlanPlacement(store_.state(), ids, random_));
    for (uint32_t id = 1; id <= kTenantCount; ++id) {
      store_.Apply(
          store::PlanTenantSettings(store_.state(), TenantId{id}, {.session_cap = 10'000'000}));
    }
    while (now_ < Time(1002s)) RunIteration();
  }

  // Queues the packets of the hosts for the next iteration.
  void GenerateTraffic(double connection_count) {
    for (credit_ += connection_count; credit_ >= 1; --credit_) OpenConnection();
    while (!notices_.empty() && std::get<Time>(notices_.begin()->first) <= now_) {
      const auto node = notices_.extract(notices_.begin());
      const auto [time, vm_index, slice] = node.key();
      const Buffer body =
          ConcatenateBytes(wire::EncodeRecord(ToNetworkOrder(GetVmAddress(vm_index))),
                           wire::EncodeRecords(node.mapped()));
      tunnel::AttachedHeader header = MakeHeader(vm_index, slice);
      header.stamp.message_type = tunnel::MessageType::kCloseNotices;
      tunnel::AppendAttachedDatagram(tunnel::Type::kHostMessage, header, DeriveKey(vm_index), body,
                                     FindOwner(slice).tunnel_datagrams.emplace_back());
    }
  }

  void RunIteration() {
    now_ += kIterationInterval;
    for (Shard& shard : shards_) shard.RunIteration(now_);
  }

  uint64_t opened_count() const { return opened_count_; }
  uint64_t released_count() const { return released_count_; }

 private:
  struct Shard final : DatagramSender, PacketSink, EventSink, store::StoreClient {
    Shard(WorkerPair& worker_pair, const store::ShardRegistration& registration)
        : pair(worker_pair),
          endpoint(registration.endpoint),
          tables(fastpath::TableSet::Allocate({.shard = registration.id,
                                               .incarnation = registration.incarnation,
                                               .session_capacity = 1 << 23},
                                              pair.random_, arena)),
          worker({.id = registration.id, .slice_addresses = kSliceAddresses, .cluster_keys = kKeys},
                 registration.incarnation, /*worker_index=*/0, pair.random_.Fork(),
                 {*this, *this, *this, {tables, this}, &flow_events}) {}

    void RunIteration(Time now) {
      for (const auto& [id, result] : std::exchange(store_results, {})) {
        worker.HandleStoreResult(now, id, result);
      }
      if (std::exchange(revision, pair.store_.state().revision) != revision) {
        worker.HandleClusterState(now, std::make_shared<store::ClusterState>(pair.store_.state()));
      }
      for (; !link_datagrams.empty(); link_datagrams.pop_front()) {
        auto& [source, bytes] = link_datagrams.front();
        const Datagram datagram{source, SocketIndex::kSecondary, bytes};
        worker.Receive(now, {&datagram, 1});
      }
      worker.ReceiveFromFastPath(now, [&](Time, DataPath& path) {
        const std::deque<Buffer> buffers = std::exchange(tunnel_datagrams, {});
        const std::vector<Bytes> datagrams(buffers.begin(), buffers.end());
        path.PrefetchDatagrams(datagrams);
        for (const Bytes datagram : datagrams) path.HandleDatagram(now, now, datagram);
      });
      const auto read_first_packets = [&](size_t max_count) {
        const size_t count = std::min(max_count, first_packets.size());
        worker.ReceiveFromFastPath(now, [&](Time, DataPath& path) {
          for (size_t index = 0; index < count; ++index, first_packets.pop_front()) {
            path.HandleFirstPacket(now, now, first_packets.front());
          }
        });
        return count;
      };
      while (worker.ReadFirstPackets(now, InputState::kDrained, read_first_packets)) {
      }
      worker.Poll(now, InputState::kDrained);
      flow_events.PopEntries(flow_events.PeekEntries(kFlowEventCapacity));
    }

    void Send(std::span<const DatagramTrain> trains) override {
      for (const DatagramTrain& train : trains) {
        for (Bytes rest = train.bytes; !rest.empty();) {
          const Bytes bytes = rest.first(std::min<size_t>(train.segment_size, rest.size()));
          rest = rest.subspan(bytes.size());
          pair.RouteDatagram(GetWorkerEndpoint(endpoint, 0, train.socket), train.destination,
                             bytes);
        }
      }
    }
    void WritePacket(Bytes /*packet*/) override { ++pair.released_count_; }
    void ReportEvent(Event /*event*/) override {}
    store::RequestId Submit(store::Transaction transaction) override {
      const store::RequestId id{++request_count};
      store_results.emplace_back(id, pair.store_.ExecuteTransaction(transaction));
      return id;
    }

    WorkerPair& pair;
    const Endpoint endpoint;
    nat::Arena arena;
    const fastpath::TableSet tables;
    flowlog::ClockConverter clock;
    flowlog::EventQueue flow_events{kFlowEventCapacity, flowlog::kRecordSize, clock};
    ShardWorker worker;
    store::Revision revision = 0;
    uint64_t request_count = 0;
    std::vector<std::pair<store::RequestId, store::TransactionResult>> store_results;
    std::deque<QueuedDatagram> link_datagrams;
    std::deque<Buffer> tunnel_datagrams;
    std::deque<Buffer> first_packets;
  };

  static uint32_t ToNetworkOrder(Ipv4Address address) { return __builtin_bswap32(address.value); }
  static Ipv4Address GetVmAddress(uint32_t vm_index) { return {0xac10'0001 + vm_index}; }

  Shard& FindOwner(SliceId slice) {
    return shards_[ToNumber(store_.state().slices.Find(slice)->owner.shard)];
  }

  void RouteDatagram(Endpoint source, Endpoint destination, Bytes bytes) {
    if (kHostPrefix.Contains(destination.address)) return;
    if (kSliceAddresses.prefix.Contains(destination.address)) {
      const auto slice = static_cast<SliceId>(destination.address.value);
      FindOwner(slice).tunnel_datagrams.emplace_back(bytes.begin(), bytes.end());
    } else if (!tunnel::IsTunnelDatagram(bytes)) {
      Shard& shard = shards_[destination.address == shards_[0].endpoint.address ? 0 : 1];
      shard.link_datagrams.push_back({source, {bytes.begin(), bytes.end()}});
    }
  }

  tunnel::AttachmentId GetAttachment(uint32_t vm_index) const {
    const uint32_t host_index = vm_index / kVmsPerHost;
    return {.vm = VmId{vm_index + 1},
            .tenant = TenantId{1 + host_index % kTenantCount},
            .host_address = {kHostPrefix.base.value + 1 + host_index},
            .host_port = 7000,
            .key_id = cluster_key_.id};
  }
  tunnel::MacKey DeriveKey(uint32_t vm_index) const {
    return tunnel::DeriveAttachmentKey(cluster_key_.attachment_key, GetAttachment(vm_index),
                                       GetVmAddress(vm_index));
  }
  tunnel::AttachedHeader MakeHeader(uint32_t vm_index, SliceId slice) const {
    return {.hop = {.slice = slice},
            .attachment = GetAttachment(vm_index),
            .stamp = {.send_time = tunnel::ToCoarseTime(fastpath::ToNanoseconds(now_)),
                      .map_version = store_.state().map->version()}};
  }

  // By Zipf's law, with the busy ranks scattered.
  uint32_t DrawIndex(uint32_t count) {
    const double fraction = static_cast<double>(random_() >> 11) / 0x1p53;
    return (static_cast<uint64_t>(std::pow(count + 1.0, fraction)) - 1) * 7919 % count;
  }

  void OpenConnection() {
    const uint32_t vm_index = DrawIndex(kVmCount);
    const TenantId tenant = GetAttachment(vm_index).tenant;
    const Endpoint inside{GetVmAddress(vm_index), ++last_ports_[vm_index]};
    const Endpoint remote{{0xc613'0000 + DrawIndex(kServerCount)}, 443};
    const placement::PlacementMap& map = *store_.state().map;
    const SliceId slice = map.GetHome(map.GetBucket(tenant, inside.address, remote.address));
    const auto number = tunnel::ConnectionNumber::Make(0, ++opened_count_);
    Shard& owner = FindOwner(slice);
    if (!owner.tables.GetEntry<fastpath::AdmissionEntry>(0)->credits.TryTakeCredit(tenant)) return;
    tunnel::AttachedHeader header = MakeHeader(vm_index, slice);
    header.SetMarks({number});
    tunnel::AppendAttachedDatagram(tunnel::Type::kOutbound, header, DeriveKey(vm_index),
                                   packet::BuildPacket({.source = inside,
                                                        .destination = remote,
                                                        .tcp_flags = packet::tcp::kSyn,
                                                        .tcp_options = {2, 4, 0x05, 0xb4}}),
                                   owner.first_packets.emplace_back());
    const Time notice_time = GetNextMultiple(now_ + kConnectionLifetime, kNoticeBatchInterval,
                                             vm_index / kVmsPerHost * 67us);
    // A message that is full delays the notice.
    for (Time time = notice_time;; time += 1ns) {
      std::vector<tunnel::CloseNotice>& notices = notices_[{time, vm_index, slice}];
      if (notices.size() == tunnel::kMaxCloseNoticeCount) continue;
      return notices.push_back(
          {number, remote.address, inside.port, remote.port, ToNumber(packet::Protocol::kTcp)});
    }
  }

  Random random_{1};
  Time now_{1000s};
  const tunnel::ClusterKey cluster_key_ = tunnel::DeriveClusterKey(kKeys.front());
  store::TestStore store_;
  std::deque<Shard> shards_;
  std::vector<uint16_t> last_ports_ = std::vector<uint16_t>(kVmCount, 1);
  std::map<std::tuple<Time, uint32_t, SliceId>, std::vector<tunnel::CloseNotice>> notices_;
  double credit_ = 0;
  uint64_t opened_count_ = 0;
  uint64_t released_count_ = 0;
};

// The arguments are each worker's connections per second, and the simulated seconds that follow
// the first closes.
void OpenAndCloseConnections(benchmark::State& state) {
  const double count_per_iteration = kShardCount * state.range(0) * ToSeconds(kIterationInterval);
  WorkerPair pair;
  const auto run_for = [&](Duration duration) {
    Duration busy_time{};
    for (int64_t count = 0; count < duration / kIterationInterval; ++count) {
      pair.GenerateTraffic(count_per_iteration);
      const Time start_time = std::chrono::steady_clock::now();
      pair.RunIteration();
      busy_time += std::chrono::steady_clock::now() - start_time;
    }
    return ToSeconds(busy_time);
  };
  run_for(kConnectionLifetime + kNoticeBatchInterval);
  const uint64_t start_count = pair.released_count();
  for (auto _ : state) state.SetIterationTime(run_for(state.range(1) * 1s));
  state.SetItemsProcessed(pair.released_count() - start_count);
  SHARDNAT_CHECK(pair.released_count() > pair.opened_count() * 0.99);
}
BENCHMARK(OpenAndCloseConnections)
    ->Args({5000, 1})
    ->Args({130'000, 3})
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace shardnat::shard
