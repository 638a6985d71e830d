#pragma once

#include <map>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "cluster/manifest.h"
#include "io/event_loop.h"
#include "io/network_interface.h"
#include "io/tun_device.h"
#include "load/driver/delay_line.h"

namespace shardnat::load {

// Impairs links between the network namespaces of a local cluster, on kernels without netem too.
// Host routes divert each link into a TUN device, and a thread relays its packets through a delay
// line to a TUN device at the destination. The nodes take no part in this.
class LinkRelay final : private NodeCore {
 public:
  struct Link {
    cluster::Machine source;
    cluster::Machine destination;
  };

  static absl::StatusOr<std::unique_ptr<LinkRelay>> Start(std::span<const Link> links,
                                                          const LinkImpairment& impairment,
                                                          RandomStream random);
  // Removes the devices, and their routes with them.
  ~LinkRelay() override;

  // Restores the direct links, and waits for the packets that are still being relayed.
  absl::Status RestoreLinks();

 private:
  struct Device {
    std::unique_ptr<io::TunDevice> queue;
    io::NetworkInterface interface;
  };

  LinkRelay(std::span<const Link> links, const LinkImpairment& impairment, RandomStream random,
            std::unique_ptr<io::EventLoop> loop);

  absl::Status OpenDevice(const cluster::Machine& machine);
  InputState ReadDevice(io::TunDevice& queue);

  void Receive(Time, std::span<const Datagram>) override {}
  Time Poll(Time now, InputState input_state) override;

  const std::vector<Link> links_;
  const LinkImpairment impairment_;
  DelayLine<std::vector<uint8_t>> delay_line_;
  std::unique_ptr<io::EventLoop> loop_;
  const io::EventLoop::CoreId core_id_;
  std::map<Ipv4Address, Device> devices_;
  std::thread thread_;
};

}  // namespace shardnat::load
