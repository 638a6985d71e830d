#pragma once

#include "base/address.h"

namespace shardnat::packet {

inline constexpr Endpoint kExampleVm{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
inline constexpr Endpoint kExampleServer{Ipv4Address::FromOctets(203, 0, 113, 1), 443};

}  // namespace shardnat::packet
