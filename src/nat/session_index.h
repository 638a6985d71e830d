#pragma once

// One hash index finds the sessions of all tables, by flow and by public endpoint. A slot only
// suggests an entry, and the reader compares the keys. So a worker can change its part of the index
// while the fast path reads it. BPF programs include this.

#include <array>
#include <cstdint>
#ifndef __bpf__
#include <emmintrin.h>
#endif

#include "base/mix_bits.h"
#include "nat/session_entry.h"

namespace shardnat::nat {

struct alignas(64) IndexBucket {
  std::array<uint32_t, 15> slots;  // Each is 0 or an IndexKey::MakeSlot().
  uint32_t overflow_count;         // The keys that found it full, and are in a later bucket.
};

struct IndexSettings {
  std::array<uint64_t, 2> hash_key{};  // Secret, so that a tenant cannot fill one bucket.
  uint32_t buckets_per_worker = 0;
  uint32_t worker_count = 0;
};

// The buckets in which a key can be.
class IndexKey {
 public:
  static constexpr uint32_t kMaxEntryIndex = (1 << 24) - 2;
  // In a table at its capacity, 2% of the buckets are full, and 10% after the largest snapshot.
  static constexpr uint32_t kMaxProbeCount = 8;

  static IndexKey ForFlow(const IndexSettings& settings, TableId table,
                          const packet::FlowKey& flow) {
    return {
        settings, table, uint64_t{flow.inside.address.value} << 32 | flow.remote.address.value,
        uint64_t{ToNumber(flow.tenant)} << 32 | uint32_t{flow.inside.port} << 16 | flow.remote.port,
        ToNumber(flow.protocol)};
  }
  static IndexKey ForPublicEndpoint(const IndexSettings& settings, TableId table,
                                    Endpoint endpoint) {
    return {settings, table, endpoint.address.value, endpoint.port, kPublicEndpointDomain};
  }

  uint32_t GetHash() const { return hash_; }
  uint32_t GetBucketIndex(uint32_t probe) const {
    const uint32_t position = position_ + probe * hash_ * kFibonacciMultiplier;
    return first_bucket_ + (uint64_t{position} * bucket_count_ >> 32);
  }
  uint32_t MakeSlot(uint32_t entry_index) const { return (hash_ & kTagMask) | (entry_index + 1); }

  // Calls `matches(entry_index)` for the entries that may have this key, and returns true when it
  // does. `get_bucket(index)` returns a pointer, which may be null.
  template <typename BucketGetter, typename Predicate>
  bool Find(BucketGetter get_bucket, Predicate matches) const {
    const IndexBucket* bucket = nullptr;
    uint64_t candidates = 0;
    uint32_t probe = 0;
// One loop for both, because the verifier of Linux 6.1 follows the program from each exit.
#pragma GCC unroll 1
    for (uint32_t step = 0; step < kMaxStepCount; ++step) {
      if (candidates == 0) {
        if (bucket != nullptr && tunnel::LoadShared(bucket->overflow_count) == 0) return false;
        bucket = get_bucket(GetBucketIndex(probe++));
        if (bucket == nullptr) return false;
        candidates = MatchTag(*bucket);
        if (candidates == 0) continue;
      }
      if (bucket == nullptr) return false;
      const uint32_t position = tunnel::HideValue(candidates - 1) % 16;
      candidates >>= 4;
      const uint32_t slot = tunnel::LoadShared(bucket->slots.data()[position]);
      if (slot != 0 && matches((slot & ~kTagMask) - 1)) return true;
    }
    return false;
  }

 private:
  // A step tests one entry, or skips a bucket without the tag. A key in its last bucket needs over
  // 16
// less than once in a million, and then only the worker finds it.
#ifdef __bpf__
  static constexpr uint32_t kMaxStepCount = 16;
#else
  static constexpr uint32_t kMaxStepCount = kMaxProbeCount * 15;
#endif
  static constexpr uint32_t kTagMask = 0xff00'0000;
  static constexpr uint32_t kFibonacciMultiplier = 0x9e37'79b1;
  static constexpr uint64_t kPublicEndpointDomain = 256;  // That of a flow is its protocol number.

  IndexKey(const IndexSettings& settings, TableId table, uint64_t first, uint64_t second,
           uint64_t domain)
      : first_bucket_(table % settings.worker_count * settings.buckets_per_worker),
        bucket_count_(settings.buckets_per_worker) {
    domain |= uint64_t{table} << 16;
    const uint64_t hash =
        MixBits((MixBits(first ^ settings.hash_key[0]) + domain * settings.hash_key[1]) ^ second);
    position_ = hash >> 32;
    // The two keys of an entry never have the same tag, so a slot belongs to one of them.
    // No tag is 0, that of an empty slot.
    hash_ =
        static_cast<uint32_t>(hash) >> 1 | ((domain & kPublicEndpointDomain) != 0 ? 1U << 31 : 0);
    hash_ |= ((uint64_t{hash_ >> 24} - 1) >> 63) << 24;
  }

  // Returns 1 + the position of each slot with the key's tag, in 4 bits each.
  uint64_t MatchTag(const IndexBucket& bucket) const {
    uint64_t positions = 0;
#ifdef __bpf__
    // The verifier would follow each branch.
#pragma GCC unroll 15
    for (uint32_t position = 0; position < 15; ++position) {
      const uint64_t difference = (tunnel::LoadShared(bucket.slots[position]) ^ hash_) >> 24;
      // Hidden, or the compiler emits `x s>> 63 & constant`, at which Linux 6.18.44 forks its
      // state.
      const uint64_t is_match = tunnel::HideValue(tunnel::HideValue(difference - 1) >> 63);
      positions = positions << 4 * is_match | (position + 1) * is_match;
    }
#else
    const auto load_tags = [&](int index) {
      return _mm_srli_epi32(_mm_load_si128(reinterpret_cast<const __m128i*>(&bucket) + index), 24);
    };
    const __m128i tags = _mm_packus_epi16(_mm_packs_epi32(load_tags(0), load_tags(1)),
                                          _mm_packs_epi32(load_tags(2), load_tags(3)));
    const __m128i matches = _mm_cmpeq_epi8(tags, _mm_set1_epi8(static_cast<char>(hash_ >> 24)));
    for (uint32_t mask = _mm_movemask_epi8(matches) & 0x7fff; mask != 0; mask &= mask - 1) {
      positions = positions << 4 | (__builtin_ctz(mask) + 1);
    }
#endif
    return positions;
  }

  uint32_t first_bucket_;
  uint32_t bucket_count_;
  uint32_t position_;
  uint32_t hash_;
};

}  // namespace shardnat::nat
