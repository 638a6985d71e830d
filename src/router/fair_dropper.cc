#include "router/fair_dropper.h"

#include "base/mix_bits.h"

namespace shardnat::router {
namespace {

// All counts are halved when their sum reaches this value.
constexpr uint32_t kDecayFrameCount = 16'384;

}  // namespace

bool FairDropper::ShouldDrop(uint64_t account) {
  if (total_frame_count_ == kDecayFrameCount) {
    total_frame_count_ = 0;
    active_account_count_ = 0;
    for (uint16_t& count : frame_counts_) {
      count /= 2;
      total_frame_count_ += count;
      active_account_count_ += count != 0 ? 1 : 0;
    }
  }
  uint16_t& count = frame_counts_[MixBits(account) >> (64 - kIndexBitCount)];
  if (count++ == 0) ++active_account_count_;
  ++total_frame_count_;
  return count * active_account_count_ >= total_frame_count_;
}

}  // namespace shardnat::router
