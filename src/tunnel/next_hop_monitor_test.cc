#include "tunnel/next_hop_monitor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "tunnel/round_counters.h"

namespace shardnat::tunnel {
namespace {

using NextHopId = NextHopMonitor::NextHopId;

constexpr Duration kStep = 100us;
constexpr NextHopId kOwner = 0;
constexpr NextHopId kBuddy = 1;

// A sender with two next hops, which prefers the owner and sends one datagram in each step.
class NextHopMonitorTest : public testing::Test, private NextHopMonitor::Delegate {
 protected:
  struct Receiver {
    Duration one_way_delay = 100us;
    bool is_reachable = true;
    Time worker_stop_time = kNever;
    RoundCounters counters{};
    std::vector<size_t> worker_queue;
  };

  struct Datagram {
    NextHopId next_hop;
    HopHeader hop;
    Time send_time;
    int finish_count = 0;
  };

  NextHopMonitorTest() {
    for (const NextHopId id : {kOwner, kBuddy}) monitor_.AddNextHop(now_, id);
    RunFor(10ms);
    state_change_count_ = 0;
  }

  void RunFor(Duration duration, bool is_sending = false, bool is_sender_stalled = false) {
    for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
      while (!network_.empty() && network_.begin()->first <= now_) {
        network_.extract(network_.begin()).mapped()();
      }
      if (is_sending) {
        const NextHopId id = SelectNextHop();
        const HopHeader hop{
            .packet_class = static_cast<uint8_t>(datagrams_.size() % kPacketClassCount),
            .round = rounds_[id]};
        datagrams_.push_back({id, hop, now_});
        ++sent_counts_[{id, hop.round}];
        Transmit(datagrams_.size() - 1, id, /*is_copy=*/false);
      }
      if (is_sender_stalled) continue;
      const bool has_input = is_sending || !echoes_.empty();
      for (const auto& [id, echo] : std::exchange(echoes_, {})) monitor_.HandleEcho(now_, id, echo);
      if (now_ >= deadline_ || (has_input && monitor_.IsIdle())) deadline_ = monitor_.Poll(now_);
    }
  }

  bool IsUp(NextHopId id) const { return monitor_.GetState(id).IsUp(); }
  PathHealth GetHealth(NextHopId id) const { return monitor_.GetState(id).health; }
  int CountDatagramsFinished(int times) const {
    return std::ranges::count(datagrams_, times, &Datagram::finish_count);
  }
  void ExpectEachFinishedOnce() {
    RunFor(50ms);
    EXPECT_EQ(CountDatagramsFinished(1), datagrams_.size());
  }
  void ExpectNoLoss(int max_duplicate_count) {
    RunFor(50ms);
    EXPECT_EQ(CountDatagramsFinished(1) + CountDatagramsFinished(2), datagrams_.size());
    EXPECT_LE(CountDatagramsFinished(2), max_duplicate_count);
  }

  Time now_{1000s};
  std::array<Receiver, 2> receivers_;
  std::vector<Datagram> datagrams_;
  size_t worker_period_ =
      0;  // If not 0, each datagram with an index that it divides needs the worker.
  size_t loss_period_ = 0;       // Likewise for a datagram that is lost.
  size_t duplicate_period_ = 0;  // Likewise for one that is counted twice.
  Duration datagram_delay_{};    // More than probes have.
  Duration echo_delay_{};        // Of every third echo.
  bool uses_xdp_ = true;         // Otherwise a worker counts its own datagrams.
  Duration max_delay_{};
  int probe_count_ = 0;
  int state_change_count_ = 0;
  Probe last_echo_;
  std::set<std::pair<NextHopId, Round>> replayed_rounds_;
  NextHopMonitor monitor_{{}, Random(1), *this};

 private:
  NextHopId SelectNextHop() const {
    return GetHealth(kOwner) >= GetHealth(kBuddy) ? kOwner : kBuddy;
  }

  void Transmit(size_t index, NextHopId id, bool is_copy) {
    network_.emplace(now_ + receivers_[id].one_way_delay + datagram_delay_, [=, this] {
      Receiver& receiver = receivers_[id];
      if (!receiver.is_reachable) return;
      if (!is_copy && loss_period_ != 0 && index % loss_period_ == 0) return;
      Datagram& datagram = datagrams_[index];
      const bool needs_worker = worker_period_ != 0 && index % worker_period_ == 0;
      if (needs_worker && now_ >= receiver.worker_stop_time && !uses_xdp_) return;
      if (!is_copy) receiver.counters.CountDatagram(datagram.hop, needs_worker);
      if (!is_copy && duplicate_period_ != 0 && index % duplicate_period_ == 0) {
        receiver.counters.CountDatagram(datagram.hop, needs_worker);
      }
      if (needs_worker && now_ >= receiver.worker_stop_time) return;
      if (++datagram.finish_count == 1)
        max_delay_ = std::max(max_delay_, now_ - datagram.send_time);
    });
  }

