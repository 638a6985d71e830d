#include "load/checker/cause_counts.h"

#include <algorithm>

namespace shardnat::load {
namespace {

template <typename Map>
void AddEntries(const Map& part, Map& total) {
  for (const auto& [key, count] : part) total[key] += count;
}

}  // namespace

TimedCount& TimedCount::operator+=(const TimedCount& other) {
  count += other.count;
  times = {std::min(times.begin, other.times.begin), std::max(times.end, other.times.end)};
  return *this;
}

void CauseCounts::AddCause(const Cause& cause) {
  const TimedCount occurrence{1, {cause.time, cause.time}};
  total += occurrence;
  by_slice[cause.slice] += occurrence;
  ++by_owner[cause.owner];
  ++by_tenant[cause.tenant];
  ++by_second[cause.time / 1s];
}

CauseCounts& CauseCounts::operator+=(const CauseCounts& other) {
  total += other.total;
  AddEntries(other.by_slice, by_slice);
  AddEntries(other.by_owner, by_owner);
  AddEntries(other.by_tenant, by_tenant);
  AddEntries(other.by_second, by_second);
  if (example.empty()) example = other.example;
  return *this;
}

}  // namespace shardnat::load
