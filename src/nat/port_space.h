#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/address.h"
#include "nat/settings.h"

namespace shardnat::nat {

// The number of a public endpoint in a PortSpace.
using PortIndex = uint32_t;

// Numbers the public endpoints of a slice from 0, address by address. A number never changes.
class PortSpace {
 public:
  struct Options {
    bool can_grow = false;      // AddPrefix() may add many times the first prefix's addresses.
    bool is_dedicated = false;  // See PortAllocator::AddTenantAddress().
  };

  PortSpace(Ipv4Prefix prefix, const Settings& settings) : PortSpace(prefix, settings, Options()) {}
  PortSpace(Ipv4Prefix prefix, const Settings& settings, Options options);

  bool CanAdd(Ipv4Prefix prefix) const {
    return options_.can_grow && GetAddressCount() + prefix.GetAddressCount() <= kMaxAddressCount;
  }
  // Requires CanAdd(). `prefix` must have no address of the space.
  void AddPrefix(Ipv4Prefix prefix);

  const Options& options() const { return options_; }
  const std::vector<Ipv4Address>& addresses() const { return addresses_; }
  Ipv4Prefix GetPrefix() const { return prefix_; }  // The first one.
  uint32_t GetAddressCount() const { return addresses_.size(); }
  uint32_t GetPortsPerAddress() const { return ports_per_address_; }
  uint32_t GetPortCount() const { return GetAddressCount() * ports_per_address_; }

  std::optional<uint32_t> FindAddressIndex(Ipv4Address address) const {
    if (prefix_.Contains(address)) return address.value - prefix_.base.value;
    return FindAddedAddressIndex(address);
  }
  uint32_t GetAddressIndex(PortIndex index) const { return index / ports_per_address_; }

  bool Contains(Endpoint endpoint) const {
    return FindAddressIndex(endpoint.address) && endpoint.port - first_port_ < ports_per_address_;
  }
  // Requires Contains(endpoint).
  PortIndex ToIndex(Endpoint endpoint) const {
    return FindAddressIndex(endpoint.address).value_or(0) * ports_per_address_ +
           (endpoint.port - first_port_);
  }
  Endpoint ToEndpoint(PortIndex index) const {
    return {addresses_[GetAddressIndex(index)],
            static_cast<uint16_t>(first_port_ + index % ports_per_address_)};
  }

 private:
  static constexpr uint64_t kMaxAddressCount = uint64_t{1} << (32 - kMinSlicePrefixLength);

  struct AddedPrefix {
    Ipv4Prefix prefix;
    uint32_t first_index = 0;  // In `addresses_`.
  };

  void AppendAddresses(Ipv4Prefix prefix);
  std::optional<uint32_t> FindAddedAddressIndex(Ipv4Address address) const;

  Ipv4Prefix prefix_;
  uint32_t first_port_;
  uint32_t ports_per_address_;
  Options options_;
  std::vector<Ipv4Address> addresses_;
  std::vector<AddedPrefix> added_prefixes_;  // Sorted.
};

}  // namespace shardnat::nat
