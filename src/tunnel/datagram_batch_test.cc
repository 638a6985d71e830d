#include "tunnel/datagram_batch.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace shardnat::tunnel {
namespace {

using SentDatagram = std::pair<Endpoint, Buffer>;

struct SplittingSender : DatagramSender {
  void Send(std::span<const DatagramTrain> trains) override {
    for (const DatagramTrain& train : trains) {
      ++train_count;
      EXPECT_LE(train.bytes.size(), DatagramTrain::kMaxByteCount);
      EXPECT_LE(train.bytes.size(), DatagramTrain::kMaxSegmentCount * train.segment_size);
      for (size_t offset = 0; offset < train.bytes.size(); offset += train.segment_size) {
        const Bytes bytes = train.bytes.subspan(
            offset, std::min<size_t>(train.segment_size, train.bytes.size() - offset));
        datagrams.emplace_back(train.destination, Buffer(bytes.begin(), bytes.end()));
      }
    }
  }

  std::vector<SentDatagram> datagrams;
  size_t train_count = 0;
};

TEST(DatagramBatchTest, TrainsSplitIntoTheDatagramsThatWereAdded) {
  Random random(1);
  DatagramBatch batch;
  SplittingSender sender;
  std::vector<SentDatagram> expected;
  Endpoint destination;
  size_t size = 100;
  for (int count = 0; count < 5000; ++count) {
    if (random.DrawBelow(100) == 0) ++destination.port;
    if (random.DrawBelow(60) == 0) size = 16 + random.DrawBelow(1450);
    const Buffer datagram(size, static_cast<uint8_t>(count));
    expected.emplace_back(destination, datagram);
    batch.AddDatagram(destination, SocketIndex::kPrimary, [&](Buffer& buffer) {
      buffer.insert(buffer.end(), datagram.begin(), datagram.end());
    });
    if (random.DrawBelow(500) == 0) batch.Flush(sender);
  }
  batch.Flush(sender);
  EXPECT_TRUE(sender.datagrams == expected);
  EXPECT_LT(sender.train_count, expected.size() / 10);
}

}  // namespace
}  // namespace shardnat::tunnel
