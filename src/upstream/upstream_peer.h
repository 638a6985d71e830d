#pragma once

#include <span>
#include <vector>

#include "absl/status/status.h"
#include "base/node_core.h"
#include "base/packet_sink.h"
#include "base/random.h"
#include "wire/device_gate.h"
#include "wire/link_set.h"
#include "wire/router_links.h"

namespace shardnat::upstream {

struct UpstreamConfig {
  uint32_t id = 0;  // Unique among a cluster's upstream peers, together with `worker_index`.
  int worker_index = 0;
  std::vector<wire::RouterAddress> routers;  // The peer links to every worker of each.
  wire::KeyRing upstream_keys;               // See wire::DeriveNodeKeys().
  wire::LinkSettings link;
  // The destinations that this peer reaches. Routers use the longest match, and hash the address
  // pair among peers that announce the same prefix.
  std::vector<Ipv4Prefix> prefixes;
};

absl::Status ValidateUpstreamConfig(const UpstreamConfig& config);

struct UpstreamStatus {
  bool is_ready = false;  // Has a ready router.
  CounterMap counters;
  CounterMap drops;
  wire::LinkSetStatus links;
};

// The internet side of the routers' uplink: receives translated packets from every router, and
// spreads replies over the routers that are alive.
class UpstreamPeer final : public NodeCore, private wire::LinkHandler {
 public:
  // `config` must be valid. The references must outlive the peer. `internet` may call
  // ReceiveFromInternet().
  UpstreamPeer(const UpstreamConfig& config, Random random, DatagramSender& sender,
               EventSink& events, PacketSink& internet);

  void SetKeys(wire::KeyRing upstream_keys) { links_.SetKeys(std::move(upstream_keys)); }
  void SetRouters(std::span<const wire::RouterAddress> routers);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with plain IPv4 packets for public addresses. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  void ReceiveFromInternet(Time now, std::span<const Bytes> packets);
  // An input call. Returns false if the caller has to pass the segments to ReceiveFromInternet().
  bool TryReceiveLargeFromInternet(Time now, const packet::LargePacket& packet);
  Time Poll(Time now, InputState input_state) override;

  UpstreamStatus GetStatus() const;

 private:
  void OnFrame(Time now, wire::Link& link, const wire::Frame& frame) override;
  void OnLinkChange(Time now, wire::Link& link) override;

  PacketSink& internet_;
  wire::LinkSet links_;
  wire::RouterLinks routers_;
  wire::DeviceGate device_gate_;
  uint64_t to_internet_count_ = 0;
  uint64_t to_router_count_ = 0;
  uint64_t no_router_drop_count_ = 0;
};

}  // namespace shardnat::upstream
