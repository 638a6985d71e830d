#include "etcd/watch_cursor.h"

#include <gtest/gtest.h>

namespace shardnat::etcd {
namespace {

WatchEvent MakePut(std::string key, store::Revision revision) {
  return {revision, {std::move(key), "value", revision}};
}

WatchCursor CreateCursor() {
  return WatchCursor({.revision = 9, .entries = {MakePut("a", 7).entry, MakePut("b", 5).entry}});
}

TEST(WatchCursorTest, DropsEventsThatWereAlreadyDelivered) {
  WatchCursor cursor = CreateCursor();
  EXPECT_EQ(cursor.Advance({MakePut("b", 5), MakePut("a", 10), MakePut("b", 10)})->entries.size(),
            2);
  EXPECT_TRUE(cursor.Advance({MakePut("a", 7), MakePut("b", 10)})->entries.empty());
  EXPECT_EQ(cursor.revision(), 10);
}

TEST(WatchCursorTest, ResumesAtTheLastKnownWrite) {
  WatchCursor cursor = CreateCursor();
  EXPECT_EQ(cursor.PrepareResumption(), 7);
  EXPECT_EQ(cursor.Advance({MakePut("a", 7), MakePut("c", 11)})->entries.size(), 1);
  EXPECT_EQ(cursor.Advance({MakePut("d", 12)})->revision, 12);
  EXPECT_EQ(cursor.PrepareResumption(), 12);
}

TEST(WatchCursorTest, DetectsAnotherHistoryWithAHigherRevision) {
  WatchCursor cursor = CreateCursor();
  cursor.PrepareResumption();
  EXPECT_TRUE(cursor.Advance({}).ok());
  EXPECT_TRUE(absl::IsDataLoss(cursor.Advance({MakePut("c", 7), MakePut("a", 20)}).status()));
}

}  // namespace
}  // namespace shardnat::etcd
