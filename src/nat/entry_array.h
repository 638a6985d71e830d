#pragma once

// Entries of one type as an array for each field. An array stores each value's distance from its
// minimum, in as few bits as the greatest needs. That leaves about a third of a session's bytes,
// and a byte costs a snapshot more in the kernel and the MAC than its packing does.
//
// The encoding is the number of entries, a description of each array, and then all arrays without
// padding, least significant bit first. A description is a byte with the width, followed by the
// big-endian minimum if the byte has kHasMinimumFlag.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <type_traits>

#include "base/bytes.h"
#include "base/field_codec.h"

namespace shardnat::nat {

// `Entry` has VisitFields(), whose fields are integers, enumerations or endpoints.
template <typename Entry>
class EntryArray {
 public:
  static constexpr size_t kMaxCount = 192;

  // The arrays stay uninitialized, because clearing them would cost as much as filling them.
  EntryArray() {}  // NOLINT(modernize-use-equals-default)

  size_t size() const { return count_; }

  // Requires size() < kMaxCount.
  void AppendEntry(Entry entry) {
    VisitScalars(entry, [&](size_t field, auto value) {
      values_[field][count_] = static_cast<uint32_t>(value);
    });
    ++count_;
  }

  [[gnu::always_inline]] Entry GetEntry(size_t index) const {
    Entry entry;
    VisitScalars(entry, [&]<typename Scalar>(size_t field, Scalar& value) {
      value = static_cast<Scalar>(values_[field][index]);
    });
    return entry;
  }

  struct Encoding {
    size_t byte_count = 0;
    size_t entry_count = 0;
    size_t capacity = 0;  // How many entries like these the output could hold, up to kMaxCount.
  };

  // Writes as many of the first entries as fit in `output`, which may be none. Requires size() > 0.
  Encoding Encode(MutableBytes output) const {
    std::array<Range, kFieldCount> ranges;
    size_t header_size = 1 + kFieldCount;
    size_t bits_per_entry = 0;
    for (size_t field = 0; field < kFieldCount; ++field) {
      ranges[field] = FindRange(values_[field]);
      header_size += ranges[field].minimum != 0 ? sizeof(uint32_t) : 0;
      bits_per_entry += ranges[field].width;
    }
    if (output.size() < header_size) return {};
    const size_t capacity = std::min(
        (output.size() - header_size) * 8 / std::max<size_t>(bits_per_entry, 1), kMaxCount);
    const size_t count = std::min(count_, capacity);
    if (count == 0) return {};

    uint8_t* cursor = output.data();
    *cursor++ = count;
    for (const auto [minimum, width] : ranges) {
      *cursor++ = width | (minimum != 0 ? kHasMinimumFlag : 0);
      if (minimum != 0) WriteField(cursor, minimum);
    }
    uint64_t bits = 0;
    uint32_t bit_count = 0;
    for (size_t field = 0; field < kFieldCount; ++field) {
      const auto [minimum, width] = ranges[field];
      for (size_t index = 0; width > 0 && index < count; ++index) {
        bits |= uint64_t{values_[field][index] - minimum} << bit_count;
        bit_count += width;
        if (bit_count < 32) continue;
        StoreUnaligned(cursor, htole32(static_cast<uint32_t>(bits)));
        cursor += sizeof(uint32_t);
        bits >>= 32;
        bit_count -= 32;
      }
    }
    for (uint32_t offset = 0; offset < bit_count; offset += 8) *cursor++ = bits >> offset;
    return {static_cast<size_t>(cursor - output.data()), count, capacity};
  }