  void StartRound(NextHopId id, Round round) override { rounds_[id] = round; }
  uint16_t CountDatagrams(NextHopId id, Round round) override {
    EXPECT_LT(rounds_[id] - round, 3);
    return sent_counts_[{id, round}];
  }
  void HandleStateChange(NextHopId id, NextHopState previous_state) override {
    state_change_count_ += IsUp(id) != previous_state.IsUp();
  }

  void SendProbe(NextHopId id, Round round) override {
    ++probe_count_;
    network_.emplace(now_ + receivers_[id].one_way_delay, [=, this] {
      const Receiver& receiver = receivers_[id];
      if (!receiver.is_reachable) return;
      Probe echo{.round = round, .worker_lag_us = 1};
      if (now_ > receiver.worker_stop_time)
        echo.worker_lag_us += (now_ - receiver.worker_stop_time) * 95 / 100 / 1us;  // A slow clock.
      receiver.counters.AddToReports(round, echo.rounds);
      if (id == kOwner) last_echo_ = echo;
      network_.emplace(now_ + receiver.one_way_delay + (round % 3 == 0) * echo_delay_,
                       [=, this] { echoes_.emplace_back(id, echo); });
    });
  }

  void ReplayDatagrams(const NextHopMonitor::Replay& replay) override {
    EXPECT_TRUE(replayed_rounds_.emplace(replay.next_hop, replay.round).second);
    for (size_t index = 0; index < datagrams_.size(); ++index) {
      const Datagram& datagram = datagrams_[index];
      if (datagram.next_hop == replay.next_hop && datagram.hop.round == replay.round &&
          (replay.class_mask >> datagram.hop.packet_class & 1) != 0) {
        EXPECT_GE(datagram.send_time, replay.start_time);
        Transmit(index, replay.next_hop == kOwner ? kBuddy : kOwner, /*is_copy=*/true);
      }
    }
  }

