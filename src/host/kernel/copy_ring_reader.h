#pragma once

#include <deque>
#include <span>

#include "host/kernel/kernel_tables.h"
#include "host/packet_forwarder.h"

namespace shardnat::host {

// Completes the TCP or UDP checksum of an untrusted packet if its sender has left that to the NIC.
void CompleteChecksum(MutableBytes packet);

// Reads the copies that the programs keep. They overwrite the oldest, whatever the reader does.
class CopyRingReader final : public CopySource {
 public:
  // `read_clock` is the programs' clock.
  CopyRingReader(CopyRing& ring, std::span<const CopyChunk> chunks, Time (*read_clock)())
      : ring_(ring), chunks_(chunks), read_clock_(read_clock) {}

  void VisitCopies(RouterId router, std::optional<tunnel::Round> round, Time start_time,
                   Visitor visit) override;
  // It only notes where the records of the current time start.
  void DiscardCopiesBefore(RouterId router, Time send_time) override;
  // Of the replays that may have missed copies.
  uint64_t GetOverflowCount() const override { return overflow_count_; }

 private:
  // The lowest position that no writer can have reached again.
  uint64_t GetOldestPosition() const;

  CopyRing& ring_;
  const std::span<const CopyChunk> chunks_;
  Time (*const read_clock_)();
  std::deque<std::pair<Time, uint64_t>> checkpoints_;  // The ring's end at some times, in order.
  uint64_t overflow_count_ = 0;
};

}  // namespace shardnat::host
