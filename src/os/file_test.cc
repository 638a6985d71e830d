#include "os/file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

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

TEST(WriteFileAtomicallyTest, FileThatRootReplacesKeepsItsOwner) {
  constexpr uid_t kOwner = 1;
  const TemporaryDirectory directory;
  const auto path = directory.GetPath() / "cluster.key";
  ASSERT_TRUE(WriteFileAtomically(path, "old", kPrivateFileMode).ok());
  if (chown(path.c_str(), kOwner, kOwner) != 0) GTEST_SKIP() << "needs CAP_CHOWN";
  const auto replace_and_get_owner = [&] {
    struct stat status = {};
    EXPECT_TRUE(WriteFileAtomically(path, "new", kPrivateFileMode).ok());
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_uid;
  };
  EXPECT_EQ(replace_and_get_owner(), kOwner);
  permissions(directory.GetPath(), std::filesystem::perms::all);
  EXPECT_EQ(replace_and_get_owner(), geteuid());
}

}  // namespace
}  // namespace shardnat::os
