#pragma once

#include <netinet/in.h>

#include "base/address.h"

namespace shardnat::io {

inline sockaddr_in ToSocketAddress(Endpoint endpoint) {
  return {.sin_family = AF_INET,
          .sin_port = htons(endpoint.port),
          .sin_addr = {htonl(endpoint.address.value)}};
}

inline Endpoint ToEndpoint(const sockaddr_in& address) {
  return {{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

}  // namespace shardnat::io
