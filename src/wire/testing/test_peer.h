#pragma once

#include <string>
#include <vector>

#include "wire/link_set.h"
#include "wire/testing/test_network.h"

namespace shardnat::wire {

inline constexpr Key kTestKey{1};
inline constexpr Key kOtherTestKey{2};

// The base endpoint of the node of `peer`.
constexpr Endpoint GetTestEndpoint(PeerId peer) {
  return {Ipv4Address::FromOctets(192, 168, ToNumber(peer.kind), peer.node), 7000};
}

// Worker 0 of a node that has only a LinkSet, and records what the set reports.
class TestPeer : public NodeCore, public LinkHandler {
 public:
  TestPeer(TestNetwork& network, const LinkSet::Config& config)
      : TestPeer(network, config, GetTestEndpoint(config.self)) {}
  TestPeer(TestNetwork& network, const LinkSet::Config& config, Endpoint endpoint)
      : links(config, Random(network.GetTime().time_since_epoch().count() + endpoint.address.value),
              network.GetSender(endpoint), network, *this),
        network_(network),
        endpoint_(endpoint) {
    network.SetCore(endpoint, this);
  }
  ~TestPeer() override { network_.SetCore(endpoint_, nullptr); }

  Link& Connect(PeerId peer) { return links.Connect(peer, GetTestEndpoint(peer)); }
  uint64_t GetDropCount(const std::string& reason) const {
    return links.GetStatus().drops.at(reason);
  }

  void Receive(Time now, std::span<const Datagram> datagrams) override {
    links.Receive(now, datagrams);
  }
  Time Poll(Time now, InputState input_state) override {
    links.RunTimers(now, input_state);
    return links.Flush(now);
  }
  void OnFrame(Time /*now*/, Link& /*link*/, const Frame& frame) override {
    received_bodies.emplace_back(AsStringView(frame.body));
  }
  void OnLinkChange(Time /*now*/, Link& link) override { down_count += link.IsUp() ? 0 : 1; }

  LinkSet links;
  std::vector<std::string> received_bodies;
  int down_count = 0;

 private:
  TestNetwork& network_;
  const Endpoint endpoint_;
};

}  // namespace shardnat::wire
