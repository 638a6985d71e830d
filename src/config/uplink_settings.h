#pragma once

#include <optional>
#include <string>

#include "base/address.h"
#include "config/toml_reader.h"

namespace shardnat::config {

// How a shard reaches the internet.
struct UplinkSettings {
  // The interface that the route to the internet must use. Empty if any will do.
  std::string interface;
  // The destination whose route stands for the internet. Only a default route covers the default.
  Ipv4Address lookup_address = Ipv4Address::FromOctets(203, 0, 113, 1);
  // The destination of the ICMP echo requests. Nothing for the gateway of that route.
  std::optional<Ipv4Address> probe_address;
};

UplinkSettings ReadUplinkSettings(TomlReader& reader);

// Returns `settings.interface`, or else the interface of the current route to the internet, or else
// an empty string.
std::string FindUplinkInterface(const UplinkSettings& settings);

}  // namespace shardnat::config
