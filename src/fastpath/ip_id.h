#pragma once

#include "fastpath/tables.h"

namespace shardnat::fastpath {

// The IP ID of an outbound packet that is or may be fragmented, whose own ID could collide with
// another VM's. It is one of several counters plus a secret offset for the address pair (RFC 7739
// section 5.3). Its lowest bit is `parity`, so that the two replicas never use the same ID.
// It is not 0, which a raw socket replaces with another value in each fragment.
inline uint16_t AllocateIpId(ShardEntry& shard, Ipv4Address public_address,
                             Ipv4Address remote_address, uint8_t parity) {
  const uint32_t hash = IndexKey::ForFlow(shard.settings.index, /*table=*/0,
                                          {.inside = {public_address}, .remote = {remote_address}})
                            .GetHash();
  uint32_t& counter = shard.ip_id_counters[(hash >> 6) % shard.ip_id_counters.size()];
  const auto take_id = [&]() -> uint16_t {
    return (__sync_fetch_and_add(&counter, 1) + (hash >> 16)) << 1 | parity;
  };
  const uint16_t id = take_id();
  return id != 0 ? id : take_id();
}

}  // namespace shardnat::fastpath
