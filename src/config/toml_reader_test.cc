#include "config/toml_reader.h"

#include <gmock/gmock.h>

#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::config {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

struct Example {
  int count = 7;
  Duration timeout = 1s;
  std::filesystem::path file;
  std::vector<std::string> names;
  std::vector<std::string> peers;
};

class TomlReaderTest : public ::testing::Test {
 protected:
  absl::StatusOr<Example> LoadExample(const std::string& text,
                                      const std::vector<std::string>& overrides = {}) {
    const std::filesystem::path path = directory_.GetPath() / "node.toml";
    RETURN_IF_ERROR(os::WriteFileAtomically(path, text));
    ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load({path, overrides}));
    Example example;
    reader.Read("count", example.count, MakeNumberParser(1, 100));
    reader.Read("timeouts.idle", example.timeout);
    reader.Read("file", example.file);
    reader.ReadArray("names", example.names);
    for (const std::string& prefix : reader.ListTables("peers")) {
      reader.Read(reader.Require(prefix + "id"), example.peers.emplace_back());
    }
    RETURN_IF_ERROR(reader.Finish());
    return example;
  }

  std::string GetError(const std::string& text, const std::vector<std::string>& overrides = {}) {
    return std::string(LoadExample(text, overrides).status().message());
  }

  os::TemporaryDirectory directory_;
};

TEST_F(TomlReaderTest, KeepsDefaultsAndAcceptsByteOrderMarkAndCrlf) {
  const Example example = LoadExample("\xef\xbb\xbf\r\n[timeouts]\r\nidle = '250ms'\r\n").value();
  EXPECT_EQ(example.count, 7);
  EXPECT_EQ(example.timeout, 250ms);
}

TEST_F(TomlReaderTest, ResolvesPathsAgainstTheDirectoryOfTheFile) {
  EXPECT_EQ(LoadExample("file = 'a.key'")->file, directory_.GetPath() / "a.key");
  EXPECT_EQ(LoadExample("file = '/etc/a.key'")->file, "/etc/a.key");
}

TEST_F(TomlReaderTest, LastOverrideWins) {
  const Example example = LoadExample("count = 1", {"count=2", "count = 3", "timeouts.idle=\"2h\"",
                                                    "names=['a', 'b=c']"})
                              .value();
  EXPECT_EQ(example.count, 3);
  EXPECT_EQ(example.timeout, 2h);
  EXPECT_THAT(example.names, ElementsAre("a", "b=c"));
}

TEST_F(TomlReaderTest, OverridesOneTableOrAllTablesOfAnArray) {
  const std::string text = "[[peers]]\nid = 'a'\n[[peers]]\nid = 'b'";
  EXPECT_THAT(LoadExample(text, {"peers[1].id=c"})->peers, ElementsAre("a", "c"));
  EXPECT_THAT(LoadExample(text, {"peers=[{id = 'd'}]"})->peers, ElementsAre("d"));
}

TEST_F(TomlReaderTest, RefusesAnUnknownKeyAndListsItsSiblings) {
  EXPECT_EQ(LoadExample("", {"timeouts.idel=1s"}).status(),
            absl::NotFoundError("unknown key 'timeouts.idel'; expected one of: idle"));
}

TEST_F(TomlReaderTest, ErrorsNameTheKeyAndTheCause) {
  EXPECT_EQ(GetError("count = 101"), "count: expected an integer from 1 to 100, but got '101'");
  EXPECT_EQ(GetError("[[peers]]"), "required key 'peers[0].id' is missing");
  EXPECT_THAT(GetError("count = [1]"), HasSubstr("count: expected a single value"));
  EXPECT_THAT(GetError("timeouts.idle = 5"), HasSubstr("timeouts.idle: "));
  EXPECT_THAT(GetError("timeouts.idle = '100000h'"), HasSubstr("timeouts.idle: "));
  EXPECT_THAT(GetError("\ncount = = 1"), HasSubstr("node.toml: line 2"));
  EXPECT_THAT(GetError("", {"count"}), HasSubstr("KEY=VALUE"));
}

TEST_F(TomlReaderTest, DurationsMayStartWithDays) {
  EXPECT_EQ(LoadExample("timeouts.idle = '5d'").value().timeout, 120h);
  EXPECT_EQ(LoadExample("timeouts.idle = '1.5d30m'").value().timeout, 36h + 30min);
  for (const std::string text : {"d", "1dd", "1d5", "1d-1h", "-1d", "1h1d", "1.2.3d"}) {
    EXPECT_THAT(GetError("", {"timeouts.idle=" + text}), HasSubstr("is not a duration")) << text;
  }
}

TEST_F(TomlReaderTest, RefusesOversizeInput) {
  std::string key = "a";
  for (int depth = 0; depth < 100'000; ++depth) key += ".a";
  EXPECT_THAT(GetError(key + " = 1"), HasSubstr("a line is longer"));
  EXPECT_FALSE(LoadExample(std::string(2 << 20, '\n')).ok());
}

}  // namespace
}  // namespace shardnat::config
