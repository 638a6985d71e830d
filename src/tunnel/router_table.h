#pragma once

// BPF programs include this.

#include <array>

#include "tunnel/format.h"
#include "tunnel/shared_memory.h"

namespace shardnat::tunnel {

constexpr PathIndex GetRouterPath(RouterId router) {
  return static_cast<PathIndex>(ToNumber(kFirstRouterPath) + ToNumber(router));
}

// Returns the router's id, or at least kMaxRouterCount if `path` is not a router's.
constexpr uint64_t GetRouterNumber(PathIndex path) {
  return static_cast<uint16_t>(ToNumber(path) - ToNumber(kFirstRouterPath));
}

// The configured routers' addresses, in the memory that a worker shares with its XDP program. A
// Type::kInbound datagram has no MAC, so it is accepted only from these.
class RouterTable {
 public:
  // Each element of `routers` has an `id` and an `endpoint`.
  template <typename Routers>
  void SetRouters(const Routers& routers) {
    std::array<uint32_t, kMaxRouterCount> addresses{};
    for (const auto& router : routers) {
      addresses.at(ToNumber(router.id)) = router.endpoint.address.value;
    }
    for (uint32_t id = 0; id < kMaxRouterCount; ++id) StoreShared(addresses_[id], addresses[id]);
  }

  // Whether the untrusted UDP payload from `datagram` to `end` is a Type::kInbound from any address
  // but that of the router whose path it names.
  bool IsForgedInbound(Ipv4Address source, const uint8_t* datagram, const uint8_t* end) const {
    if (datagram + sizeof(HopHeader) > end || !IsTunnelDatagram(datagram, end) ||
        Type{datagram[offsetof(HopHeader, type)]} != Type::kInbound) {
      return false;
    }
    const uint64_t id =
        GetRouterNumber(LoadUnaligned<PathIndex>(datagram + offsetof(HopHeader, path)));
    return id >= kMaxRouterCount || source.value == 0 ||
           LoadShared(GetElement(addresses_, id)) != source.value;
  }

 private:
  std::array<uint32_t, kMaxRouterCount> addresses_;  // 0 for an unused id.
};

}  // namespace shardnat::tunnel
