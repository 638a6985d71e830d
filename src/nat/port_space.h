#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/check.h"
#include "nat/settings.h"

namespace shardnat::nat {

// The number of a public endpoint in a PortSpace.
using PortIndex = uint32_t;

// Numbers the public endpoints of a slice from 0, address by address.
class PortSpace {
 public:
  PortSpace(Ipv4Prefix prefix, const Settings& settings)
      : prefix_(prefix),
        first_port_(settings.first_port),
        ports_per_address_(settings.last_port - settings.first_port + 1) {
    SHARDNAT_CHECK(prefix.length >= kMinSlicePrefixLength);
  }

  Ipv4Prefix GetPrefix() const { return prefix_; }
  uint32_t GetAddressCount() const { return prefix_.GetAddressCount(); }
  uint32_t GetPortsPerAddress() const { return ports_per_address_; }
  uint32_t GetPortCount() const { return GetAddressCount() * ports_per_address_; }

  bool Contains(Endpoint endpoint) const {
    return prefix_.Contains(endpoint.address) && endpoint.port - first_port_ < ports_per_address_;
  }
  // Requires Contains(endpoint).
  PortIndex ToIndex(Endpoint endpoint) const {
    return (endpoint.address.value - prefix_.base.value) * ports_per_address_ +
           (endpoint.port - first_port_);
  }
  Endpoint ToEndpoint(PortIndex index) const {
    return {{prefix_.base.value + index / ports_per_address_},
            static_cast<uint16_t>(first_port_ + index % ports_per_address_)};
  }

 private:
  Ipv4Prefix prefix_;
  uint32_t first_port_;
  uint32_t ports_per_address_;
};

}  // namespace shardnat::nat
