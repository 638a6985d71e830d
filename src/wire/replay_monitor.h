#pragma once

// Only a replay duplicates a frame. The replayed copy is marked, but the original may have arrived
// too, so each bundle carries a notice from which the receiver learns which frames may have a copy.

#include <array>
#include <cstdint>

#include "base/time.h"

namespace shardnat::wire {

enum class CopyStatus : uint8_t { kUnique, kNotYetKnown, kMayHaveCopy };

// What one worker knows about the replays of outbound packets, on its own links and beyond them.
struct ReplayHistory {
  Time last_time = Time::min();
  uint64_t reported_count = 0;  // The replays that the worker reports to all its peers.

  void RecordAndReport(Time now) {
    last_time = now;
    ++reported_count;
  }
};

// Two counters modulo 16, of which only changes matter.
struct ReplayNotice {
  uint8_t link_count : 4 = 0;    // The sender has replayed outbound packets of this link.
  uint8_t worker_count : 4 = 0;  // The sender's ReplayHistory::reported_count has risen.
};

// Exchanges the notices of one link that has a shard at either end. It numbers the received bundles
// by their counters, but continues the numbers across restarts of the peer.
class ReplayMonitor {
 public:
  ReplayMonitor(ReplayHistory& history, bool is_shard) : history_(history), is_shard_(is_shard) {}

  // Returns the notice for the bundle that is sent with `counter` and `ack`.
  ReplayNotice RecordSentBundle(uint64_t counter, uint64_t ack);
  void RecordReceivedBundle(Time now, uint64_t counter, uint64_t ack, ReplayNotice notice);
  // The last received bundle has a frame that its sender retains.
  void RecordRetainedFrame(Time now, bool is_link_up);
  // This end has replayed an outbound packet.
  void RecordReplay(Time now);
  void HandleLinkFailure(Time now, bool is_peer_a_router);
  void HandlePeerRestart(Time now);

  // The low bits of the last received bundle's number.
  uint32_t GetBundleNumber() const { return static_cast<uint32_t>(current_number_); }
  // Whether the peer has replayed, or can still replay, the frames of `bundle_number`.
  CopyStatus GetCopyStatus(uint32_t bundle_number) const;

 private:
  // The numbers above `after` and up to `last`.
  struct Range {
    uint64_t after = 0;
    uint64_t last = 0;
  };

  void SuspectUnconfirmedBundles(Time now, uint64_t last_number);

  ReplayHistory& history_;
  const bool is_shard_;
  ReplayNotice sent_notice_;
  ReplayNotice received_notice_;
  uint64_t sent_reported_count_ = history_.reported_count;

  uint64_t number_offset_ = 0;  // The highest number before the peer's last restart.
  uint64_t current_number_ = 0;
  uint64_t highest_number_ = 0;
  uint64_t highest_retained_number_ = 0;
  // The peer has received an ack of this bundle, so it no longer retains any up to it.
  uint64_t confirmed_number_ = 0;
  // Every bundle sent since `probe_counter_`, unless that is 0, acknowledges `probe_number_`.
  uint64_t probe_counter_ = 0;
  uint64_t probe_number_ = 0;
  // Newest first. The last one extends to number 0, and so includes those that were dropped.
  std::array<Range, 4> suspect_ranges_{};
};

}  // namespace shardnat::wire
