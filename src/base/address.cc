#include "base/address.h"

#include <arpa/inet.h>

#include "base/number.h"
#include "base/status.h"

namespace shardnat {
namespace {

// The second part is empty if `text` has no `separator`.
std::pair<std::string_view, std::string_view> SplitAt(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  if (index == std::string_view::npos) return {text, ""};
  return {text.substr(0, index), text.substr(index + 1)};
}

}  // namespace

std::string ToString(Ipv4Address address) {
  const uint32_t value = address.value;
  return fmt::format("{}.{}.{}.{}", value >> 24, value >> 16 & 255, value >> 8 & 255, value & 255);
}

std::string ToString(Ipv4Prefix prefix) {
  return fmt::format("{}/{}", ToString(prefix.base), prefix.length);
}

std::string ToString(Endpoint endpoint) {
  return fmt::format("{}:{}", ToString(endpoint.address), endpoint.port);
}

absl::StatusOr<Ipv4Address> ParseIpv4Address(std::string_view text) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    return MakeInvalidArgument("\"{}\" is not an IPv4 address", text);
  }
  return Ipv4Address{ntohl(address.s_addr)};
}

absl::StatusOr<Ipv4Prefix> ParseIpv4Prefix(std::string_view text) {
  const auto [address_text, length_text] = SplitAt(text, '/');
  const auto length = ParseNumber<uint8_t>(length_text);
  if (!length || *length > 32) {
    return MakeInvalidArgument("\"{}\" is not ADDRESS/LENGTH with a length from 0 to 32", text);
  }
  ASSIGN_OR_RETURN(const Ipv4Address base, ParseIpv4Address(address_text));
  const Ipv4Prefix prefix{base, *length};
  if (base.value % prefix.GetAddressCount() != 0) {
    return MakeInvalidArgument("prefix \"{}\" has address bits set after bit {}", text, *length);
  }
  return prefix;
}

absl::StatusOr<Endpoint> ParseEndpoint(std::string_view text) {
  const auto [address_text, port_text] = SplitAt(text, ':');
  const auto port = ParseNumber<uint16_t>(port_text);
  if (!port) {
    return MakeInvalidArgument("\"{}\" is not ADDRESS:PORT with a port from 0 to 65535", text);
  }
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseIpv4Address(address_text));
  return Endpoint{address, *port};
}

}  // namespace shardnat
