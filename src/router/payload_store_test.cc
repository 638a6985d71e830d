// Header-only translation, from the store alone up to a whole fabric.

#include "router/payload_store.h"

#include <gtest/gtest.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

using wire::PeerKind;

class PayloadStoreTest : public ::testing::Test {
 protected:
  static constexpr size_t kTwoSlotsByteCount = 4000;
  static constexpr Duration kLifetime = 3s;

  static PayloadStore MakeStore(uint64_t random_bits) {
    return {wire::RouterWorkerId{7}, random_bits, kTwoSlotsByteCount, 1400, kLifetime};
  }

  // Restores and releases the payload of a frame that starts with "head:".
  static std::optional<std::string> TakePayload(PayloadStore& store, PayloadStore::Ticket ticket) {
    std::string body = "head:";
    body +=
        AsStringView(Bytes(reinterpret_cast<uint8_t*>(&ticket), PayloadStore::Ticket::kWireSize));
    const wire::Frame stub{.body = {reinterpret_cast<uint8_t*>(body.data()), body.size()}};
    const std::optional<wire::Frame> frame = store.RestorePayload(stub);
    if (!frame) return std::nullopt;
    store.ReleasePayload(stub);
    return std::string(AsStringView(frame->body));
  }

  std::optional<PayloadStore::Ticket> StoreText(std::string_view text, Duration time = 0s) {
    return store_.StorePayload(Time() + time, AsBytes(text));
  }

  PayloadStore store_ = MakeStore(100);
};

TEST_F(PayloadStoreTest, RestoresEachPayloadOnceInAnyOrder) {
  const auto first = StoreText("first").value();
  const auto second = StoreText("second").value();
  EXPECT_EQ(TakePayload(store_, second), "head:second");
  EXPECT_EQ(TakePayload(store_, first), "head:first");
  EXPECT_EQ(TakePayload(store_, first), std::nullopt);
}

TEST_F(PayloadStoreTest, ReusesASlotOnlyAfterItsLifetimeAndInvalidatesItsTicket) {
  const auto expired = StoreText("expired").value();
  const auto recent = StoreText("recent", 1s).value();
  EXPECT_FALSE(StoreText("refused", kLifetime));
  const auto successor = StoreText("successor", kLifetime + 1ms).value();
  EXPECT_EQ(TakePayload(store_, expired), std::nullopt);
  EXPECT_EQ(TakePayload(store_, recent), "head:recent");
  EXPECT_EQ(TakePayload(store_, successor), "head:successor");
}

TEST_F(PayloadStoreTest, RejectsTheTicketsOfAPreviousRun) {
  const auto ticket = StoreText("before the restart").value();
  PayloadStore restarted_store = MakeStore(200);
  EXPECT_EQ(TakePayload(restarted_store, ticket), std::nullopt);
  ASSERT_EQ(restarted_store.StorePayload(Time(), AsBytes("other")).value().slot_index,
            ticket.slot_index);
  EXPECT_EQ(TakePayload(restarted_store, ticket), std::nullopt);
}

struct StubCase {
  RouterConfig config;
  uint64_t expected_stub_count = 0;  // Of 50 large packets in each direction.
};

TEST(StubTest, KeepsLargeAndSmallPacketsInOrder) {
  for (const StubCase& test_case :
       {StubCase{{}, 100}, StubCase{{.link = {.max_full_mesh_worker_count = 0}}, 50},
        StubCase{{.payload_store_bytes = 0}, 0}}) {
    for (int slow_router = 0; slow_router < TestFabric::kRouterCount; ++slow_router) {
      TestFabric fabric(test_case.config);
      fabric.SendFromVm(0, {.source = kTestInside, .destination = kTestServer});  // Opens the flow.
      fabric.network.SetFilter([&](wire::TestNetwork::Transmission& sent) {
        if (sent.source == TestFabric::GetEndpoint(PeerKind::kRouter, slow_router))
          sent.delay = 3ms;
        return true;
      });
      const TrafficResult result = fabric.ExchangePackets(100ms);
      EXPECT_EQ(result.lost_count + result.duplicate_count + result.reordered_count, 0);
      uint64_t stub_count = 0;
      for (const auto& router : fabric.routers)
        stub_count += router->GetStatus().counters.at("payloads_stored");
      EXPECT_EQ(stub_count, test_case.expected_stub_count);
    }
  }
}

TEST(StubTest, OwnerCrashLosesNoPacketWhenTheStoreIsFull) {
  TestFabric fabric({.payload_store_bytes = 10'000});
  fabric.shards[0].reset();
  EXPECT_EQ(fabric.ExchangePackets(200ms).lost_count, 0);
}

TEST(StubTest, ReturnsThroughAPeerWhileItsRouterShutsDown) {
  for (int router = 0; router < TestFabric::kRouterCount; ++router) {
    TestFabric fabric;
    const Endpoint owner = TestFabric::GetEndpoint(PeerKind::kShard, 0);
    fabric.network.SetFilter([&](wire::TestNetwork::Transmission& sent) {
      if (sent.destination == owner) sent.delay = 10ms;
      return true;
    });
    const std::string payload(1000, 'x');
    fabric.SendFromVm(0, {.source = kTestInside, .destination = kTestServer, .payload = payload});
    fabric.SendFromInternet(
        {.source = kTestServer, .destination = kTestPublic, .payload = payload});
    fabric.network.SetFilter([](wire::TestNetwork::Transmission& /*sent*/) { return true; });
    fabric.routers[router]->BeginShutdown();  // The owner learns this before it gets the stubs.
    fabric.network.RunFor(20ms);
    for (const PacketRecorder* recorder : {&fabric.internet, fabric.vm_devices.data()}) {
      ASSERT_EQ(recorder->packets.size(), 1);
      EXPECT_TRUE(AsStringView(recorder->packets[0]).ends_with(payload));
    }
  }
}

}  // namespace
}  // namespace shardnat::router
