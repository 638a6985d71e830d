#include "nat/saved_tables.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

constexpr SliceId kSlice{3};
constexpr Time kNow{1000s};

// An owner with live, deleting and pending sessions, a release and a record.
class SavedTablesTest : public testing::Test {
 protected:
  SavedTablesTest() {
    owner_.StartOwning(kNow);
    for (uint32_t number = 0; number < 3; ++number) CreateSession(number);
    owner_.CommitLog(kNow);
    DeleteSession(0);
    owner_.CommitLog(kNow);
    DeleteSession(1);
    CreateSession(3);
    log_.AppendRecord(kNow, AsBytes("record"));
    SliceHeader& header = owner_.table().pool().blocks().GetSliceHeader(kSlice);
    header.replica.Store(AsBytes("replica"));
    header.table.Store(owner_.table().table_id());
  }

  void CreateSession(uint32_t number) {
    owner_.logger().Create(kNow, MakeExampleFlow(number), VmId{1});
  }
  void DeleteSession(uint32_t number) {
    owner_.logger().Delete(kNow, *owner_.table().FindByFlow(MakeExampleFlow(number)));
  }
  absl::StatusOr<std::vector<SavedSlice>> ReadSlices() {
    const absl::StatusOr<SavedBlocks> blocks = SavedBlocks::Read(owner_.GetPool().blocks);
    if (!blocks.ok()) return blocks.status();
    return blocks->ReadSlices(owner_.GetPool().memory.entries);
  }
  // All that a process would restore, as text.
  std::string DescribeTables() {
    const auto slices = ReadSlices();
    if (!slices.ok()) return "damaged";
    std::string text;
    for (const SavedSlice& slice : *slices) {
      text += fmt::format("{} {}", ToNumber(slice.id), fmt::join(slice.replica, ","));
      for (const Session* session : slice.table.value().sessions) {
        text += fmt::format("{} {} {} {} {}", ToString(session->GetFlow()),
                            ToString(session->GetPublicEndpoint()), ToNumber(session->vm),
                            bool{session->has_ended}, session->connection_number.GetCounter());
      }
      for (const PortRelease& release : slice.table->releases) {
        text +=
            fmt::format("{} {} {}", release.port, ToString(release.remote), release.release_tick);
      }
      for (const auto& record : slice.table->records)
        text += fmt::format("{}", fmt::join(record.bytes, ","));
    }
    return text;
  }

  TestReplica owner_{{}};
  RecordLog log_{owner_.table().storage()};
};

TEST_F(SavedTablesTest, NextProcessLogsTheUncommittedSessionsAgain) {
  TestReplica next({});
  ASSERT_TRUE(next.Restore(kNow, ReadSlices().value().at(0).table.value()).ok());
  const auto get_state = [&](uint32_t number) {
    return GetStateName(*next.table().FindByFlow(MakeExampleFlow(number)));
  };
  EXPECT_EQ(get_state(1), "unconfirmed");
  EXPECT_EQ(get_state(2), "active");
  EXPECT_EQ(get_state(3), "unconfirmed");
  EXPECT_EQ(next.table().ports().GetUsage().quarantined_count, 1);
  next.StartOwning(kNow);
  EXPECT_EQ(next.unsent_records.size(), 2);
  next.CommitLog(kNow);
  EXPECT_EQ(get_state(1), "active");
}

