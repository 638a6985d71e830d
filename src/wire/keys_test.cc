#include "wire/keys.h"

#include <gmock/gmock.h>

namespace shardnat::wire {
namespace {

using ::testing::HasSubstr;

TEST(KeysTest, ParsesFileWithCommentsAndCrlf) {
  Random random(1);
  const KeyRing keys = {GenerateKey(random), GenerateKey(random)};
  std::string text = "# comment\r\n\r\n" + FormatKeyRing(keys);
  text.insert(text.size() - 1, "\r");
  EXPECT_EQ(ParseKeyRing(text).value(), keys);
}

TEST(KeysTest, ErrorNamesTheLineButNotItsText) {
  const std::string message(ParseKeyRing("\nv1:abcdef").status().message());
  EXPECT_THAT(message, HasSubstr("line 2"));
  EXPECT_THAT(message, ::testing::Not(HasSubstr("abcdef")));
  EXPECT_FALSE(ParseKeyRing("v1:" + std::string(62, '0') + "zz").ok());
}

TEST(KeysTest, RejectsEmptyAndOversizeRings) {
  EXPECT_FALSE(ParseKeyRing("").ok());
  EXPECT_FALSE(ParseKeyRing(FormatKeyRing(KeyRing(kMaxKeyCount + 1))).ok());
}

TEST(KeysTest, PurposeIsNotAPrefixOfTheMessage) {
  EXPECT_NE(DeriveKey({}, "ab", AsBytes("c")), DeriveKey({}, "a", AsBytes("bc")));
}

}  // namespace
}  // namespace shardnat::wire
