#pragma once

#include <linux/if_packet.h>

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "load/driver/fabric_access.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// Sends Ethernet frames from the switch ports of a local cluster's routers. That spares the IP
// stack of the sender and one pass through the switch. Not thread-safe. See journal/load-rig.md.
class FrameInjector {
 public:
  // `underlay` must outlive the result.
  static absl::StatusOr<std::unique_ptr<FrameInjector>> Open(const LocalUnderlay& underlay);

  // Returns false unless the destination of `train` is a router.
  bool TryAddDatagrams(Endpoint source, const DatagramTrain& train);
  void AddPacket(const RouterPort& router, Bytes packet);
  // Adds the concatenation of `pieces` as one frame, for the interface of the switch with that
  // index.
  void AddFrame(uint32_t interface_index, std::initializer_list<Bytes> pieces);
  void FlushFrames();

  uint64_t TakeDropCount() { return std::exchange(drop_count_, 0); }
  void AddDropCounters(CounterMap& total) const { total["frame_send_failed"] += drop_count_; }

 private:
  static constexpr size_t kBatchSize = 32;

  struct Frame {
    sockaddr_ll port{};
    std::vector<uint8_t> bytes;
  };

  explicit FrameInjector(const LocalUnderlay& underlay) : underlay_(underlay) {}

  void AddRouterFrame(const RouterPort& router, Bytes headers, Bytes body);

  const LocalUnderlay& underlay_;
  os::FileDescriptor socket_;
  std::array<Frame, kBatchSize> frames_;
  size_t frame_count_ = 0;
  uint64_t drop_count_ = 0;
};

}  // namespace shardnat::load
