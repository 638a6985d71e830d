#include "load/deployment/kernel_drops.h"

#include <gtest/gtest.h>

namespace shardnat::load {
namespace {

TEST(KernelDropsTest, ParsesBothDirectionsOfEachDevice) {
  const CounterMap expected = {
      {"lo.receive", 4}, {"lo.transmit", 12}, {"port-7.receive", 24}, {"port-7.transmit", 32}};
  EXPECT_EQ(ParseDeviceDrops("Inter-|   Receive |  Transmit\n"
                             " face |bytes    packets errs drop\n"
                             "    lo:  1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16\n"
                             "port-7:21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36\n"),
            expected);
}

TEST(KernelDropsTest, SelectsProtocolCountersByName) {
  const CounterMap drops = ParseProtocolDrops(
      "Ip: Forwarding InDiscards\nIp: 1 5\n"
      "Udp: InDatagrams InErrors\nUdp: 900 7\n"
      "UdpLite: InDatagrams InErrors\nUdpLite: 0 3\n");
  EXPECT_EQ(drops.at("Ip.InDiscards"), 5);
  EXPECT_EQ(drops.at("Udp.InErrors"), 7);
  EXPECT_FALSE(drops.contains("Udp.InDatagrams"));
}

TEST(KernelDropsTest, SumsTheHexadecimalBacklogDropsOfAllCpus) {
  EXPECT_EQ(ParseBacklogDropCount("0000ffff 00000010 00000001\n00000fff 0000000a 00000002\n"), 26);
}

}  // namespace
}  // namespace shardnat::load
