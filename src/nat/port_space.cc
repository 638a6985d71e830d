#include "nat/port_space.h"

#include <algorithm>

#include "base/check.h"

namespace shardnat::nat {

PortSpace::PortSpace(Ipv4Prefix prefix, const Settings& settings, Options options)
    : prefix_(prefix),
      first_port_(settings.first_port),
      ports_per_address_(settings.last_port - settings.first_port + 1),
      options_(options) {
  SHARDNAT_CHECK(prefix.length >= kMinSlicePrefixLength);
  AppendAddresses(prefix);
}

void PortSpace::AddPrefix(Ipv4Prefix prefix) {
  SHARDNAT_CHECK(CanAdd(prefix));
  const AddedPrefix added{prefix, GetAddressCount()};
  AppendAddresses(prefix);
  added_prefixes_.insert(
      std::ranges::upper_bound(added_prefixes_, prefix, {}, &AddedPrefix::prefix), added);
}

void PortSpace::AppendAddresses(Ipv4Prefix prefix) {
  for (uint32_t offset = 0; offset < prefix.GetAddressCount(); ++offset) {
    addresses_.push_back({prefix.base.value + offset});
  }
}

std::optional<uint32_t> PortSpace::FindAddedAddressIndex(Ipv4Address address) const {
  const auto next =
      std::ranges::upper_bound(added_prefixes_, Ipv4Prefix{address}, {}, &AddedPrefix::prefix);
  if (next == added_prefixes_.begin()) return std::nullopt;
  const auto& [prefix, first_index] = *std::prev(next);
  if (!prefix.Contains(address)) return std::nullopt;
  return first_index + (address.value - prefix.base.value);
}

}  // namespace shardnat::nat
