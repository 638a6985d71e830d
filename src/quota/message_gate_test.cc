#include "quota/message_gate.h"

#include <gtest/gtest.h>

#include "quota/testing/fake_log.h"

namespace shardnat::quota {
namespace {

ReceivedMessage MakeMessage(Epoch epoch) { return {SliceId{1}, {.header = {.epoch = epoch}}}; }

TEST(MessageGateTest, DelaysEachNewEpochForABarrierAndDropsEarlierOnes) {
  FakeLog log;
  MessageGate gate(log);
  for (const Epoch epoch : {1, 2}) {
    EXPECT_FALSE(gate.FilterMessage(MakeMessage(epoch)));
    EXPECT_FALSE(gate.PopMessage());
    log.commit_index = log.last_index;
    EXPECT_TRUE(gate.PopMessage());
    EXPECT_TRUE(gate.FilterMessage(MakeMessage(epoch)));
  }
  EXPECT_FALSE(gate.FilterMessage(MakeMessage(1)));
  EXPECT_FALSE(gate.PopMessage());
}

}  // namespace
}  // namespace shardnat::quota