  // The constructor's body uses these, and the monitor's constructor does not.
  std::multimap<Time, std::function<void()>> network_;
  std::vector<std::pair<NextHopId, Probe>> echoes_;
  std::array<Round, 2> rounds_{};
  std::map<std::pair<NextHopId, Round>, uint16_t> sent_counts_;
  Time deadline_;
};

TEST_F(NextHopMonitorTest, AlternatingQueuesDuplicateLittleMoreThanATenth) {
  // Each next hop in turn has a queue of 100 ms, which looks like a failure.
  for (int turn = 0; turn < 80; ++turn) {
    receivers_[turn % 2].one_way_delay = 50ms;
    receivers_[1 - turn % 2].one_way_delay = 100us;
    RunFor(40ms, /*is_sending=*/true);
  }
  RunFor(200ms);
  EXPECT_EQ(CountDatagramsFinished(0), 0);
  EXPECT_GT(CountDatagramsFinished(2), 0);
  EXPECT_LT(CountDatagramsFinished(2), datagrams_.size() * 15 / 100);
}

TEST_F(NextHopMonitorTest, HealthyPathMakesNoDuplicateAndIdlesAgain) {
  worker_period_ = 3;
  RunFor(1s, /*is_sending=*/true);
  EXPECT_LT(probe_count_, 1050);
  ExpectEachFinishedOnce();
  EXPECT_EQ(state_change_count_, 0);
  probe_count_ = 0;
  RunFor(1s);
  EXPECT_EQ(probe_count_, 20);
  EXPECT_GT(monitor_.GetOldestUnconfirmedTime(0), now_ - 101ms);
}

TEST_F(NextHopMonitorTest, FailureAtAnyPhaseLosesNothingAndDelaysUnder9Ms) {
  for (int phase = 0; phase < 10; ++phase) {
    RunFor(20ms + phase * kStep, /*is_sending=*/true);
    receivers_[kOwner].is_reachable = false;
    RunFor(20ms, /*is_sending=*/true);
    EXPECT_FALSE(IsUp(kOwner));
    receivers_[kOwner].is_reachable = true;
    RunFor(600ms);
    EXPECT_TRUE(IsUp(kOwner));
  }
  ExpectNoLoss(/*max_duplicate_count=*/100);
  EXPECT_LT(max_delay_, 9ms);
}

TEST_F(NextHopMonitorTest, FailureOfAnIdleNextHopIsFoundAsQuickly) {
  receivers_[kOwner].is_reachable = false;
  RunFor(kStep, /*is_sending=*/true);
  ExpectEachFinishedOnce();
  EXPECT_LT(max_delay_, 9ms);
  EXPECT_TRUE(monitor_.IsIdle());
}

TEST_F(NextHopMonitorTest, IdleNextHopIsUpSoonAfterItsFirstEcho) {
  for (const Duration one_way_delay : {100us, 300us, 2000us}) {
    receivers_[kOwner].one_way_delay = one_way_delay;
    receivers_[kOwner].is_reachable = false;
    RunFor(250ms);
    EXPECT_FALSE(IsUp(kOwner));
    receivers_[kOwner].is_reachable = true;
    RunFor(130ms);
    EXPECT_TRUE(IsUp(kOwner));
  }
}

TEST_F(NextHopMonitorTest, OutageShorterThanTheTimeoutIsRepaired) {
  RunFor(10ms, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = false;
  RunFor(2500us, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = true;
  RunFor(kStep, /*is_sending=*/true);
  ExpectNoLoss(/*max_duplicate_count=*/20);
  EXPECT_EQ(state_change_count_, 0);
  EXPECT_LT(max_delay_, 9ms);
}

TEST_F(NextHopMonitorTest, LossBetweenAnsweredProbesIsLeftToTheEndpoints) {
  loss_period_ = 25;
  RunFor(100ms, /*is_sending=*/true);
  RunFor(50ms);
  EXPECT_EQ(CountDatagramsFinished(0), datagrams_.size() / loss_period_);
  EXPECT_EQ(CountDatagramsFinished(2), 0);
}

TEST_F(NextHopMonitorTest, PathThatLosesOnlyDatagramsIsDegraded) {
  loss_period_ = 25;
  RunFor(800ms, /*is_sending=*/true);
  EXPECT_EQ(GetHealth(kOwner), PathHealth::kDegraded);
}

TEST_F(NextHopMonitorTest, DropsBehindAQueueAreReportedAlthoughTheWorkerHasABacklog) {
  receivers_[kOwner].worker_stop_time = now_;
  RunFor(300ms, /*is_sending=*/true);
  loss_period_ = 10;
  RunFor(500ms, /*is_sending=*/true);
  EXPECT_FALSE(monitor_.GetState(kOwner).is_dropping);
  receivers_[kOwner].one_way_delay = 1ms;
  RunFor(500ms, /*is_sending=*/true);
  EXPECT_TRUE(monitor_.GetState(kOwner).is_dropping);
}

TEST_F(NextHopMonitorTest, SlowPathsAreDegradedWithoutAWitnessAndGetOnlyIdleProbes) {
  for (const Duration one_way_delay : {30ms, 600ms}) {
    for (Receiver& receiver : receivers_) receiver.one_way_delay = one_way_delay;
    RunFor(200ms);
    EXPECT_EQ(GetHealth(kOwner), PathHealth::kDegraded);
    RunFor(2s);
    probe_count_ = 0;
    RunFor(1s);
    EXPECT_EQ(GetHealth(kOwner), PathHealth::kDegraded);
    EXPECT_EQ(probe_count_, 20);
  }
}

TEST_F(NextHopMonitorTest, ReorderedEchoesAreNoLoss) {
  echo_delay_ = 1500us;
  RunFor(2s, /*is_sending=*/true);
  EXPECT_EQ(GetHealth(kOwner), PathHealth::kHealthy);
}

TEST_F(NextHopMonitorTest, OverloadedPathsGetNoCopies) {
  const auto overflow_queues = [&] {
    for (int count = 0; count < 100; ++count) {
      for (Receiver& receiver : receivers_) receiver.is_reachable = count % 2 != 0;
      RunFor(count % 2 == 0 ? 2ms : 8ms, /*is_sending=*/true);
    }
  };
  for (int count = 0; count < 5; ++count) overflow_queues();
  replayed_rounds_.clear();
  overflow_queues();
  EXPECT_EQ(replayed_rounds_.size(), 0);
}

TEST_F(NextHopMonitorTest, VaryingQueueOnASlowPathCausesNoFurtherFailure) {
  const auto vary_queue = [&] {
    for (int step = -30; step < 30; ++step) {
      receivers_[kOwner].one_way_delay = 45ms - std::abs(step) * 500us;
      RunFor(step == 0 ? 100ms : 1ms, /*is_sending=*/true);
    }
    RunFor(200ms, /*is_sending=*/true);
  };
  for (int count = 0; count < 4; ++count) vary_queue();
  state_change_count_ = 0;
  for (int count = 0; count < 4; ++count) vary_queue();
  EXPECT_EQ(state_change_count_, 0);
}

TEST_F(NextHopMonitorTest, ProbesThatOvertakeDatagramsCauseNoReplay) {
  datagram_delay_ = 3ms;
  RunFor(100ms, /*is_sending=*/true);
  ExpectEachFinishedOnce();
}

TEST_F(NextHopMonitorTest, SendersOwnStallBlamesNobody) {
  RunFor(10ms, /*is_sending=*/true);
  RunFor(200ms, /*is_sending=*/true, /*is_sender_stalled=*/true);
  RunFor(10ms, /*is_sending=*/true);
  ExpectEachFinishedOnce();
  EXPECT_EQ(state_change_count_, 0);
}

TEST_F(NextHopMonitorTest, SendersOwnOutageBlamesNobodyAndIsRepaired) {
  for (const bool is_reachable : {true, false, true}) {
    for (Receiver& receiver : receivers_) receiver.is_reachable = is_reachable;
    RunFor(100ms, /*is_sending=*/true);
  }
  ExpectNoLoss(/*max_duplicate_count=*/20);
  EXPECT_EQ(state_change_count_, 0);
}

TEST_F(NextHopMonitorTest, DistantNextHopStaysUp) {
  receivers_[kOwner].one_way_delay = 10ms;
  RunFor(2s);
  state_change_count_ = 0;
  for (int burst = 0; burst < 10; ++burst) {
    RunFor(30ms, /*is_sending=*/true);
    RunFor(130ms);
  }
  ExpectEachFinishedOnce();
  EXPECT_EQ(state_change_count_, 0);
  EXPECT_TRUE(IsUp(kOwner));
}

TEST_F(NextHopMonitorTest, OnlyWhatDiedWithTheWorkerIsReplayed) {
  worker_period_ = 7;
  RunFor(50ms, /*is_sending=*/true);
  receivers_[kOwner].worker_stop_time = now_;
  RunFor(100ms, /*is_sending=*/true);
  EXPECT_TRUE(IsUp(kOwner));
  receivers_[kOwner].is_reachable = false;
  RunFor(20ms, /*is_sending=*/true);
  ExpectNoLoss(/*max_duplicate_count=*/15);
}

TEST_F(NextHopMonitorTest, WhatWaitsInTheSocketOfAStoppedWorkerIsReplayed) {
  worker_period_ = 2;
  uses_xdp_ = false;
  RunFor(200ms, /*is_sending=*/true);
  receivers_[kOwner].worker_stop_time = now_;
  RunFor(60ms, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = false;
  RunFor(20ms, /*is_sending=*/true);
  ExpectNoLoss(/*max_duplicate_count=*/320);
}

TEST_F(NextHopMonitorTest, CapturedEchoDoesNotKeepANextHopUp) {
  RunFor(10ms, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = false;
  for (int count = 0; count < 100; ++count) {
    RunFor(kStep, /*is_sending=*/true);
    monitor_.HandleEcho(now_, kOwner, last_echo_);
  }
  EXPECT_FALSE(IsUp(kOwner));
}

TEST_F(NextHopMonitorTest, RemovalReplaysWhatIsUnconfirmed) {
  receivers_[kOwner].is_reachable = false;
  RunFor(2500us, /*is_sending=*/true);
  monitor_.RemoveNextHop(kOwner);
  ExpectEachFinishedOnce();
}

TEST_F(NextHopMonitorTest, DuplicateHidesNoLateDatagramOfAStoppedWorker) {
  worker_period_ = 1;
  duplicate_period_ = 7;
  datagram_delay_ = kStep;
  RunFor(20ms, /*is_sending=*/true);
  receivers_[kOwner].worker_stop_time = now_;
  RunFor(20ms, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = false;
  RunFor(50ms);
  EXPECT_EQ(CountDatagramsFinished(0), 0);
}

TEST_F(NextHopMonitorTest, FirstDuplicateHidesNoLateDatagramOfAStoppedWorker) {
  datagram_delay_ = kStep;
  RunFor(20ms, /*is_sending=*/true);
  for (const int count = probe_count_; probe_count_ == count;) RunFor(kStep, /*is_sending=*/true);
  // The next round's first datagram arrives twice. Its probe overtakes the last one.
  duplicate_period_ = datagrams_.size();
  worker_period_ = datagrams_.size() + 1ms / kStep - 1;
  receivers_[kOwner].worker_stop_time = now_;
  RunFor(20ms, /*is_sending=*/true);
  receivers_[kOwner].is_reachable = false;
  RunFor(50ms);
  // Known issue: that round's count is complete, so its copies are discarded.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountDatagramsFinished(0), 0), "Which is: 1\n");
}

}  // namespace
}  // namespace shardnat::tunnel
