// Feeds a router arbitrary datagrams and packets, and arbitrary frames and published states from
// authenticated shards, which also restart and disappear.

#include <array>
#include <optional>

#include "base/check.h"
#include "fabric/router.h"
#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "fuzz/fuzz_input.h"
#include "tunnel/datagram.h"
#include "tunnel/keys.h"
#include "wire/published_state.h"
#include "wire/testing/test_peer.h"

namespace shardnat::fuzz {
namespace {

constexpr int kMaxStepCount = 32;
constexpr int kShardCount = 3;
constexpr int kSliceCount = 4;
constexpr wire::PeerId kRouter = wire::MakePeerId(RouterId{0}, 0);
constexpr Endpoint kRouterEndpoint = wire::GetTestEndpoint(kRouter);
constexpr Endpoint kHostEndpoint{Ipv4Address::FromOctets(192, 168, 9, 1), 7000};

// Answers probes with the real fast path, which has no sessions.
class TestShard final : public wire::TestPeer {
 public:
  TestShard(wire::TestNetwork& network, ShardId id, Incarnation incarnation)
      : TestPeer(network, {wire::MakePeerId(id, 0), incarnation, {wire::kTestKey}}),
        network_(network) {
    fastpath::SetClusterKeys(tables_, tunnel::DeriveClusterKeys({wire::kTestKey}).value());
    fastpath::ReportWorkerProgress(tables_, 0, kNever, kNever);
  }

  void Receive(Time now, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram.bytes);
      if (!hop) {
        TestPeer::Receive(now, {&datagram, 1});
      } else if (fast_path_.ProcessDatagram(now, datagram.bytes).is_probe) {
        const DatagramTrain echo{datagram.source, datagram.socket, sizeof(tunnel::Probe),
                                 datagram.bytes};
        network_.GetSender(wire::GetTestEndpoint(links.GetSelf())).Send({&echo, 1});
      } else {
        SHARDNAT_CHECK(tunnel::IsAddressedToSlice(hop->type));
        SHARDNAT_CHECK(hop->path == tunnel::GetRouterPath(RouterId{0}));
      }
    }
  }

 private:
  wire::TestNetwork& network_;
  Random random_{1};
  nat::Arena arena_;
  const fastpath::TableSet tables_ = fastpath::TableSet::Allocate(
      {.session_capacity = 16, .vm_capacity = 16, .slice_capacity = kSliceCount}, random_, arena_);
  fastpath::NativeFastPath fast_path_{tables_, 0};
};

// Few slices, versions and addresses, so that announcements conflict.
wire::ShardState TakeShardState(FuzzInput& input) {
  wire::ShardState state;
  state.announcements.resize(input.TakeNumber<uint8_t>() % kSliceCount);
  for (wire::Announcement& announcement : state.announcements) {
    const int host_bit_count = input.TakeNumber<uint8_t>() % 4;
    announcement = {.slice = static_cast<SliceId>(input.TakeNumber<uint8_t>() % kSliceCount),
                    .prefix = {Ipv4Address::FromOctets(
                                   198, 18, 0, input.TakeNumber<uint8_t>() % 4 << host_bit_count),
                               static_cast<uint8_t>(32 - host_bit_count)},
                    .epoch = input.TakeNumber<uint8_t>() % 4U,
                    .role = static_cast<wire::RouteRole>(input.TakeNumber<uint8_t>() % 2),
                    .generation = input.TakeNumber<uint8_t>() % 4U};
  }
  return state;
}

// Tunnel datagrams get a valid version, type and slice half of the time.
void InjectDatagram(FuzzInput& input, wire::TestNetwork& network) {
  const auto choice = input.TakeNumber<uint8_t>();
  std::vector<uint8_t> bytes = input.TakeBytes();
  if (choice % 2 == 0 && bytes.size() >= sizeof(tunnel::HopHeader)) {
    StoreUnaligned(bytes.data(),
                   tunnel::HopHeader{.type = static_cast<tunnel::Type>(bytes[0] % 8),
                                     .flags = bytes[1],
                                     .slice = static_cast<SliceId>(bytes[2] % kSliceCount)});
  }
  const SocketIndex socket = choice < 32 ? SocketIndex::kPrimary : SocketIndex::kSecondary;
  network.InjectDatagram({kHostEndpoint, GetWorkerEndpoint(kRouterEndpoint, 0, socket), bytes});
}

void RunStep(FuzzInput& input, wire::TestNetwork& network, fabric::Router& router,
             std::optional<TestShard>& shard) {
  wire::Link& link = shard->Connect(kRouter);
  switch (input.TakeNumber<uint8_t>() % 8) {
    case 0:
      return shard.reset();
    case 1:
      return network.SkipTime(input.TakeNumber<uint8_t>() * 250ms);
    case 2:
      return link.PublishState(input.TakeBytes());
    case 3:
      return link.PublishState(AsBytes(wire::EncodeState(TakeShardState(input))));
    case 4: {
      const auto type = static_cast<wire::FrameType>(input.TakeNumber<uint8_t>());
      return link.SendMessage(type, input.TakeBytes());
    }
    case 5: {
      const std::vector<uint8_t> packet = input.TakePacket();
      return router.ReceivePlainPackets(network.GetTime(), network.GetTime(),
                                        std::array{Bytes(packet)});
    }
    default:
      return InjectDatagram(input, network);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input({data, size});
  const fabric::Settings settings{
      .cluster_keys = {wire::kTestKey}, .copy_ring_bytes = 1 << 20, .hold_queue_bytes = 1 << 16};
  wire::TestNetwork network;
  nat::Arena arena;
  fabric::Router router(settings, fabric::TableSet::Allocate(settings, arena), Random(1),
                        network.GetSender(kRouterEndpoint), network, /*uplink=*/nullptr);
  network.SetCore(kRouterEndpoint, &router);
  std::array<std::optional<TestShard>, kShardCount> shards;
  for (int step = 1; step <= kMaxStepCount && !input.IsEmpty(); ++step) {
    const int index = input.TakeNumber<uint8_t>() % kShardCount;
    if (!shards[index]) shards[index].emplace(network, static_cast<ShardId>(index), step);
    RunStep(input, network, router, shards[index]);
    network.RunFor((3 + input.TakeNumber<uint8_t>()) * 100us);
    SHARDNAT_CHECK(router.GetStatus().next_hops.size() <= kShardCount);
  }
  return 0;
}

}  // namespace shardnat::fuzz
