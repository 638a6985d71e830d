#pragma once

#include "base/node_core.h"
#include "bpf/next_hop_table.h"
#include "io/raw_ip_socket.h"

namespace shardnat::server {

// A shard worker's packets to the internet, and its messages to hosts. They leave as Ethernet
// frames to the XDP program's next hops, which spares the kernel a route lookup for each. Without a
// next hop they pass the kernel's routes.
class DirectOutput final : public PacketSink {
 public:
  // `next_hops` must outlive the object. `source` is the worker's primary socket.
  static absl::StatusOr<DirectOutput> Open(const bpf::NextHopTable& next_hops, Endpoint source,
                                           int worker_index, int buffer_bytes,
                                           Duration max_packet_age);

  void WritePacket(Bytes packet) override;
  // Returns false if the caller must send `train`.
  bool TryWriteTrain(const DatagramTrain& train);
  // It also adopts changed next hops.
  void FlushPackets();
  void AddDropCounters(CounterMap& total) const;
  // For the thread that refreshes the next hops, after it has done so. An error only costs speed.
  absl::Status RefreshXdpSocket(Time now);

 private:
  DirectOutput(const bpf::NextHopTable& table, Endpoint source, io::RawIpSocket routed_socket,
               std::unique_ptr<io::XdpSender> xdp_sender, io::BatchedSocket frame_socket)
      : table_(table),
        source_(source),
        routed_socket_(std::move(routed_socket)),
        xdp_sender_(std::move(xdp_sender)),
        frame_socket_(std::move(frame_socket)) {}

  const bpf::NextHop* FindNextHop(Ipv4Address destination) const;
  // The IPv4 packet is `header` followed by `body`.
  void WriteFrame(const bpf::NextHop& next_hop, Bytes header, Bytes body);

  const bpf::NextHopTable& table_;
  Endpoint source_;
  io::RawIpSocket routed_socket_;
  std::unique_ptr<io::XdpSender> xdp_sender_;  // On the interface to the internet.
  io::BatchedSocket frame_socket_;
  std::shared_ptr<const bpf::NextHopTable::Snapshot> next_hops_ = table_.GetSnapshot();
  const bpf::NextHop* internet_hop_ = FindNextHop(bpf::kInternetDestination);
};

}  // namespace shardnat::server
