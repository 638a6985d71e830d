#pragma once

#include <net/if.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

using MacAddress = std::array<uint8_t, 6>;

struct Neighbor {
  MacAddress address{};
  bool is_static = false;
};

// Requires 1 to 15 letters, digits, '-', '_' or '.'.
absl::Status ValidateInterfaceName(std::string_view name);

// Returns the IPv4 addresses that the current network namespace delivers to local sockets: those of
// its interfaces, and the broadcast addresses of their subnets.
absl::StatusOr<std::set<Ipv4Address>> ListLocalAddresses();

// Returns the name of the interface of the current network namespace that has `address`.
absl::StatusOr<std::string> FindInterfaceOfAddress(Ipv4Address address);

// Returns the packets that the interface `name` of the current network namespace has dropped
// instead of sending them, or 0 if it does not exist.
uint64_t ReadTransmitDropCount(const std::string& name);

// Configures one interface of the network namespace in which it was opened. Changes need
// CAP_NET_ADMIN.
class NetworkInterface {
 public:
  static absl::StatusOr<NetworkInterface> Open(const std::string& name);

  absl::StatusOr<uint32_t> GetIndex() const;
  // Whether the interface is up and has a carrier.
  absl::StatusOr<bool> IsRunning() const;
  absl::StatusOr<MacAddress> GetMacAddress() const;
  absl::StatusOr<size_t> GetMtu() const;
  absl::Status SetMtu(size_t mtu);
  absl::Status SetTransmitQueueLength(int packet_count);
  // On a TUN device the prefix length is 32.
  absl::Status SetAddress(Ipv4Address address);
  absl::Status SetLinkUp();

  // Idempotent. Acts on the main routing table.
  absl::Status AddRoute(Ipv4Prefix prefix);

  // Makes the kernel resolve or confirm `address` as it does when it sends a packet there.
  // Turns a static entry into a dynamic one. Only for an interface of the current namespace.
  absl::Status RefreshNeighbor(Ipv4Address address) const;
  std::optional<Neighbor> FindNeighbor(Ipv4Address address) const;

 private:
  NetworkInterface(os::FileDescriptor socket, std::string name)
      : socket_(std::move(socket)), name_(std::move(name)) {}

  int SendRequest(uint32_t command, ifreq& request) const;

  os::FileDescriptor socket_;
  std::string name_;
};

}  // namespace shardnat::io
