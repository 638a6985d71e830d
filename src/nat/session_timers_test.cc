#include "nat/session_timers.h"

#include <gtest/gtest.h>

#include "nat/testing/test_pool.h"
#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

class SessionTimersTest : public testing::Test {
 protected:
  static constexpr SessionId kIdLimit = 20'000;

  SessionTimersTest() {
    for (SessionId id = 1; id < kIdLimit; ++id) store_.InsertSession(id, MakeExampleSession(id));
  }
  void SetTimer(SessionId id, Tick deadline) { timers_.SetTimer(*store_.GetSession(id), deadline); }

  TestPool memory_;
  SessionStore store_{memory_.pool};
  SessionTimers timers_{store_};
  size_t fired_count_ = 0;
  const std::function<void(Session&)> count_timer_ = [this](Session&) { ++fired_count_; };
};

TEST_F(SessionTimersTest, SpreadsAPassOverItsTickUnlessItIsLate) {
  // Sessions that were created together have adjacent ids.
  for (SessionId id = 1; id < kIdLimit; ++id) SetTimer(id, id < 400 ? 5 : 50);
  EXPECT_TRUE(timers_.FireDueTimers(5, count_timer_, 0.25));
  EXPECT_EQ(fired_count_, 127);
  EXPECT_FALSE(timers_.FireDueTimers(6, count_timer_, 0));
  EXPECT_EQ(fired_count_, 399);
}

TEST_F(SessionTimersTest, DeadlineOfZeroIsDue) {
  SetTimer(1, 0);
  timers_.FireDueTimers(5, count_timer_, 1);
  EXPECT_EQ(fired_count_, 1);
}

TEST_F(SessionTimersTest, PacesScatteredTimers) {
  constexpr uint32_t kDueCount = 400;
  for (uint32_t index = 0; index < kDueCount; ++index) SetTimer(1 + index * 32, 5);
  for (uint32_t tenths = 1; tenths <= 8; ++tenths) {
    EXPECT_TRUE(timers_.FireDueTimers(5, count_timer_, tenths / 10.0));
    EXPECT_GE(fired_count_, kDueCount * tenths / 10);
    EXPECT_LE(fired_count_, kDueCount * tenths / 10 + 2);  // A page has 2 timers.
  }
}

// All slices of all shards would otherwise do their few pages at the start of a tick.
TEST_F(SessionTimersTest, PacesFewTimersToo) {
  for (SessionId page = 1; page <= 4; ++page) SetTimer(page * kSessionsPerPage, 5);
  for (uint32_t count = 1; count <= 4; ++count) {
    EXPECT_EQ(timers_.FireDueTimers(5, count_timer_, count * 0.2 - 0.1), count < 4);
    EXPECT_EQ(fired_count_, count);
  }
}

TEST_F(SessionTimersTest, FiresEachTimerAtItsDeadlineInBoundedSteps) {
  Random random(1);
  std::vector<Tick> deadlines(kIdLimit, kNeverTick);
  for (Tick now = 1; now < 100; ++now) {
    for (int count = 0; count < 2000; ++count) {
      const SessionId id = 1 + random.DrawBelow(kIdLimit - 1);
      deadlines[id] = now + random.DrawBelow(20);
      SetTimer(id, deadlines[id]);
      if (count % 10 == 0) {
        SessionTimers::CancelTimer(*store_.GetSession(id));
        deadlines[id] = kNeverTick;
      }
    }
    const bool is_firing_all = now % 30 == 0;
    if (is_firing_all) timers_.FireAllEarly();
    while (timers_.GetNextDeadline() <= now) {
      fired_count_ = 0;
      timers_.FireDueTimers(now, [&](const Session& session) {
        Tick& deadline = deadlines[store_.GetId(session)];
        EXPECT_TRUE(is_firing_all ? deadline != kNeverTick : deadline == now);
        deadline = kNeverTick;
        ++fired_count_;
      });
      EXPECT_LT(fired_count_, 600);
    }
    ASSERT_GT(std::ranges::min(deadlines), is_firing_all ? kNeverTick - 1 : now);
  }
}

TEST_F(SessionTimersTest, RepeatedFireAllEarlyStarvesNoId) {
  for (SessionId id = 1; id < kIdLimit; ++id) SetTimer(id, 50);
  std::vector<int> fired_counts(kIdLimit - 1);
  const auto restart_timer = [&](Session& session) {
    ++fired_counts[store_.GetId(session) - 1];
    timers_.SetTimer(session, 50);
  };
  for (int step = 0; step < 60; ++step) {
    timers_.FireAllEarly();
    timers_.FireDueTimers(5, restart_timer);
  }
  EXPECT_GT(std::ranges::min(fired_counts), 0);

  // The ids that the running pass has left behind fire again.
  timers_.FireAllEarly();
  std::ranges::fill(fired_counts, 0);
  while (timers_.GetNextDeadline() <= 5) timers_.FireDueTimers(5, restart_timer);
  EXPECT_GT(std::ranges::min(fired_counts), 0);
}

}  // namespace
}  // namespace shardnat::nat
