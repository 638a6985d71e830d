#include "os/file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/testing/temporary_directory.h"

namespace shardnat::os {
namespace {

using ::testing::HasSubstr;

TEST(ReadFileTest, RefusesEndlessFile) {
  EXPECT_THAT(ReadFile("/dev/zero", 100).status().ToString(), HasSubstr("larger than 100 bytes"));
}

TEST(ReadSecretFileTest, StripsByteOrderMarkAndWhitespace) {
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "secret";
  ASSERT_TRUE(WriteFileAtomically(path, "\xEF\xBB\xBF\r\nsecret\r\n\r\n", kPrivateFileMode).ok());
  EXPECT_EQ(ReadSecretFile(path).value(), "secret");
}

TEST(ReadSecretFileTest, RefusesFileThatOthersCanRead) {
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "secret";
  ASSERT_TRUE(WriteFileAtomically(path, "secret", kPublicFileMode).ok());
  EXPECT_THAT(ReadSecretFile(path).status().ToString(), HasSubstr("chmod 600"));
}

}  // namespace
}  // namespace shardnat::os