  // Replaces the entries with those at the start of `input`, and removes their bytes. Returns false
  // if they are malformed. A value that exceeds its field is truncated.
  bool Decode(Bytes& input) {
    count_ = 0;
    if (input.empty() || input[0] == 0 || input[0] > kMaxCount) return false;
    const size_t count = input[0];
    Bytes rest = input.subspan(1);
    std::array<Range, kFieldCount> ranges;
    size_t total_bit_count = 0;
    for (Range& range : ranges) {
      if (!TakeRange(rest, range)) return false;
      total_bit_count += count * range.width;
    }
    const size_t byte_count = (total_bit_count + 7) / 8;
    if (rest.size() < byte_count) return false;

    // Each value is read with one 64-bit load, which can extend past the input.
    std::array<uint8_t, sizeof(values_) + sizeof(uint64_t)> padded;
    std::fill_n(std::copy_n(rest.begin(), byte_count, padded.begin()), sizeof(uint64_t), 0);
    size_t offset = 0;
    for (size_t field = 0; field < kFieldCount; ++field) {
      const auto [minimum, width] = ranges[field];
      if (width == 0) {
        std::fill_n(values_[field].begin(), count, minimum);
        continue;
      }
      const uint64_t mask = (uint64_t{1} << width) - 1;
      for (size_t index = 0; index < count; ++index, offset += width) {
        const uint64_t bits = le64toh(LoadUnaligned<uint64_t>(&padded[offset / 8]));
        values_[field][index] = minimum + static_cast<uint32_t>(bits >> offset % 8 & mask);
      }
    }
    count_ = count;
    input = rest.subspan(byte_count);
    return true;
  }

 private:
  static constexpr uint8_t kHasMinimumFlag = 0x80;

  struct Range {
    uint32_t minimum = 0;
    uint32_t width = 0;  // In bits.
  };

  // Calls `visit(field_index, scalar)` for each field, and twice for one of over 32 bits.
  [[gnu::always_inline]] static constexpr void VisitScalars(Entry& entry, auto visit) {
    size_t index = 0;
    const auto visit_field = [&]<typename Field>(Field & field) __attribute__((always_inline)) {
      if constexpr (std::is_same_v<Field, Endpoint>) {
        visit(index++, field.address.value);
        visit(index++, field.port);
      } else if constexpr (sizeof(Field) > sizeof(uint32_t)) {
        auto high = static_cast<uint32_t>(static_cast<uint64_t>(field) >> 32);
        auto low = static_cast<uint32_t>(field);
        visit(index++, high);
        visit(index++, low);
        field = static_cast<Field>(uint64_t{high} << 32 | low);
      } else {
        visit(index++, field);
      }
    };
    entry.VisitFields([&](auto&... fields)
                          __attribute__((always_inline)) { (visit_field(fields), ...); });
  }

  static constexpr size_t kFieldCount = [] {
    size_t count = 0;
    Entry{}.VisitFields([&]<typename... Fields>(const Fields&...) {
      count += ((sizeof(Fields) > sizeof(uint32_t) ? 2 : 1) + ...);
    });
    return count;
  }();

  Range FindRange(const std::array<uint32_t, kMaxCount>& values) const {
    uint32_t minimum = values[0];
    uint32_t maximum = values[0];
    for (size_t index = 1; index < count_; ++index) {
      minimum = std::min(minimum, values[index]);
      maximum = std::max(maximum, values[index]);
    }
    return {minimum, static_cast<uint32_t>(std::bit_width(maximum - minimum))};
  }

  static bool TakeRange(Bytes& input, Range& range) {
    if (input.empty()) return false;
    const bool has_minimum = (input[0] & kHasMinimumFlag) != 0;
    const size_t size = 1 + (has_minimum ? sizeof(uint32_t) : 0);
    range.width = input[0] & ~kHasMinimumFlag;
    if (input.size() < size || range.width > 32) return false;
    const uint8_t* cursor = input.data() + 1;
    if (has_minimum) ReadField(cursor, range.minimum);
    input = input.subspan(size);
    return true;
  }

  size_t count_ = 0;
  std::array<std::array<uint32_t, kMaxCount>, kFieldCount> values_;
};

}  // namespace shardnat::nat