TEST_F(SavedTablesTest, EachFlippedBitIsDetectedOrHarmless) {
  const std::string expected = DescribeTables();
  ASSERT_NE(expected, "damaged");
  std::vector regions = {std::as_writable_bytes(owner_.GetPool().memory.entries.first(6))};
  for (Block& block : owner_.GetPool().blocks.first(5)) {
    regions.push_back(std::as_writable_bytes(std::span(&block, 1)).first(128));
  }
  for (const std::span<std::byte> region : regions) {
    for (size_t bit = 0; bit < 8 * region.size(); ++bit) {
      region[bit / 8] ^= std::byte{1} << bit % 8;
      const std::string text = DescribeTables();
      ASSERT_TRUE(text == expected || text == "damaged") << bit << ": " << text;
      region[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST_F(SavedTablesTest, ZeroedEntriesAndOtherVersionsAreRefused) {
  owner_.table().pool().blocks().header().format_version.Store(kSavedFormatVersion + 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadSlices().status()));
  owner_.table().pool().blocks().header().format_version.Store(kSavedFormatVersion);
  const std::span<Session> entries = owner_.GetPool().memory.entries.first(kSessionsPerPage);
  const std::vector copy(entries.begin(), entries.end());
  std::ranges::fill(entries, Session());
  EXPECT_TRUE(absl::IsDataLoss(ReadSlices().status()));
  std::ranges::copy(copy, entries.begin());
}

// If this fails, the next release cannot read the tables of this one. See kSavedFormatVersion.
TEST(SavedFormatTest, LayoutIsThatOfVersion1) {
  Session session = MakeExampleSession(7);
  session.table = 5;
  session.vm = VmId{9};
  session.status = SessionStatus::kDeleting;
  session.idle_state = IdleState::kOverdue;
  session.has_ended = true;
  session.connection_number = {1, 2, 3};
  session.last_packet_time = 10;
  session.last_packet_tick = 11;
  session.creation_tick = 12;
  session.takeover_tick = 13;
  session.checksum = ComputeChecksum(session);
  EXPECT_EQ(kSavedFormatVersion, 1);
  EXPECT_EQ(ComputeChecksum(Bytes(reinterpret_cast<const uint8_t*>(&session), sizeof(session))),
            2'197'820'403U);
  EXPECT_EQ(ComputeChecksum(PortRelease{1, TenantId{2}, {{3}, 4}, 5}), 3'937'011'291U);
}

// The memory of a child process, which changes a table until it is killed.
struct SharedMemory {
  static constexpr uint32_t kWindowSize = 300;

  [[noreturn]] void ChangeTableForever() {
    UnlimitedVms vms;
    SessionPool pool({entries, buckets, {{1, 3}, 1024, 1}, 2048}, {blocks}, 0, vms);
    SessionStore store(pool);
    ReleaseDeque releases(store.storage());
    RecordLog log(store.storage());
    SliceHeader& header = pool.blocks().GetSliceHeader(kSlice);
    header.table.Store(store.table_id());
    for (uint32_t number = 0;; ++number) {
      Session value = MakeExampleSession(number);
      value.status = SessionStatus::kLive;
      Session& session = *store.InsertSession(store.ChooseId(), value);
      pool.SetConnectionNumber(session, {1, 2, number});
      pool.SetEnded(session, true);
      releases.PushBack({{.port = number}});
      if (number >= kWindowSize) {
        store.EraseSession(*store.FindByFlow(MakeExampleFlow(number - kWindowSize)));
        releases.PopFront();
      }
      const std::string text = std::to_string(number);
      if (log.IsRewriteDue()) {
        log.StartRewrite();
        log.AppendRecord(kNow, AsBytes(text));
        log.FinishRewrite();
      }
      log.AppendRecord(kNow, AsBytes(text));
      header.replica.Store(AsBytes(text));
      tunnel::StoreShared(acked_count, number + 1);
    }
  }

  std::array<Session, 4096> entries;
  std::array<IndexBucket, 1024> buckets;
  std::array<Block, 64> blocks;
  uint32_t acked_count;
};

TEST(SavedMemoryTest, SigkillAtAnyPointLeavesEveryAckedChange) {
  for (int round = 0; round < 300; ++round) {
    auto* memory = static_cast<SharedMemory*>(mmap(
        nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    const pid_t child = fork();
    if (child == 0) memory->ChangeTableForever();
    while (tunnel::LoadShared(memory->acked_count) < 4 * SharedMemory::kWindowSize) usleep(100);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    const auto slices = SavedBlocks::Read(memory->blocks).value().ReadSlices(memory->entries);
    ASSERT_TRUE(slices.ok()) << slices.status();
    const SavedTable& table = slices->at(0).table.value();
    std::set<packet::FlowKey> flows;
    std::set<uint32_t> ports;
    for (const Session* session : table.sessions) flows.insert(session->GetFlow());
    for (const PortRelease& release : table.releases) ports.insert(release.port);
    const uint32_t end = memory->acked_count;
    for (uint32_t number = end - SharedMemory::kWindowSize + 1; number < end; ++number) {
      ASSERT_TRUE(flows.contains(MakeExampleFlow(number)) && ports.contains(number)) << number;
    }
    const Bytes last_record = table.records.back().bytes;
    EXPECT_GE(std::stoul(std::string(last_record.begin(), last_record.end())), end - 1);
    munmap(memory, sizeof(SharedMemory));
  }
}

}  // namespace
}  // namespace shardnat::nat
