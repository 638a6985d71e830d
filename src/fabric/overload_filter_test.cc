#include "fabric/overload_filter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"
#include "tunnel/datagram.h"

namespace shardnat::fabric {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;

// The worker needs 1 s to forward this many datagrams.
constexpr size_t kLargeSocketCapacity = 100'000;

// Segments that `tenant_count` tenants send in turn.
struct Stream {
  uint8_t tcp_flags = kAck;
  int datagrams_per_ms = 0;
  uint32_t first_tenant = 1;
  uint32_t tenant_count = 1;
  int flow_count = 65'536;  // They also take turns.
  Time end_time = kNever;
  int sent_count = 0;
  int lost_count = 0;
  Duration max_wait_time{};
};

// Models 2 s of a socket whose worker forwards 100 datagrams/ms, or drops 1,000. They follow
// `warmup`, whose losses and wait times do not count.
void RunWorker(std::initializer_list<Stream*> streams, Duration warmup = 0s,
               size_t socket_capacity = 30'000, Duration max_packet_age = 900ms) {
  struct QueuedDatagram {
    Stream* stream;
    TenantId tenant;
    uint16_t port;
    Time arrival_time;
  };
  std::deque<QueuedDatagram> queue;
  OverloadFilter filter(max_packet_age);
  filter.SetWorkerSaturated(true);
  Time now;
  for (Time arrival_time; arrival_time < Time(warmup + 2s); arrival_time += 1ms) {
    for (Stream* stream : streams) {
      if (arrival_time == Time(warmup)) {
        stream->lost_count = 0;
        stream->max_wait_time = 0s;
      }
      if (arrival_time >= stream->end_time) continue;
      for (int count = 0; count < stream->datagrams_per_ms; ++count) {
        const TenantId tenant{stream->first_tenant + stream->sent_count++ % stream->tenant_count};
        const uint16_t port = stream->sent_count % stream->flow_count;
        queue.push_back({stream, tenant, port, arrival_time});
      }
    }
    for (; queue.size() > socket_capacity; queue.pop_back()) ++queue.back().stream->lost_count;
    filter.SetBufferUtilization(1.0 * queue.size() / socket_capacity);
    now = std::max(now, arrival_time);
    for (; !queue.empty() && now < arrival_time + 1ms; queue.pop_front()) {
      const QueuedDatagram& next = queue.front();
      tunnel::Buffer bytes = packet::BuildPacket({.source = {.port = next.port},
                                                  .destination = {.port = next.stream->tcp_flags},
                                                  .tcp_flags = next.stream->tcp_flags});
      bytes.insert(bytes.begin(), sizeof(tunnel::AttachedHeader), 0);
      StoreUnaligned(bytes.data(), tunnel::AttachedHeader{.attachment = {.tenant = next.tenant}});
      const bool is_accepted =
          filter.TryAcceptDatagram(now, {.bytes = bytes, .wait_time = now - next.arrival_time});
      next.stream->lost_count += !is_accepted;
      next.stream->max_wait_time = std::max(next.stream->max_wait_time, now - next.arrival_time);
      now += is_accepted ? 10us : 1us;
    }
  }
}

TEST(OverloadFilterTest, WorkerThatKeepsUpDropsNothing) {
  Stream syns{kSyn, 40};
  Stream established{kAck, 60};
  RunWorker({&syns, &established});
  EXPECT_EQ(syns.lost_count + established.lost_count, 0);
}

TEST(OverloadFilterTest, SynsGetOnlyTheCapacityThatEstablishedFlowsLeave) {
  for (const uint32_t tenant_count : {1, 1000}) {
    Stream syns{kSyn, 200, /*first_tenant=*/1, tenant_count};
    Stream established{kAck, 50, /*first_tenant=*/1, tenant_count};
    RunWorker({&syns, &established});
    EXPECT_EQ(established.lost_count, 0);
    EXPECT_LT(syns.lost_count, syns.sent_count * 0.85);
  }
}

TEST(OverloadFilterTest, FewSynsPassWhileEstablishedFlowsKeepTheQueueFull) {
  Stream established{kAck, 110, /*first_tenant=*/1, /*tenant_count=*/1000};
  Stream syns{kSyn, 1};
  RunWorker({&established, &syns});
  // The queue is full for the last 1.5 s.
  EXPECT_LT(syns.lost_count, syns.sent_count / 2);
}

TEST(OverloadFilterTest, FloodOfOneTenantCostsOthersNoSegment) {
  for (const int flow_count : {1, 65'536}) {
    Stream flood{kAck, 400, /*first_tenant=*/2, /*tenant_count=*/1, flow_count};
    Stream syns{kSyn, 5, /*first_tenant=*/3, /*tenant_count=*/5, flow_count};
    Stream established{kAck, 20, /*first_tenant=*/3, /*tenant_count=*/5, flow_count};
    RunWorker({&flood, &syns, &established});
    EXPECT_EQ(syns.lost_count, 0);
    EXPECT_EQ(established.lost_count, 0);
  }
}

TEST(OverloadFilterTest, SustainedFloodOfOneTenantCostsOthersNoSegment) {
  for (const int flow_count : {1, 65'536}) {
    Stream flood{kAck, 400, /*first_tenant=*/2, /*tenant_count=*/1, flow_count};
    Stream syns{kSyn, 5, /*first_tenant=*/3, /*tenant_count=*/5};
    Stream established{kAck, 20, /*first_tenant=*/3, /*tenant_count=*/5};
    RunWorker({&flood, &syns, &established}, /*warmup=*/5s);
    EXPECT_EQ(syns.lost_count, 0);
    EXPECT_EQ(established.lost_count, 0);
  }
}

TEST(OverloadFilterTest, TemporaryBacklogCostsNoSegment) {
  Stream burst{.datagrams_per_ms = 1000, .flow_count = 100, .end_time = Time(25ms)};
  Stream established{kAck, 80, /*first_tenant=*/1, /*tenant_count=*/2, /*flow_count=*/100};
  RunWorker({&burst, &established});
  EXPECT_EQ(burst.lost_count + established.lost_count, 0);
}

TEST(OverloadFilterTest, StandingBacklogThatFitsInTheSocketCostsNoSegment) {
  Stream burst{.datagrams_per_ms = 1000, .flow_count = 100, .end_time = Time(10ms)};
  Stream established{.datagrams_per_ms = 100, .flow_count = 100};
  RunWorker({&burst, &established}, /*warmup=*/1s);
  EXPECT_EQ(established.lost_count, 0);
}

TEST(OverloadFilterTest, StandingBacklogOfMostOfTheSocketCostsNoSegment) {
  Stream burst{.datagrams_per_ms = 1000, .flow_count = 100, .end_time = Time(20ms)};
  Stream established{.datagrams_per_ms = 100, .flow_count = 100};
  RunWorker({&burst, &established}, /*warmup=*/1s);
  EXPECT_EQ(established.lost_count, 0);
}

TEST(OverloadFilterTest, LongerMaximumAgePermitsALongerBacklog) {
  Stream burst{.datagrams_per_ms = 1000, .flow_count = 100, .end_time = Time(160ms)};
  RunWorker({&burst}, /*warmup=*/0s, /*socket_capacity=*/200'000, /*max_packet_age=*/3s);
  EXPECT_GT(burst.max_wait_time, 1s);
  EXPECT_EQ(burst.lost_count, 0);
}

// A known issue: the socket has room for the longer backlog too, and its packets would not expire.
TEST(OverloadFilterTest, StandingBacklogBelowTheMaximumAgeCostsNoSegment) {
  const auto count_losses = [](Duration backlog) {
    Stream burst{.datagrams_per_ms = 1000, .flow_count = 100, .end_time = Time(backlog / 10)};
    Stream established{.datagrams_per_ms = 100, .flow_count = 100};
    RunWorker({&burst, &established}, /*warmup=*/1s, kLargeSocketCapacity);
    return established.lost_count;
  };
  ASSERT_EQ(count_losses(550ms), 0);
  const int lost_count = count_losses(650ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// A known issue: a packet that waits for 500 ms in both a router and a shard reaches the default
// `max_packet_age`.
TEST(OverloadFilterTest, StartOfAFloodDelaysOthersByLessThanHalfOfTheMaximumAge) {
  const auto measure_max_wait_ms = [](Duration warmup) {
    Stream flood{kAck, 150, /*first_tenant=*/2};
    Stream established{kAck, 1, /*first_tenant=*/3};
    RunWorker({&flood, &established}, warmup, kLargeSocketCapacity);
    EXPECT_EQ(established.lost_count, 0);
    return ToMilliseconds(established.max_wait_time);
  };
  ASSERT_LT(measure_max_wait_ms(/*warmup=*/5s), 500);
  const auto initial_wait_ms = measure_max_wait_ms(/*warmup=*/0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(initial_wait_ms, 500), "initial_wait_ms");
}

TEST(OverloadFilterTest, BulkFlowsThatKeepTheQueueFullCostNoSyn) {
  for (const uint32_t tenant_count : {1, 240}) {
    Stream bulk{kAck, 110, /*first_tenant=*/1, tenant_count, /*flow_count=*/240};
    Stream syns{kSyn, 2};
    RunWorker({&bulk, &syns});
    EXPECT_EQ(syns.lost_count, 0);
  }
}

TEST(OverloadFilterTest, FloodOfSynsLeavesBulkFlowsHalfOfTheCapacity) {
  Stream bulk{kAck, 45, /*first_tenant=*/2, /*tenant_count=*/240, /*flow_count=*/240};
  Stream syns{kSyn, 200};
  RunWorker({&bulk, &syns});
  EXPECT_EQ(bulk.lost_count, 0);
}

}  // namespace
}  // namespace shardnat::fabric
