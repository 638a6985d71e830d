#include "host/syn_history.h"

#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

bool RecordSyn(SynHistory& history, Duration time, uint64_t vm, uint32_t sequence) {
  const packet::PacketBuffer syn =
      packet::BuildPacket({.source = {Ipv4Address::FromOctets(10, 0, 0, 2), 40000},
                           .destination = {Ipv4Address::FromOctets(203, 0, 113, 1), 443},
                           .tcp_flags = packet::tcp::kSyn,
                           .sequence = sequence});
  return history.RecordSyn(Time(time), VmId{vm}, packet::ParsePacket(syn));
}

TEST(SynHistoryTest, RecognizesEachRetransmissionButNoOtherConnection) {
  SynHistory history;
  EXPECT_FALSE(RecordSyn(history, 0s, 1, 7));
  for (const Duration time : {1s, 3s, 7s, 15s, 31s}) EXPECT_TRUE(RecordSyn(history, time, 1, 7));
  EXPECT_FALSE(RecordSyn(history, 31s, 1, 8));
  EXPECT_FALSE(RecordSyn(history, 31s, 2, 7));
}

TEST(SynHistoryTest, ForgetsTheOldestSynsOfAFlood) {
  SynHistory history;
  constexpr uint32_t kSynCount = 2 * SynHistory::kMinEntryCount + 1;
  for (uint32_t sequence = 0; sequence < kSynCount; ++sequence) RecordSyn(history, 0s, 1, sequence);
  EXPECT_TRUE(RecordSyn(history, 0s, 1, kSynCount - SynHistory::kMinEntryCount));
  EXPECT_FALSE(RecordSyn(history, 0s, 1, 0));
}

}  // namespace
}  // namespace shardnat::host
