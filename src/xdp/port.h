#pragma once

#include <xdp/xsk.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/counters.h"
#include "base/node_core.h"
#include "io/network_interface.h"

namespace shardnat::xdp {

// What fits in a 2,048-byte frame after the kernel's headroom and the Ethernet header.
inline constexpr size_t kMaxPacketSize = 1778;

enum class PortCounter : uint8_t { kTransmitRingFull, kTransmitFailed, kMalformedPacket, kCount };
std::string_view GetName(PortCounter counter);

// An AF_XDP socket on one queue of an Ethernet interface. It receives the IPv4 packets that a
// Filter selects, and sends IPv4 packets to one next hop. Not thread-safe.
class Port {
 public:
  // Needs CAP_NET_RAW, and CAP_IPC_LOCK for its frames. Waits briefly if the queue is in use.
  static absl::StatusOr<std::unique_ptr<Port>> Open(const std::string& interface, int queue_index);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port();

  int GetDescriptor() const { return xsk_socket__fd(socket_); }

  // Returns a bounded batch, which is valid until the next call. The size of each packet is the
  // total length in its IP header, and at least 20.
  std::span<const MutableBytes> ReadPackets();
  // Whether the last ReadPackets() left packets waiting.
  InputState GetInputState() const;

  void SetNextHop(std::optional<io::MacAddress> address) { next_hop_ = address; }
  bool CanSend(size_t packet_size) const { return next_hop_ && packet_size <= kMaxPacketSize; }
  // Queues a packet for the caller to fill before the next call. Needs CanSend(`size`). Counts a
  // drop and returns an empty span if all frames are in flight.
  MutableBytes AppendPacket(size_t size);
  void FlushPackets();

  void CountMalformedPacket() { counters_.Add(PortCounter::kMalformedPacket); }
  // Adds the PortCounter values and the kernel's "xdp_receive_ring_full".
  void AddDropCounters(CounterMap& total) const;

 private:
  Port() = default;

  absl::Status CreateSocket(const std::string& interface, int queue_index);
  void RefillReceiveFrames();
  void TransmitPendingFrames();
  void CancelPendingFrames();
  void ReclaimTransmitFrames();

  uint8_t* frames_ = nullptr;
  xsk_umem* memory_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_ring_{};
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod transmit_ring_{};
  xsk_ring_cons completion_ring_{};

  // Frames are identified by their offset in `frames_`.
  std::vector<uint64_t> received_frames_;
  std::vector<uint64_t> free_transmit_frames_;  // A stack, so that the next frame is in the cache.
  std::vector<MutableBytes> packets_;
  uint32_t queued_count_ = 0;   // Frames that are not yet submitted to the transmit ring.
  uint32_t pending_count_ = 0;  // At least the submitted frames that the kernel has not yet sent.

  io::MacAddress local_address_{};
  std::optional<io::MacAddress> next_hop_;
  Counters<PortCounter> counters_;
};

}  // namespace shardnat::xdp
