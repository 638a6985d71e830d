#pragma once

// One hash index finds sessions by flow and by public endpoint, and slices by public address. An
// entry only suggests an id, and the reader compares the keys. So any number of workers can change
// the index while the fast path reads it. BPF programs include this.

#include <cstdint>

#include "base/mix_bits.h"
#include "fastpath/tables.h"

namespace shardnat::fastpath {

// The position of a key in the index. The hash is keyed, so a tenant cannot fill one bucket.
class IndexKey {
 public:
  static constexpr uint32_t kMaxId = (1 << 24) - 2;
  // Addresses have their own buckets, after the Settings::bucket_count of the sessions, so a full
  // session table displaces none. A shard's prefix has at most one address in each.
  static constexpr uint32_t kAddressBucketCount = 1 << 14;

  static IndexKey ForFlow(const Settings& settings, TenantId tenant, packet::Protocol protocol,
                          Endpoint inside, Endpoint remote) {
    return {settings, uint64_t{inside.address.value} << 32 | remote.address.value,
            uint64_t{ToNumber(tenant)} << 32 | uint32_t{inside.port} << 16 | remote.port,
            ToNumber(protocol)};
  }
  static IndexKey ForPublicEndpoint(const Settings& settings, Endpoint endpoint) {
    return {settings, endpoint.address.value, endpoint.port, kPublicEndpointDomain};
  }
  static IndexKey ForPublicAddress(const Settings& settings, Ipv4Address address) {
    IndexKey key(settings, address.value / kAddressBucketCount, 0, kPublicAddressDomain);
    key.bucket_index_ = settings.bucket_count + (key.hash_ + address.value) % kAddressBucketCount;
    return key;
  }

  uint32_t bucket_index() const { return bucket_index_; }
  uint32_t GetHash() const { return hash_; }
  uint32_t MakeEntry(uint32_t id) const { return (hash_ & kTagMask) | (id + 1); }

  // Calls `matches(id)` for the ids that may have this key, and returns true when it does.
  template <typename Predicate>
  bool Find(const Bucket& bucket, Predicate matches) const {
#pragma GCC unroll 1
    for (const uint32_t& slot : bucket.entries) {
      const uint32_t entry = tunnel::LoadShared(slot);
      if (((entry ^ hash_) & kTagMask) == 0 && entry != 0 && matches((entry & ~kTagMask) - 1)) {
        return true;
      }
    }
    return false;
  }

 private:
  static constexpr uint32_t kTagMask = 0xff00'0000;
  // The domain of a flow is its protocol number.
  static constexpr uint64_t kPublicEndpointDomain = 256;
  static constexpr uint64_t kPublicAddressDomain = 257;

  IndexKey(const Settings& settings, uint64_t first, uint64_t second, uint64_t domain) {
    const uint64_t hash =
        MixBits((MixBits(first ^ settings.hash_key[0]) + domain * settings.hash_key[1]) ^ second);
    bucket_index_ = (hash >> 32) * settings.bucket_count >> 32;
    hash_ = static_cast<uint32_t>(hash);
  }

  uint32_t bucket_index_;
  uint32_t hash_;
};

}  // namespace shardnat::fastpath
