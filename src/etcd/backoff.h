#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/time.h"

namespace shardnat::etcd {

// Exponential backoff with jitter, so that clients that fail together do not retry together.
class Backoff {
 public:
  Backoff(Duration initial_limit, Duration max_limit)
      : initial_limit_(initial_limit), max_limit_(max_limit), limit_(initial_limit) {}

  // Returns a delay between half the limit and the limit, which then doubles up to `max_limit`.
  Duration DrawDelay() {
    const Duration half = limit_ / 2;
    limit_ = std::min(2 * limit_, max_limit_);
    return half + Duration(random_.DrawBelow(half.count() + 1));
  }

  void Reset() { limit_ = initial_limit_; }

 private:
  Duration initial_limit_;
  Duration max_limit_;
  Duration limit_;
  Random random_ = Random::CreateFromEntropy();
};

}  // namespace shardnat::etcd
