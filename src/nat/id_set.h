#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace shardnat::nat {

// A set of dense ids in one bit each, which is emptied in round-robin order.
class IdSet {
 public:
  bool IsEmpty() const { return id_count_ == 0; }
  size_t GetSize() const { return id_count_; }
  void InsertId(uint32_t id) {
    if (id / kBitsPerWord >= words_.size()) words_.resize(id / kBitsPerWord + 1);
    uint64_t& word = words_[id / kBitsPerWord];
    id_count_ += (word & GetMask(id)) == 0;
    word |= GetMask(id);
  }
  void EraseId(uint32_t id) {
    if (id / kBitsPerWord >= words_.size()) return;
    uint64_t& word = words_[id / kBitsPerWord];
    id_count_ -= (word & GetMask(id)) != 0;
    word &= ~GetMask(id);
  }
  // Moves as many ids as fit to `buffer`, starting after the last id taken, and returns them.
  std::span<uint32_t> TakeIds(std::span<uint32_t> buffer);

 private:
  static constexpr uint32_t kBitsPerWord = 64;
  static constexpr uint64_t GetMask(uint32_t id) { return uint64_t{1} << id % kBitsPerWord; }

  std::vector<uint64_t> words_;
  uint32_t id_count_ = 0;
  uint32_t next_id_ = 0;
};

}  // namespace shardnat::nat
