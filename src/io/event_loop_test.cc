#include "io/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "os/clock.h"

namespace shardnat::io {
namespace {

struct RecordingCore final : NodeCore {
  void Receive(Time now, std::span<const Datagram> datagrams) override {
    datagram_count += datagrams.size();
    receive_times.push_back(now);
  }
  Time Poll(Time now, InputState input_state) override {
    poll_times.push_back(now);
    last_input_state = input_state;
    return now < timer ? timer : kNever;
  }

  Time timer = kNever;
  size_t datagram_count = 0;
  std::vector<Time> receive_times;
  std::vector<Time> poll_times;
  InputState last_input_state = InputState::kBacklogged;
};

class EventLoopTest : public ::testing::Test {
 protected:
  // On a busy machine any iteration can stall and so report a backlog.
  void RunUntilDrained() {
    do {
      loop_->RunIteration(Time());
    } while (core_.last_input_state != InputState::kDrained);
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  RecordingCore core_;
  EventLoop::CoreId core_id_ = loop_->AddCore(core_);
  os::FileDescriptor readable_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(EventLoopTest, SleepsWhileIdle) {
  RunUntilDrained();
  core_.poll_times.clear();
  const Time deadline = os::ReadClock() + 20ms;
  loop_->RunIteration(deadline);
  EXPECT_GE(os::ReadClock(), deadline);
  EXPECT_TRUE(core_.poll_times.empty());
}

TEST_F(EventLoopTest, WakesForATimer) {
  core_.timer = os::ReadClock() + 20ms;
  RunUntilDrained();
  const Time deadline = os::ReadClock() + 10s;
  while (core_.poll_times.back() < core_.timer) loop_->RunIteration(deadline);
  EXPECT_LT(core_.poll_times.back(), deadline);
}

TEST_F(EventLoopTest, PassesDatagramsToTheirOwnCore) {
  RecordingCore other;
  const auto transport = UdpTransport::Open({{Ipv4Address::FromOctets(127, 0, 0, 1)}}).value();
  ASSERT_TRUE(loop_->AddTransport(loop_->AddCore(other), *transport).ok());
  const DatagramTrain train = {transport->GetSockets()[0].GetLocalEndpoint(), SocketIndex::kPrimary,
                               1, AsBytes("x")};
  transport->Send({&train, 1});
  while (other.datagram_count + core_.datagram_count == 0) loop_->RunIteration(kNever);
  EXPECT_EQ(other.datagram_count, 1);
}

TEST_F(EventLoopTest, CoreSeesTheTimePassWithinOneRead) {
  constexpr size_t kDatagramCount = 20;
  const auto transport = UdpTransport::Open({{Ipv4Address::FromOctets(127, 0, 0, 1)}}).value();
  ASSERT_TRUE(loop_->AddTransport(core_id_, *transport).ok());
  const std::string bytes(kDatagramCount, 'x');
  const DatagramTrain train = {transport->GetSockets()[0].GetLocalEndpoint(), SocketIndex::kPrimary,
                               1, AsBytes(bytes)};
  transport->Send({&train, 1});
  while (core_.datagram_count < kDatagramCount) loop_->RunIteration(kNever);
  EXPECT_LT(core_.receive_times.front(), core_.receive_times.back());
}

TEST_F(EventLoopTest, StallAfterReadingIsNotReportedAsDrained) {
  const auto stall = [] {
    std::this_thread::sleep_for(30ms);
    return InputState::kDrained;
  };
  ASSERT_TRUE(loop_->AddInput(core_id_, readable_.Get(), stall).ok());
  core_.last_input_state = InputState::kDrained;
  loop_->RunIteration(kNever);
  EXPECT_EQ(core_.last_input_state, InputState::kBacklogged);
}

TEST_F(EventLoopTest, BatchIntervalSpacesThePollsOfSteadyInput) {
  loop_->SetBatchInterval(5ms);
  ASSERT_TRUE(loop_->AddInput(core_id_, readable_.Get(), [] { return InputState::kDrained; }).ok());
  const Time start_time = os::ReadClock();
  for (int batch = 0; batch <= 10; ++batch) RunUntilDrained();
  EXPECT_GE(os::ReadClock() - start_time, 50ms);
}

TEST_F(EventLoopTest, BatchIsReadCompletelyBeforeThePoll) {
  loop_->SetBatchInterval(10s);
  int read_count = 0;
  const auto read = [&] {
    return ++read_count < 5 ? InputState::kBacklogged : InputState::kDrained;
  };
  ASSERT_TRUE(loop_->AddInput(core_id_, readable_.Get(), read).ok());
  loop_->RunIteration(kNever);
  EXPECT_EQ(read_count, 5);
  EXPECT_EQ(core_.poll_times.size(), 1);
}

TEST_F(EventLoopTest, ReaderCanRemoveItself) {
  int read_count = 0;
  const auto read_once = [&] {
    loop_->RemoveInput(readable_.Get());
    ++read_count;
    return InputState::kBacklogged;
  };
  ASSERT_TRUE(loop_->AddInput(core_id_, readable_.Get(), read_once).ok());
  RunUntilDrained();
  EXPECT_EQ(read_count, 1);
}

TEST_F(EventLoopTest, CallThatTimedOutNeverRuns) {
  std::vector<int> calls;
  Mailbox& mailbox = loop_->GetMailbox();
  EXPECT_TRUE(absl::IsUnavailable(mailbox.Call([&](Time) { calls.push_back(1); }, 1ms)));
  EXPECT_TRUE(mailbox.Post([&](Time) { calls.push_back(2); }).ok());
  std::thread thread([&] { loop_->Run(); });
  EXPECT_TRUE(mailbox.Call([&](Time) { calls.push_back(3); }, 10s).ok());
  loop_->Stop();
  thread.join();
  EXPECT_EQ(calls, (std::vector{2, 3}));
}

TEST_F(EventLoopTest, ShortTasksShareAnIteration) {
  constexpr int kTaskCount = 1000;
  int run_count = 0;
  for (int index = 0; index < kTaskCount; ++index) {
    loop_->GetMailbox().PostWithoutLimit([&](Time) { ++run_count; });
  }
  for (int index = 0; index < kTaskCount / 10; ++index) loop_->RunIteration(Time());
  EXPECT_EQ(run_count, kTaskCount);
}

TEST_F(EventLoopTest, MailboxIsBounded) {
  for (size_t index = 0; index < Mailbox::kMaxTaskCount; ++index) {
    ASSERT_TRUE(loop_->GetMailbox().Post([](Time) {}).ok());
  }
  EXPECT_TRUE(absl::IsResourceExhausted(loop_->GetMailbox().Post([](Time) {})));
}

}  // namespace
}  // namespace shardnat::io
