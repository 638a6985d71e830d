#pragma once

// The receiving end of a path. BPF programs include this.
//
// A sender tags each datagram with the path's current round, and ends the round with a probe. The
// echo reports how many datagrams of each recent round have arrived. A round whose count equals the
// sender's has arrived in full, whatever ECMP paths and receive queues its datagrams and the probe
// took. A probe that overtakes a datagram only leaves the confirmation to a later echo.

#include <array>
#include <cstdint>

#include "tunnel/format.h"
#include "tunnel/shared_memory.h"

namespace shardnat::tunnel {

// What has arrived on one path. Any CPU may read it.
class RoundCounters {
 public:
  // For counters that only one CPU writes.
  void CountDatagram(const HopHeader& hop, bool is_left_to_worker) {
    uint64_t& slot = slots_[hop.round % kSlotCount];
    uint64_t value = LoadShared(slot);
    if (static_cast<uint16_t>(value >> kTagShift) != GetTag(hop.round)) {
      value = uint64_t{GetTag(hop.round)} << kTagShift;
    }
    value |= uint64_t{is_left_to_worker} << hop.packet_class % kPacketClassCount;
    StoreShared(slot, value + (uint64_t{1} << kCountShift));
  }

  // For counters that all CPUs write.
  void CountDatagramAtomically(Round round) {
    uint64_t& slot = slots_[round % kSlotCount];
    const uint64_t value = LoadShared(slot);
    if (static_cast<uint16_t>(value >> kTagShift) != GetTag(round)) {
      __sync_val_compare_and_swap(&slot, value, uint64_t{GetTag(round)} << kTagShift);
    }
    __sync_fetch_and_add(&slot, uint64_t{1} << kCountShift);
  }

  // Adds these counters to the echo of `probed_round`.
  void AddToReports(Round probed_round,
                    std::array<RoundReport, kReportedRoundCount>& reports) const {
#pragma GCC unroll 8
    for (Round index = 0; index < kReportedRoundCount; ++index) {
      const Round round = probed_round - index;
      const uint64_t value = LoadShared(slots_[round % kSlotCount]);
      // All ones if the tags are equal. A branch would multiply the BPF verifier's paths.
      const uint64_t difference = static_cast<uint16_t>(value >> kTagShift) ^ GetTag(round);
      const uint64_t mask = static_cast<int64_t>(HideValue(difference - 1)) >> 63;
      reports[index].worker_class_mask |= static_cast<uint32_t>(value & mask);
      reports[index].datagram_count += (value & mask) >> kCountShift;
    }
  }

 private:
  // Later rounds may arrive before a probe, and must not displace the rounds that it reports.
  static constexpr Round kSlotCount = 2 * kReportedRoundCount;
  // A slot is one word, so that a reader sees one round's values: the class mask, a tag, the count.
  static constexpr int kTagShift = 32;
  static constexpr int kCountShift = 48;

  static uint16_t GetTag(Round round) { return round / kSlotCount; }

  std::array<uint64_t, kSlotCount> slots_;
};

// Whether a datagram of `round` can be from the sender whose last authentic probe ended
// `probed_round`. A sender's first round is random, so others cannot disturb its counters.
constexpr bool IsCurrentRound(Round round, Round probed_round) {
  constexpr Round kMaxRoundsAhead = 4096;  // The probes that an outage may have lost.
  return round - (probed_round - (kReportedRoundCount - 1)) < kReportedRoundCount + kMaxRoundsAhead;
}

}  // namespace shardnat::tunnel
