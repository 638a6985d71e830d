#pragma once

// BPF programs include this.

#include <algorithm>
#include <array>
#include <cstdint>

namespace shardnat::bpf {

// An interface and its members. The program of a bond sees the index of the receiving member.
struct InterfaceSet {
  bool Contains(uint32_t index) const {
    return std::find(indexes.begin(), indexes.end(), index) != indexes.end();
  }

  std::array<uint32_t, 16> indexes{};  // An unused element is 0.
};

}  // namespace shardnat::bpf
