#include <gtest/gtest.h>

#include "packet/fragmenter.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

TEST(SplitLookupTest, OnlyAVmsOwnFragmentsLeaveAsFragments) {
  for (const bool is_split : {false, true}) {
    ScriptedReplica owner(kSliceA);
    owner.StartOwning();
    owner.ReceiveFromVm(MakeDatagram());
    owner.CommitLog();
    owner.egress.clear();
    packet::SplitIntoFragments(packet::BuildPacket(MakeDatagram(std::string(1300, 'x'))),
                               /*mtu=*/1200, [&](Bytes bytes) {
                                 owner.ReceivePacket(nat::Direction::kOutbound,
                                                     {.vm = kVm,
                                                      .tenant = kTenant,
                                                      .marks = {.flow_tag = kDatagramTag},
                                                      .is_split = is_split},
                                                     bytes);
                               });
    EXPECT_EQ(owner.egress.size(), is_split ? 1 : 2);
  }
}

}  // namespace
}  // namespace shardnat::slice
