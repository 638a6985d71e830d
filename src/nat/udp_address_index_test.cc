#include "nat/udp_address_index.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::nat {
namespace {

TEST(UdpAddressIndexTest, AgreesWithAnEntryForEachSession) {
  Session session{{.remote_address = {0xc613'0001},
                   .public_address = {0xcb00'7101},
                   .protocol = packet::Protocol::kUdp}};
  auto bytes = packet::BuildPacket({.protocol = packet::Protocol::kUdp,
                                    .source = {session.remote_address, 53},
                                    .destination = {session.public_address, 1}});
  const packet::PacketView fragment = packet::ParsePacket(bytes);
  UdpAddressIndex index;
  Session neighbor = session;
  ++neighbor.public_address.value;
  index.InsertSession(neighbor);

  std::map<uint16_t, Time> end_times;  // Of the unmatched flows, by the sessions' ports.
  Random random(1);
  for (Time now; now < Time(10'000s); now += 1s) {
    session.public_port = 65'535 - 20'000 * random.DrawBelow(3);
    if (random.DrawBelow(3) == 0) {
      index.RecordUnmatchedFlow(fragment, now + 6s);
      if (end_times.size() == 1) end_times.begin()->second = now + 6s;
    } else if (end_times.erase(session.public_port) > 0) {
      index.EraseSession(session);
    } else {
      end_times[session.public_port] = Time::min();
      index.InsertSession(session);
    }
    const bool is_unique = end_times.size() == 1 && now >= end_times.begin()->second;
    ASSERT_EQ(index.FindUniquePort(now, fragment),
              is_unique ? std::optional(end_times.begin()->first) : std::nullopt);
  }
}

}  // namespace
}  // namespace shardnat::nat
