#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/link_session.h"

namespace shardnat::wire {

// Derives a link's loss and delay from periodic samples.
class LinkQuality {
 public:
  explicit LinkQuality(Duration health_period) : health_period_(health_period) {}

  // A datagram has shown that the peer has sent `expected_count` more. `is_overloaded` tells
  // whether either end is.
  void RecordDatagram(uint64_t expected_count, bool is_overloaded) {
    expected_count_ += expected_count;
    ++received_count_;
    was_overloaded_ |= is_overloaded;
    overloaded_datagram_surplus_ += is_overloaded ? 1 : -1;
  }
  void TakeSampleIfDue(Time now, const LinkSession& session, bool is_up);

  // Whether the peer's datagrams are persistently lost.
  bool IsLossy() const { return loss_.is_active; }
  // Whether acknowledgments persistently take over a quarter of health_period.
  bool IsSlow() const { return delay_.is_active; }

 private:
  struct Hysteresis {
    void RecordSample(bool is_present);

    bool is_active = false;
    int contrary_sample_count = 0;
  };

  void SampleLoss();

  const Duration health_period_;
  Time next_sample_time_ = Time::min();
  Time sampled_send_time_ = Time::min();
  bool was_overloaded_ = false;
  // In the current sample, the datagrams received during an overload minus all others.
  int overloaded_datagram_surplus_ = 0;
  // Of the current loss sample, which can span several periods.
  uint64_t expected_count_ = 0;
  uint64_t received_count_ = 0;
  int loss_period_count_ = 0;
  Hysteresis loss_;
  Hysteresis delay_;
};

}  // namespace shardnat::wire
