#include <gtest/gtest.h>

#include "fastpath/native_fast_path.h"
#include "fastpath/testing/test_worker.h"

namespace shardnat::fastpath {
namespace {

TEST(RangeTranslationTest, OnlySegmentsOfTheSignedRangeAreTranslated) {
  namespace tcp = packet::tcp;
  Random random(1);
  nat::Arena arena;
  const TableSet tables =
      TableSet::Allocate({.session_capacity = 8, .vm_capacity = 8}, random, arena);
  TestWorker worker(tables, 0);
  NativeFastPath path(tables, 0);
  const TestFlow flow(0, packet::Protocol::kTcp);
  ASSERT_TRUE(worker.AddSession(flow).has_value());

  tunnel::AttachedHeader header{.hop = {.slice = flow.binding.slice},
                                .attachment = flow.attachment};
  header.stamp.SetRange({.first_sequence = 100, .size = 6});
  header.mac = tunnel::ComputeRangeMac(
      flow.GetLocation().key, header.stamp,
      flow.BuildOutboundPacket({.sequence = 100, .payload = "abcdef"}).data());
  const auto send_segment = [&](uint32_t sequence, uint8_t flags) {
    tunnel::Buffer datagram = flow.EncapsulateOutbound(
        flow.BuildOutboundPacket({.tcp_flags = flags, .sequence = sequence, .payload = "xyz"}));
    StoreUnaligned(datagram.data(), header);
    return path.ProcessDatagram(Time(1000s), datagram).outcome;
  };
  EXPECT_EQ(send_segment(100, tcp::kAck), Counter::kOutboundTranslated);
  EXPECT_EQ(send_segment(103, tcp::kAck | tcp::kPsh), Counter::kOutboundTranslated);
  EXPECT_EQ(send_segment(99, tcp::kAck), Counter::kUnauthenticDatagram);
  EXPECT_EQ(send_segment(104, tcp::kAck), Counter::kUnauthenticDatagram);
  EXPECT_EQ(send_segment(103, tcp::kAck | tcp::kFin), Counter::kUnauthenticDatagram);
  EXPECT_EQ(send_segment(103, tcp::kAck | tcp::kRst), Counter::kUnauthenticDatagram);
}

}  // namespace
}  // namespace shardnat::fastpath
