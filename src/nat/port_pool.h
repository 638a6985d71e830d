#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"
#include "base/random.h"
#include "nat/arena.h"
#include "nat/port_space.h"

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
  PortPool(Arena& arena, const PortSpace& ports);

  PortState GetState(PortIndex port) const { return ports_[port].state; }
  void PrefetchState(PortIndex port) const { PrefetchRange(&ports_[port], 1); }
  void SetState(PortIndex port, PortState state);

  uint32_t GetCount(PortState state) const { return total_counts_[ToNumber(state)]; }
  uint32_t GetCount(PortState state, uint32_t address_index) const {
    return address_counts_[address_index][ToNumber(state)];
  }
  // `state` is one of the two free states, and `rank` is below GetCount(state, address_index).
  PortIndex GetFreePort(PortState state, uint32_t address_index, uint32_t rank) const;
  // Returns a random unrestricted port of the address, which must have one. It avoids those that
  // became unrestricted last: endpoints whose last packets were lost consider a flow live for
  // longer.
  PortIndex DrawUnrestrictedPort(uint32_t address_index, Random& random) const;

 private:
  using StateCounts = std::array<uint32_t, 4>;

  // Both directions of the permutation are stored XOR their own offset within the address, so
  // that zeroed memory is the identity.
  struct PortEntry {
    uint16_t encoded_position;
    PortState state;
    uint8_t generation;  // In which it last became unrestricted; 0 if it has never been used.
  };

  // Exchanges `port` with the port at `position` of the address whose first port is `base`.
  void MovePort(PortIndex base, PortIndex port, uint32_t position);
  // Cycles from 1 to 255, and advances whenever `generation_size_` ports have become unrestricted.
  uint8_t GetGeneration(uint32_t address_index) const;

  uint32_t ports_per_address_;
  uint32_t generation_size_;
  std::span<PortEntry> ports_;
  std::span<uint16_t> encoded_permutation_;
  std::vector<StateCounts> address_counts_;
  std::vector<uint32_t> ended_quarantine_counts_;  // By address.
  StateCounts total_counts_;
};

}  // namespace shardnat::nat
