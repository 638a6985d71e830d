#include "wire/attachment.h"

#include <gmock/gmock.h>

#include "wire/testing/test_peer.h"

namespace shardnat::wire {
namespace {

Attachment MakeAttachment() {
  return SignAttachment(kTestKey, {VmId{1ULL << 63}, TenantId{2},
                                   Ipv4Address::FromOctets(10, 0, 0, 2), HostId{3}, 4});
}

TEST(AttachmentTest, SignatureCoversEveryByte) {
  EXPECT_TRUE(VerifyAttachment({kOtherTestKey, kTestKey}, MakeAttachment()));
  EXPECT_FALSE(VerifyAttachment({kOtherTestKey}, MakeAttachment()));
  for (size_t index = 0; index < sizeof(Attachment); ++index) {
    Attachment modified = MakeAttachment();
    reinterpret_cast<uint8_t*>(&modified)[index] ^= 1;
    EXPECT_FALSE(VerifyAttachment({kTestKey}, modified)) << "byte " << index;
  }
}

TEST(AttachmentTest, ParsesItsOwnTokenButNoTruncation) {
  const std::string token = FormatAttachment(MakeAttachment());
  EXPECT_EQ(ParseAttachment(token + "\r\n").value(), MakeAttachment());
  for (size_t size = 0; size < token.size(); ++size) {
    EXPECT_FALSE(ParseAttachment(token.substr(0, size)).ok());
  }
}

TEST(AttachmentTest, ErrorNamesTheField) {
  EXPECT_THAT(std::string(ParseAttachment("v1:1:2:10.0.0:3:4:00").status().message()),
              ::testing::HasSubstr("invalid ADDRESS"));
}

}  // namespace
}  // namespace shardnat::wire
