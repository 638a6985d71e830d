#include "bpf/next_hop_table.h"

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::bpf {
namespace {

using NextHopTableTest = os::NetworkNamespaceFixture;

TEST_F(NextHopTableTest, EntriesFollowTheKernelsRoutesAndNeighbors) {
  RunCommand("ip link add uplink address 02:00:00:00:00:01 up type veth peer name other");
  RunCommand("ip link set other up");
  RunCommand("ip address add 10.0.0.1/24 dev uplink");
  RunCommand("ip address add 10.0.1.1/24 dev other");
  RunCommand("ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:02 dev uplink");
  RunCommand("ip neighbor add 10.0.0.3 lladdr 02:00:00:00:00:03 dev uplink");
  RunCommand("ip neighbor add 10.0.1.4 lladdr 02:00:00:00:00:04 dev other");
  const os::FileDescriptor map(bpf_map_create(BPF_MAP_TYPE_HASH, "next_hops", sizeof(Ipv4Address),
                                              sizeof(NextHop), 4096, nullptr));
  const auto find_output = [](const std::string& name) -> absl::StatusOr<NextHop> {
    if (name != "uplink") return absl::NotFoundError(name);
    return NextHop{.interface_index = 7, .vlan_id = 100};
  };
  NextHopTable table(map.Get(), find_output, Ipv4Address::FromOctets(203, 0, 113, 1));
  // Returns the last byte of the neighbor's MAC address, or 0 if there is no entry.
  const auto find_neighbor = [&](Ipv4Address destination) {
    table.AddDestination(destination);
    EXPECT_EQ(table.Refresh(), absl::OkStatus());
    NextHop next_hop;
    if (bpf_map_lookup_elem(map.Get(), &destination, &next_hop) == 0) {
      EXPECT_EQ(next_hop.source_mac.back(), 1);
      EXPECT_EQ(next_hop.interface_index, 7);
      EXPECT_EQ(next_hop.vlan_id, 100);
    }
    return next_hop.destination_mac.back();
  };

  EXPECT_EQ(find_neighbor(Ipv4Address::FromOctets(10, 0, 0, 3)), 3);
  EXPECT_EQ(find_neighbor(Ipv4Address::FromOctets(10, 0, 1, 4)), 0);
  EXPECT_EQ(find_neighbor(kInternetDestination), 0);
  RunCommand("ip route add default via 10.0.0.2");
  EXPECT_EQ(find_neighbor(kInternetDestination), 2);
  RunCommand("ip route replace default via 10.0.0.3");
  EXPECT_EQ(find_neighbor(kInternetDestination), 3);
  // More destinations behind the gateway than one refresh rechecks.
  std::vector<Ipv4Address> hosts;
  for (uint32_t index = 0; index < 2000; ++index) {
    table.AddDestination(hosts.emplace_back(Ipv4Address{0x0a100000 + index}));
  }
  EXPECT_EQ(find_neighbor(hosts.back()), 3);
  RunCommand("ip route replace default via 10.0.0.2");
  for (int count = 0; count < 2; ++count) EXPECT_EQ(table.Refresh(), absl::OkStatus());
  for (const Ipv4Address host : hosts) {
    NextHop next_hop;
    ASSERT_EQ(bpf_map_lookup_elem(map.Get(), &host, &next_hop), 0);
    ASSERT_EQ(next_hop.destination_mac.back(), 2);
  }
  EXPECT_EQ(table.GetInternetStatus(), absl::OkStatus());
  RunCommand("ip route replace default via 10.0.1.4");
  EXPECT_EQ(find_neighbor(kInternetDestination), 0);
  EXPECT_EQ(table.GetInternetStatus(), absl::NotFoundError("other"));
  RunCommand("ip route delete default");
  EXPECT_EQ(find_neighbor(kInternetDestination), 0);
}

}  // namespace
}  // namespace shardnat::bpf
