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
    EXPECT_FALSE(gate.FilterMessage(Time(), MakeMessage(epoch)));
    EXPECT_FALSE(gate.PopMessage());
    log.commit_index = log.last_index;
    EXPECT_TRUE(gate.PopMessage());
    EXPECT_TRUE(gate.FilterMessage(Time(), MakeMessage(epoch)));
  }
  EXPECT_FALSE(gate.FilterMessage(Time(), MakeMessage(1)));
  EXPECT_FALSE(gate.PopMessage());
}

TEST(MessageGateTest, ConfirmationReplacesTheBarrierOnceTheMapVersionIsCommitted) {
  FakeLog log;
  MessageGate gate(log);
  gate.Clear();
  const replication::LogIndex map_index = log.last_index;
  EXPECT_FALSE(gate.FilterMessage(Time(1s), MakeMessage(1)));
  log.confirmation_time = Time(2s);
  EXPECT_FALSE(gate.PopMessage());
  log.commit_index = map_index;
  EXPECT_TRUE(gate.PopMessage());
  EXPECT_FALSE(gate.FilterMessage(Time(3s), MakeMessage(2)));
}

}  // namespace
}  // namespace shardnat::quota
