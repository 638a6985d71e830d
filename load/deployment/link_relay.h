#pragma once

#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "cluster/local_cluster.h"
#include "io/event_loop.h"
#include "load/driver/delay_line.h"

namespace shardnat::load {

// Impairs links of a local cluster, on kernels without netem too. The underlay's switch diverts
// their frames to a TAP device, and a thread passes them through a delay line to the destination's
// switch port. The nodes take no part in this.
class LinkRelay final : private NodeCore {
 public:
  static absl::StatusOr<std::unique_ptr<LinkRelay>> Start(const cluster::LocalCluster& cluster,
                                                          std::vector<cluster::Link> links,
                                                          const LinkImpairment& impairment,
                                                          RandomStream random);
  ~LinkRelay() override;

  // Restores the direct links, and waits for the frames that are still being relayed.
  absl::Status RestoreLinks();

 private:
  LinkRelay(cluster::LocalCluster cluster, const LinkImpairment& impairment, RandomStream random,
            std::unique_ptr<io::EventLoop> loop);

  // In the switch's namespace. Returns the index of the TAP device.
  absl::StatusOr<uint32_t> OpenDevice();
  InputState ReadDevice();

  void Receive(Time, std::span<const Datagram>) override {}
  Time Poll(Time now, InputState input_state) override;

  const cluster::LocalCluster cluster_;
  const LinkImpairment impairment_;
  DelayLine<std::vector<uint8_t>> delay_line_;
  std::unique_ptr<io::EventLoop> loop_;
  std::map<uint32_t, uint32_t> interface_indexes_;  // By the underlay number of a destination.
  os::FileDescriptor device_;
  os::FileDescriptor output_socket_;
  cluster::CutId cut_ = cluster::kNoCut;  // Diverts the links.
  std::thread thread_;
};

}  // namespace shardnat::load
