#include "flowlog/ipfix_encoder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::flowlog {
namespace {

TEST(IpfixEncoderTest, SplitsMessagesCountsRecordsAndRepeatsTemplateEachSecond) {
  constexpr size_t kMessageHeaderSize = 16;
  constexpr size_t kSetHeaderSize = 4;
  constexpr size_t kDataRecordSize = 26;
  IpfixEncoder encoder(/*observation_domain=*/5, /*has_destinations=*/false);
  uint32_t record_count = 0;
  int template_count = 0;
  for (const int64_t milliseconds : {1000, 1900, 2000}) {
    encoder.EncodeMessages(
        FromUnixMilliseconds(milliseconds), std::vector<BindingRecord>(100), [&](Bytes message) {
          EXPECT_EQ(Load16(&message[2]), message.size());
          EXPECT_EQ(Load32(&message[8]), record_count);
          EXPECT_EQ(Load32(&message[12]), 5);
          for (Bytes sets = message.subspan(kMessageHeaderSize); !sets.empty();
               sets = sets.subspan(Load16(&sets[2]))) {
            if (Load16(sets.data()) == 2) {
              ++template_count;
            } else {
              record_count += (Load16(&sets[2]) - kSetHeaderSize) / kDataRecordSize;
            }
          }
        });
  }
  EXPECT_EQ(record_count, 300);
  EXPECT_EQ(template_count, 2);
}

}  // namespace
}  // namespace shardnat::flowlog
