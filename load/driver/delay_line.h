#pragma once

#include <map>
#include <optional>

#include "load/workload/workload.h"

namespace shardnat::load {

// Loses, duplicates, delays and thereby reorders packets, as netem does.
template <typename Packet>
class DelayLine {
 public:
  // Further packets are lost.
  static constexpr size_t kMaxPacketCount = 1 << 18;

  explicit DelayLine(RandomStream random) : random_(random) {}

  void PushPacket(Time now, const LinkImpairment& impairment, const Packet& packet) {
    if (random_.DrawBernoulli(impairment.loss_fraction)) return;
    const int copy_count = random_.DrawBernoulli(impairment.duplicate_fraction) ? 2 : 1;
    for (int copy = 0; copy < copy_count && packets_.size() < kMaxPacketCount; ++copy) {
      const Micros jitter(random_.DrawBelow(impairment.jitter.count()));
      packets_.emplace(now + impairment.delay + jitter, packet);
    }
  }

  std::optional<Packet> PopDuePacket(Time now) {
    if (GetNextDueTime() > now) return std::nullopt;
    return std::move(packets_.extract(packets_.begin()).mapped());
  }

  Time GetNextDueTime() const { return packets_.empty() ? kNever : packets_.begin()->first; }

 private:
  RandomStream random_;
  std::multimap<Time, Packet> packets_;
};

}  // namespace shardnat::load
