// Feeds routers, and through them hosts and an upstream peer, arbitrary frames and published states
// from authenticated peers of every kind, which also restart and disappear.

#include "fuzz/fuzz_input.h"
#include "router/testing/test_fabric.h"

namespace shardnat::fuzz {
namespace {

using router::TestFabric;

constexpr int kMaxStepCount = 32;
constexpr int kPeerKindCount = 4;
constexpr uint32_t kNodeNumber = 9;  // Not used by TestFabric.
constexpr wire::PeerId kRouter = wire::MakePeerId(RouterId{0}, 0);

void StartPeer(TestFabric& fabric, wire::PeerKind kind, std::optional<wire::TestPeer>& peer) {
  wire::KeyRing keys = fabric.config.cluster_keys;
  if (wire::IsEdge(kind)) keys = wire::DeriveNodeKeys(keys, kind, kNodeNumber);
  peer.emplace(fabric.network, wire::LinkSet::Config{{kind, kNodeNumber}, 1, keys})
      .Connect(kRouter);
  fabric.network.RunFor(1ms);
}

wire::Attachment TakeAttachment(FuzzInput& input, HostId host) {
  return wire::SignAttachment(wire::kTestKey,
                              {VmId{input.TakeNumber<uint8_t>()}, router::kTestTenant,
                               router::kTestInsideAddress, host, input.TakeNumber<uint8_t>()});
}

void RunStep(FuzzInput& input, TestFabric& fabric, std::optional<wire::TestPeer>& peer) {
  wire::Link& link = peer->Connect(kRouter);
  switch (input.TakeNumber<uint8_t>() % 8) {
    case 0:
      return peer.reset();
    case 1:
      return fabric.network.SkipTime(input.TakeNumber<uint8_t>() * 250ms);
    case 2:
      return link.PublishState(input.TakeBytes());
    case 3:
      return link.PublishState(wire::EncodeState(
          wire::NodeState{}, std::vector{TakeAttachment(input, HostId{kNodeNumber})}));
    case 4:
      return fabric.hosts[1]->AttachVm(TakeAttachment(input, HostId{1})).IgnoreError();
    default:
      const auto type = input.TakeNumber<wire::FrameType>();
      return link.SendMessage(type, input.TakeBytes());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input({data, size});
  TestFabric fabric;
  std::array<std::optional<wire::TestPeer>, kPeerKindCount> peers;
  for (int step = 0; step < kMaxStepCount && !input.IsEmpty(); ++step) {
    const int kind = input.TakeNumber<uint8_t>() % kPeerKindCount;
    if (!peers[kind]) StartPeer(fabric, static_cast<wire::PeerKind>(kind), peers[kind]);
    RunStep(input, fabric, peers[kind]);
    fabric.network.RunFor((3 + input.TakeNumber<uint8_t>()) * 100us);
  }
  return 0;
}

}  // namespace shardnat::fuzz
