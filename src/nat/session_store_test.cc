#include "nat/session_store.h"

#include <gtest/gtest.h>

#include "nat/testing/test_pool.h"
#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

constexpr uint32_t kCapacity = 1 << 16;

bool HasSession(const SessionStore& store, uint32_t number) {
  const Session expected = MakeExampleSession(number);
  const Session* session = store.FindByFlow(expected.GetFlow());
  EXPECT_EQ(session, store.FindByPublicEndpoint(expected.GetPublicEndpoint()));
  return session != nullptr;
}

TEST(SessionStoreTest, FindsEachSessionWhileAFullIndexChanges) {
  TestPool memory(kCapacity);
  SessionStore store(memory.pool);
  Random random(1);
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < 6 * kCapacity; ++number) {
    if (numbers.size() == 2 * kCapacity) {
      std::swap(numbers[random.DrawBelow(numbers.size())], numbers.back());
      store.EraseSession(*store.FindByFlow(MakeExampleFlow(numbers.back())));
      ASSERT_FALSE(HasSession(store, numbers.back()));
      numbers.pop_back();
    }
    ASSERT_NE(store.InsertSession(store.ChooseId(), MakeExampleSession(number)), nullptr);
    numbers.push_back(number);
  }
  for (const uint32_t number : numbers) ASSERT_TRUE(HasSession(store, number));
  EXPECT_LE(store.GetIdLimit(), numbers.size() * 17 / 16 + kSessionsPerPage);
}

TEST(SessionStoreTest, TablesWithEqualKeysStayApart) {
  TestPool memory;
  SessionStore first(memory.pool);
  SessionStore second(memory.pool);
  const Session* session = first.InsertSession(7, MakeExampleSession(1));
  EXPECT_FALSE(HasSession(second, 1));
  second.EraseSession(*second.InsertSession(7, MakeExampleSession(1)));
  EXPECT_EQ(first.FindByFlow(MakeExampleFlow(1)), session);
}

TEST(SessionStoreTest, FailedInsertionAndDestructionLeakNothing) {
  TestPool memory(kCapacity);

  for (int round = 0; round < 3; ++round) {
    SessionStore store(memory.pool);
    uint32_t count = 0;
    while (store.InsertSession(store.ChooseId(), MakeExampleSession(count)) != nullptr) ++count;
    EXPECT_GT(count, 2 * kCapacity);
    EXPECT_FALSE(HasSession(store, count));
    EXPECT_FALSE(memory.pool.HasRoom());
  }
  EXPECT_EQ(memory.pool.GetFreeCapacity(), kCapacity);
  EXPECT_TRUE(memory.pool.HasRoom());
}

TEST(SessionStoreTest, TableThatHasShrunkReturnsItsPages) {
  TestPool memory(kCapacity);
  SessionStore store(memory.pool);
  for (uint32_t number = 0; number < kCapacity; ++number) {
    store.InsertSession(store.ChooseId(), MakeExampleSession(number));
  }
  for (uint32_t number = 0; number < kCapacity; ++number) {
    store.EraseSession(*store.FindByFlow(MakeExampleFlow(number)));
    if (number % 64 == 0)
      store.InsertSession(store.ChooseId(), MakeExampleSession(kCapacity + number));
  }
  for (uint32_t number = kCapacity; number < 2 * kCapacity; number += 64) {
    store.EraseSession(*store.FindByFlow(MakeExampleFlow(number)));
    const SessionId id = store.ChooseId();
    ASSERT_LT(id, 1200);
    store.InsertSession(id, MakeExampleSession(number));
  }
}

}  // namespace
}  // namespace shardnat::nat
