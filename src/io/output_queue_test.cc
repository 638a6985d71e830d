#include "io/output_queue.h"

#include <gtest/gtest.h>

#include <numeric>

#include "io/queued_sender.h"

namespace shardnat::io {
namespace {

class OutputQueueTest : public testing::Test, public DatagramSender {
 protected:
  struct SocketLog {
    std::vector<int> sequences;
    int deferred_count = 0;
  };

  OutputQueueTest() { sender_.SetQueuedSocket(SocketIndex::kSecondary); }

  void Send(std::span<const DatagramTrain> trains) override {
    for (const DatagramTrain& train : trains) {
      SocketLog& log = train.socket == SocketIndex::kPrimary ? primary_ : secondary_;
      log.sequences.push_back(LoadUnaligned<int>(train.bytes.last(sizeof(int)).data()));
      log.deferred_count += std::this_thread::get_id() != worker_id_ ? 1 : 0;
      EXPECT_EQ(train.destination.port, log.sequences.back());
    }
  }

  // Sends `count` trains of `size` bytes on each socket within one period.
  void RunPeriod(int count, size_t size) {
    std::vector<uint8_t> bytes(size);
    for (; count > 0; --count, ++sequence_) {
      StoreUnaligned(&bytes[size - sizeof(int)], sequence_);
      const Endpoint destination{.port = static_cast<uint16_t>(sequence_)};
      sender_.Send(std::array{DatagramTrain{destination, SocketIndex::kPrimary, 1000, bytes},
                              DatagramTrain{destination, SocketIndex::kSecondary, 1000, bytes}});
    }
    queue_.Flush(now_ += OutputQueue::kPeriod);
  }

  const std::thread::id worker_id_ = std::this_thread::get_id();
  SocketLog primary_;
  SocketLog secondary_;
  int sequence_ = 0;
  Time now_;
  OutputQueue queue_;
  QueuedSender sender_{*this, queue_};
};

TEST_F(OutputQueueTest, DefersOnlyDuringBulkTrafficAndKeepsTheOrder) {
  queue_.StartThread("output", 1h);
  RunPeriod(3000, 1400);
  RunPeriod(10, 60'000);
  RunPeriod(100, 60'000);
  RunPeriod(500, 60'000);
  RunPeriod(2000, 100);
  RunPeriod(1, 100);
  std::vector<int> expected(sequence_);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(primary_.sequences, expected);
  EXPECT_EQ(secondary_.sequences, expected);
  EXPECT_EQ(primary_.deferred_count, 0);
  EXPECT_EQ(secondary_.deferred_count, 2500);
}

TEST_F(OutputQueueTest, NeverDefersWithoutAThread) {
  RunPeriod(100, 60'000);
  EXPECT_FALSE(queue_.IsDeferring());
}

TEST_F(OutputQueueTest, DropsWritesAfterAStall) {
  queue_.StartThread("output", 20ms);
  queue_.DeferWrite(AsBytes("first"), [](Bytes) { std::this_thread::sleep_for(30ms); });
  queue_.DeferWrite(AsBytes("second"), [](Bytes) { ADD_FAILURE() << "a stale write has run"; });
  queue_.StopThread();
  CounterMap drops;
  queue_.AddDropCounters(drops);
  EXPECT_GE(drops["stale_output"], 1);
}

}  // namespace
}  // namespace shardnat::io
