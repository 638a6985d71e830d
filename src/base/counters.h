#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace shardnat {

// Counter values by snake_case name, as status output and metrics show them.
using CounterMap = std::map<std::string, uint64_t>;

inline void AddCounters(const CounterMap& source, CounterMap& total) {
  for (const auto& [name, value] : source) total[name] += value;
}

// One counter for each enumerator of Name. The enumerators run from 0 to Name::kCount, and
// `std::string_view GetName(Name)` is declared in the namespace of Name. Not thread-safe.
template <typename Name>
class Counters {
 public:
  void Add(Name name, uint64_t amount = 1) { values_[static_cast<size_t>(name)] += amount; }
  uint64_t Get(Name name) const { return values_[static_cast<size_t>(name)]; }

  // Adds every counter to `total`, including those that are zero.
  void AddTo(CounterMap& total) const {
    for (size_t index = 0; index < values_.size(); ++index) {
      total[std::string(GetName(static_cast<Name>(index)))] += values_[index];
    }
  }

 private:
  std::array<uint64_t, static_cast<size_t>(Name::kCount)> values_{};
};

}  // namespace shardnat
