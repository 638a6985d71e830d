#pragma once

#include <array>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"
#include "base/time.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The TCP connections that the host's VMs have closed recently. A socket in TIME-WAIT answers a
// keepalive like an open one, so after an owner's failure only the host knows of both FINs.
class CloseHistory {
 public:
  // A close is remembered for this long, or until this many others have followed it.
  static constexpr Duration kMinRetention = 240s;  // TIME-WAIT in RFC 9293.
  static constexpr size_t kMinEntryCount = 100'000;

  // Call it with every valid `packet` that `vm` sends or receives.
  void TrackPacket(Time now, VmId vm, const packet::PacketView& packet,
                   packet::Direction direction);
  // Whether both FINs of the connection of the inbound `segment` have been acknowledged.
  bool IsClosed(VmId vm, const packet::PacketView& segment);
  // For a VM that may have reused its tuples on another host.
  void ForgetVm(VmId vm);

 private:
  struct Fin {
    std::optional<uint32_t> sequence_end;
    bool is_acked = false;
  };
  using Close = std::array<Fin, 2>;  // By the sender's Direction.
  using Key = std::pair<VmId, packet::FlowKey>;

  Close* FindClose(const Key& key);
  Close& AddClose(Time now, const Key& key);

  // The current generation, and the previous one.
  std::array<absl::flat_hash_map<Key, Close>, 2> generations_;
  Time rotation_time_ = Time::min();
};

}  // namespace shardnat::host
