#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "nat/port_space.h"
#include "nat/zeroed_array.h"

namespace shardnat::nat {

enum class PortState : uint8_t {
  kUnrestricted,  // Free for any flow.
  kRestricted,    // Free, except towards the remote endpoints that it recently served.
  kQuarantined,
  kBound,
};

// The state of each port, with O(1) changes and O(1) access to the n-th free port of an address.
// Each address has a permutation of its ports: the unrestricted, the restricted, then the others.
class PortPool {
 public:
  // Every port starts unrestricted.
  explicit PortPool(const PortSpace& ports);

  PortState GetState(PortIndex port) const { return ports_[port].state; }
  void PrefetchState(PortIndex port) const { PrefetchRange(&ports_[port], 1); }
  void SetState(PortIndex port, PortState state);

  uint32_t GetCount(PortState state) const { return total_counts_[ToNumber(state)]; }
  uint32_t GetCount(PortState state, uint32_t address_index) const {
    return address_counts_[address_index][ToNumber(state)];
  }
  // `state` is one of the two free states, and `rank` is below GetCount(state, address_index).
  PortIndex GetFreePort(PortState state, uint32_t address_index, uint32_t rank) const;

 private:
  using StateCounts = std::array<uint32_t, 4>;

  // Both directions of the permutation are stored XOR their own offset within the address, so
  // that zeroed memory is the identity.
  struct PortEntry {
    uint16_t encoded_position;
    PortState state;
  };

  // Exchanges `port` with the port at `position` of the address whose first port is `base`.
  void MovePort(PortIndex base, PortIndex port, uint32_t position);

  uint32_t ports_per_address_;
  ZeroedArray<PortEntry> ports_;
  ZeroedArray<uint16_t> encoded_permutation_;
  std::vector<StateCounts> address_counts_;
  StateCounts total_counts_;
};

}  // namespace shardnat::nat
