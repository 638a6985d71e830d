// Feeds a link set forged datagrams, corrupted datagrams and authentic but arbitrary frames.

#include <set>

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "wire/testing/test_peer.h"

namespace shardnat::fuzz {
namespace {

using wire::TestNetwork;

constexpr wire::PeerId kShard = wire::MakePeerId(ShardId{1}, 0);
constexpr wire::PeerId kRouter = wire::MakePeerId(RouterId{0}, 0);
constexpr int kMaxStepCount = 32;

void RunInput(FuzzInput input) {
  TestNetwork network;
  wire::TestPeer router(network, {kRouter, 0, {wire::kTestKey}});
  wire::TestPeer shard(network, {kShard, 1, {wire::kTestKey}});
  wire::Link& link = shard.Connect(kRouter);
  std::multiset<std::string> sent_bodies;
  for (int step = 0; step < kMaxStepCount && !input.IsEmpty(); ++step) {
    network.SetFilter([](TestNetwork::Transmission&) { return true; });
    switch (input.TakeNumber<uint8_t>() % 4) {
      case 0:
        network.InjectDatagram(
            {GetTestEndpoint(kShard), GetTestEndpoint(kRouter), input.TakeBytes()});
        break;
      case 1:
        network.InjectDatagram(
            {GetTestEndpoint(kRouter), GetTestEndpoint(kShard), input.TakeBytes()});
        break;
      case 2:
        network.SetFilter([mask = input.TakeBytes()](TestNetwork::Transmission& sent) {
          for (size_t index = 0; index < std::min(mask.size(), sent.bytes.size()); ++index)
            sent.bytes[index] ^= mask[index];
          return true;
        });
        break;
      default:
        const auto type = static_cast<wire::FrameType>(input.TakeNumber<uint8_t>());
        const std::vector<uint8_t> body = input.TakeBytes();
        sent_bodies.emplace(AsStringView(body));
        link.SendMessage(type, body);
    }
    network.RunFor((1 + input.TakeNumber<uint8_t>()) * 500us);
  }
  // No frame is forged, changed or delivered twice.
  for (const std::string& body : router.received_bodies) {
    SHARDNAT_CHECK(!sent_bodies.extract(body).empty());
  }
  SHARDNAT_CHECK(shard.received_bodies.empty());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
