#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "load/record/run_record.h"

namespace shardnat::load {

// Why, where and when a flow lost a packet. See LossCauses.
struct Cause {
  std::string name;
  Ipv4Address slice;  // The first address of its prefix.
  int owner = kNoShard;
  uint32_t tenant = 0;
  Micros time{};
};

struct TimedCount {
  uint64_t count = 0;
  Interval times{kNoTime, -kNoTime};  // The first and the last occurrence.

  bool operator==(const TimedCount&) const = default;
  TimedCount& operator+=(const TimedCount& other);
};

// All occurrences of one cause for one kind of failure.
struct CauseCounts {
  TimedCount total;
  std::map<Ipv4Address, TimedCount> by_slice;
  std::map<int, uint64_t> by_owner;
  std::map<uint32_t, uint64_t> by_tenant;
  std::map<int64_t, uint64_t> by_second;
  std::string example;

  void AddCause(const Cause& cause);
  CauseCounts& operator+=(const CauseCounts& other);
};

// By the kind of failure, which is mostly a metric's name, and by Cause::name.
using CauseTable = std::map<std::string, std::map<std::string, CauseCounts>, std::less<>>;

}  // namespace shardnat::load
