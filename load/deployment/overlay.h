#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "bpf/object.h"
#include "bpf/worker_queue.h"
#include "cluster/manifest.h"
#include "io/udp_socket.h"
#include "load/deployment/layout.h"
#include "load/driver/border_routes.h"
#include "load/driver/frame_injector.h"

namespace shardnat::load {

// The name of the guest machine that has the hosts, the servers and the operator of a part.
std::string GetGuestName(size_t part_index);
// Returns nullopt for a machine that no part runs.
std::optional<size_t> FindPartOfMachine(const Layout& layout, const cluster::Machine& machine);

// Joins the switches of all parts into one Ethernet, over any network that passes UDP between the
// machines. It packs the frames for each part into large datagrams, which are not authenticated.
//
// It also stands for the border router's forwarding, so that the servers' traffic need not pass one
// machine: a frame to a server goes straight to that server's part, and the parts learn which
// routers BGP has chosen.
class Overlay {
 public:
  // The references must outlive the result.
  static absl::StatusOr<std::unique_ptr<Overlay>> Start(const Layout& layout, size_t part_index,
                                                        const cluster::Manifest& manifest,
                                                        const LocalUnderlay& underlay,
                                                        BorderRoutes& border_routes);

  // Everything that this part has lost, or has not received from the others. Thread-safe.
  CounterMap GetDropCounters();

  // While it is stalled, frames wait in both directions. Thread-safe.
  void SetStalled(bool is_stalled);

 private:
  struct Header {
    uint32_t part_index = 0;  // Of the sender.
    uint32_t sequence = 0;    // From 1, for each recipient.
    uint64_t router_mask = 0;
  };
  struct Peer {
    // Of the sending thread: a Header, and each frame after its size in two bytes.
    std::vector<uint8_t> datagram = std::vector<uint8_t>(sizeof(Header));
    uint32_t sent_count = 0;
    // Of one receiving thread.
    std::atomic<uint32_t> received_count = 0;
    std::atomic<uint32_t> max_sequence = 0;
  };
  struct Route {
    size_t part_index = SIZE_MAX;
    uint16_t machine_number = 0;
  };

  Overlay(const Layout& layout, size_t part_index, BorderRoutes& border_routes)
      : layout_(layout),
        part_index_(part_index),
        border_routes_(border_routes),
        peers_(layout.parts.size()) {}

  absl::Status BuildRoutes(const cluster::Manifest& manifest);
  absl::Status CreateTrunk(const cluster::Manifest& manifest);
  absl::Status StartReceiver(uint16_t index, const LocalUnderlay& underlay);

  void SendUntilStopped(const std::stop_token& stop);
  Route SelectRoute(Bytes frame) const;
  void AddFrame(Bytes frame);
  void SendDatagram(size_t part_index);
  void ReceiveDatagram(const Datagram& datagram, FrameInjector& injector);

  const Layout& layout_;
  const size_t part_index_;
  BorderRoutes& border_routes_;
  std::vector<Route> machine_routes_;  // By underlay number.
  std::vector<Route> server_routes_;   // By the index of the part's prefix.
  Ipv4Prefix first_server_prefix_;
  uint32_t border_number_ = 0;
  std::vector<Peer> peers_;  // By part.
  std::unique_ptr<bpf::WorkerQueue> queue_;
  std::unique_ptr<bpf::Object> program_;
  const uint64_t* queue_drop_count_ = nullptr;
  std::optional<io::UdpSocket> output_;
  std::atomic<uint64_t> injection_drop_count_ = 0;
  std::atomic<bool> is_stalled_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace shardnat::load
