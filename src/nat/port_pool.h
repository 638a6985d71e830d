#pragma once

#include <array>
#include <cstdint>
#include <optional>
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

// The state of each port, in bitmaps that are small enough to stay in the CPU cache.
class PortPool {
 public:
  // The consecutive ports whose states share a cache line.
  static constexpr uint32_t kPortsPerBlock = 64;

  // Every port starts unrestricted.
  PortPool(Arena& arena, const PortSpace& ports);
  void AddAddresses(Arena& arena, uint32_t count);

  // An address starts enabled. The pool only counts the ports of the disabled ones separately.
  void SetEnabled(uint32_t address_index, bool is_enabled);
  bool IsEnabled(uint32_t address_index) const { return addresses_[address_index].is_enabled; }

  PortState GetState(PortIndex port) const;
  void PrefetchState(PortIndex port) const {
    const Location location = LocatePort(port);
    PrefetchRange(&GetBlock(location), 1);
    PrefetchRange(&group_counts_[GetGroupIndex(location)], 1);
  }
  // Returns the previous state.
  PortState SetState(PortIndex port, PortState state);

  uint32_t GetEnabledCount(PortState state) const { return total_counts_[true][ToNumber(state)]; }
  uint32_t GetDisabledCount(PortState state) const { return total_counts_[false][ToNumber(state)]; }
  uint32_t GetCount(PortState state, uint32_t address_index) const {
    return addresses_[address_index].counts[ToNumber(state)];
  }
  // Returns the port of the address that has `rank` lower ones in the same `state`. `rank` must be
  // below GetCount(state, address_index).
  PortIndex SelectPort(PortState state, uint32_t address_index, uint32_t rank) const;
  // These two take 16 random bits. The first returns the first port of a random block of the
  // address.
  PortIndex GuessPort(uint32_t address_index, uint16_t bits) const {
    return GetPort({address_index, (bits * blocks_per_address_ >> 16) * kPortsPerBlock});
  }
  // Returns a random port of the block of `guess` for which IsLongUnrestricted() is true. Without
  // one it returns a restricted port from there, and without that `guess`.
  PortIndex DrawNearbyFreePort(PortIndex guess, uint16_t bits) const;
  // Returns a random port in `state`, of an address that has one.
  PortIndex DrawPort(PortState state, uint32_t address_index, Random& random) const;
  // The same for kUnrestricted, but it avoids those that became unrestricted last: endpoints whose
  // last packets were lost consider a flow live for longer.
  PortIndex DrawUnrestrictedPort(uint32_t address_index, Random& random) const;
  // Returns a restricted port of the address whose bit in `excluded_ports` is 0, if there is one.
  std::optional<PortIndex> FindRestrictedPort(uint32_t address_index,
                                              std::span<const uint64_t> excluded_ports,
                                              Random& random) const;
  // Whether the address has `count` ports that are unrestricted, or such restricted ones.
  bool HasEligiblePorts(uint32_t address_index, std::span<const uint64_t> excluded_ports,
                        uint64_t count) const;
  // Whether `port` is one that DrawUnrestrictedPort() prefers.
  bool IsLongUnrestricted(PortIndex port) const;

 private:
  static constexpr size_t kStateCount = 4;
  static constexpr uint16_t kPortsPerGroup = 1024;

  // Each word has one bit for each of the block's ports.
  struct Block {
    uint64_t GetPortsInState(PortState state) const;
    uint64_t GetLongUnrestrictedPorts() const;

    std::array<uint64_t, 2> state_bits;  // The low and the high bit of the PortState.
    // The ports that became unrestricted in the address's last even and last odd generation.
    std::array<uint64_t, 2> recent_ports;
  };

  struct Address {
    std::span<Block> blocks;
    std::array<uint32_t, kStateCount> counts{};
    bool is_enabled = true;
    uint32_t generation_parity = 0;
    uint32_t generation_port_count = 0;
  };

  struct Location {
    uint32_t address_index;
    uint32_t offset;  // From the address's first port.

    uint64_t GetMask() const { return uint64_t{1} << offset % kPortsPerBlock; }
  };

  // The ports in each state, of a group of consecutive blocks.
  using GroupCounts = std::array<uint16_t, kStateCount>;

  Location LocatePort(PortIndex port) const {
    return {port / ports_per_address_, port % ports_per_address_};
  }
  PortIndex GetPort(Location location) const {
    return location.address_index * ports_per_address_ + location.offset;
  }
  Block& GetBlock(Location location) const {
    return addresses_[location.address_index].blocks[location.offset / kPortsPerBlock];
  }
  size_t GetGroupIndex(Location location) const {
    return location.address_index * groups_per_address_ + location.offset / kPortsPerGroup;
  }
  // Returns a random port of the block of `location` whose bit is set in `ports`, if there is one.
  std::optional<PortIndex> DrawFromBlock(Location location, uint64_t ports, uint16_t bits) const;
  void MarkRecent(Location location);

  uint32_t ports_per_address_;
  uint32_t blocks_per_address_;
  uint32_t groups_per_address_;
  std::vector<GroupCounts> group_counts_;
  std::vector<Address> addresses_;
  std::array<std::array<uint32_t, kStateCount>, 2> total_counts_{};  // By Address::is_enabled.
};

}  // namespace shardnat::nat
