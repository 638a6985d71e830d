#include "config/destination_settings.h"

#include <array>

namespace shardnat::config {
namespace {

// RFC 1918 and RFC 6598. The underlay, etcd and the admin APIs are normally in one of these.
constexpr std::array<Ipv4Prefix, 4> kPrivatePrefixes = {
    {{Ipv4Address::FromOctets(10, 0, 0, 0), 8},
     {Ipv4Address::FromOctets(100, 64, 0, 0), 10},
     {Ipv4Address::FromOctets(172, 16, 0, 0), 12},
     {Ipv4Address::FromOctets(192, 168, 0, 0), 16}}};

}  // namespace

std::vector<Ipv4Prefix> ReadBlockedDestinations(TomlReader& reader) {
  std::vector<Ipv4Prefix> prefixes;
  reader.ReadArray("blocked_destinations", prefixes, ParseIpv4Prefix);
  bool blocks_private_destinations = true;
  reader.Read("block_private_destinations", blocks_private_destinations);
  if (blocks_private_destinations) {
    prefixes.insert(prefixes.end(), kPrivatePrefixes.begin(), kPrivatePrefixes.end());
  }
  return prefixes;
}

}  // namespace shardnat::config
