#include "host/router_paths.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::host {

void RouterPaths::SetRouters(std::span<const wire::RouterAddress> routers) {
  routers_.assign(routers.begin(), routers.end());
}

void RouterPaths::SendDatagram(uint64_t flow_hash, tunnel::Type type,
                               const tunnel::AttachedHeader& header, const tunnel::MacKey& key,
                               Bytes body) {
  const auto router = std::ranges::max_element(routers_, {}, [&](const wire::RouterAddress& entry) {
    return MixBits(flow_hash + ToNumber(entry.id));
  });
  batch_.AddDatagram(GetWorkerEndpoint(router->endpoint, 0, SocketIndex::kSecondary),
                     SocketIndex::kPrimary, [&](tunnel::Buffer& buffer) {
                       tunnel::AppendAttachedDatagram(type, header, key, body, buffer);
                     });
}

}  // namespace shardnat::host
