#include "etcd/client.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "absl/strings/match.h"
#include "base/status.h"
#include "etcd/listing.h"
#include "os/polling.h"
#include "os/process.h"
#include "os/testing/temporary_directory.h"
#include "store/actions.h"
#include "store/keys.h"
#include "store/testing/memory_store.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kTimeout = 60s;

struct EventRecorder : EventSink {
  void ReportEvent(Event event) override { messages += event.message; }

  std::string messages;
};

// Runs one etcd member on a loopback address that is unique to this process.
class ClientTest : public ::testing::Test {
 protected:
  ClientTest() { StartServer("first"); }
  ~ClientTest() override { StopServer(); }

  static std::string GetAddress() { return ToString(Ipv4Address{0x7f800000U | getpid()}); }
  static std::string GetUrl(int port) { return fmt::format("http://{}:{}", GetAddress(), port); }

  void StartServer(const std::string& data_directory,
                   const std::vector<std::string>& options = {"--pre-vote"}) {
    os::Command command{
        {"etcd", "--data-dir", directory_.GetPath() / data_directory, "--listen-client-urls",
         GetUrl(12379), "--advertise-client-urls", GetUrl(12379), "--listen-peer-urls",
         GetUrl(12380), "--initial-advertise-peer-urls", GetUrl(12380), "--initial-cluster",
         "default=" + GetUrl(12380), "--heartbeat-interval=10", "--election-timeout=100"}};
    command.arguments.insert(command.arguments.end(), options.begin(), options.end());
    server_ = os::StartDaemon(command, directory_.GetPath() / "log").value();
  }

  void StopServer() {
    EXPECT_TRUE(os::SendSignal(server_, SIGKILL).ok());
    EXPECT_TRUE(os::WaitForExit(server_, kTimeout));
  }

  void RestartServer(const std::string& option) {
    StopServer();
    StartServer("first", {option});
  }

  static std::string RunEtcdctl(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"env", "NO_PROXY=*", "etcdctl", "--endpoints", GetUrl(12379)});
    return os::RunCommand({arguments}).value();
  }

  static int64_t GetRaftIndex() {
    return nlohmann::json::parse(
        RunEtcdctl({"endpoint", "status", "--write-out=json"}))[0]["Status"]["raftIndex"];
  }

  static void SetSessionCap(Client& client, uint64_t cap) {
    const auto plan = [&](const store::ClusterState& state) {
      return store::PlanTenantSettings(state, TenantId{1}, {.session_cap = cap});
    };
    const auto state = client.ApplyChange(plan, kTimeout, {store::GetTenantKey(TenantId{1})});
    ASSERT_TRUE(state.ok()) << state.status();
    EXPECT_EQ((*state)->tenants.Find(TenantId{1})->settings.session_cap, cap);
  }

  store::TransactionResult Execute(const store::Transaction& transaction) {
    const auto promise = std::make_shared<std::promise<store::TransactionResult>>();
    auto future = promise->get_future();
    client_->Submit(transaction, [promise](auto result) { promise->set_value(std::move(result)); });
    return future.get();
  }

  void WaitForReadError(const std::string& text) {
    const auto check_error = [&] {
      const absl::Status status = client_->ReadState().status();
      return absl::StrContains(status.message(), text) ? absl::OkStatus()
                                                       : absl::UnavailableError(status.ToString());
    };
    EXPECT_EQ(os::RetryWhileUnavailable(kTimeout, 10ms, check_error), absl::OkStatus());
  }

  void StartWatch() {
    client_->StartWatch([this](store::ClusterStatePointer state) {
      const std::lock_guard lock(mutex_);
      watched_state_ = std::move(state);
      state_changed_.notify_all();
    });
  }

  bool WaitUntil(const std::function<bool(const store::ClusterState&)>& predicate) {
    std::unique_lock lock(mutex_);
    return state_changed_.wait_for(lock, kTimeout,
                                   [&] { return watched_state_ && predicate(*watched_state_); });
  }

  os::TemporaryDirectory directory_;
  os::ProcessIdentity server_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  store::ClusterStatePointer watched_state_;
  EventRecorder events_;
  std::unique_ptr<Client> client_ = Client::Create({{GetUrl(12379)}}, &events_).value();
};

TEST_F(ClientTest, TransactionsAgreeWithMemoryStore) {
  SetSessionCap(*client_, 1);
  store::MemoryStore model;
  model.Execute({.writes = {{"tenant", ""}}});
  const std::string binary_value(200'000, '\0');
  const std::vector<store::Transaction> transactions = {
      {.reads = {"a"}},
      {{{"a", 0, ""}}, {{"a", "0"}}, {"a"}},
      {{{"a", 0}}, {{"a", "1"}, {"b", binary_value}}, {"b", "c", "a"}},
      {{{"a", 0}}, {{"a", "2"}}, {"a"}},
      {{{"a", 3, "other"}}, {{"a", "3"}}},
      {{{"a", 3, "1"}, {"b", 3}}, {{"a", "4"}}, {"a"}}};
  for (const store::Transaction& transaction : transactions) {
    const auto expected = model.Execute(transaction);
    const auto actual = Execute(transaction);
    EXPECT_EQ(actual.outcome, expected.outcome);
    EXPECT_EQ(actual.revision, expected.revision);
    EXPECT_TRUE(actual.reads == expected.reads);
  }
}

TEST_F(ClientTest, OutcomeIsUnknownWhileServerIsPaused) {
  SetSessionCap(*client_, 1);
  ASSERT_TRUE(os::SendSignal(server_, SIGSTOP).ok());
  while (!os::IsStopped(server_)) std::this_thread::yield();
  EXPECT_EQ(Execute({.writes = {{"a", "1"}}}).outcome, store::Outcome::kUnknown);
  EXPECT_THAT(client_->ReadState(50ms).status().ToString(), ::testing::HasSubstr(GetUrl(12379)));
}

TEST_F(ClientTest, SkipsMemberThatRefusesConnections) {
  SetSessionCap(**Client::Create({{GetUrl(12381), GetUrl(12379)}}), 5);
}

TEST_F(ClientTest, WatchingClientKeepsAConnectionForEachSliceOfAShard) {
  constexpr uint16_t kSliceCount = 8;
  SetSessionCap(*client_, 1);
  const auto plan_slices = [](const store::ClusterState& /*state*/) {
    store::Transaction transaction;
    for (uint16_t id = 0; id < kSliceCount; ++id) {
      transaction.writes.push_back(store::EncodeRecord(store::SliceRecord{.id = SliceId{id}}));
    }
    return transaction;
  };
  ASSERT_TRUE(client_->ApplyChange(plan_slices, kTimeout).ok());
  StartWatch();
  const auto check_connections = [] {
    const std::string sockets =
        os::RunCommand({{"ss", "--tcp", "--no-header", "dst", GetAddress() + ":12379"}}).value();
    return std::ranges::count(sockets, '\n') >= kSliceCount ? absl::OkStatus()
                                                            : absl::UnavailableError(sockets);
  };
  EXPECT_EQ(os::RetryWhileUnavailable(kTimeout, 10ms, check_connections), absl::OkStatus());
}

TEST_F(ClientTest, ReadGoesThroughTheRaftLog) {
  SetSessionCap(*client_, 1);
  const int64_t raft_index = GetRaftIndex();
  EXPECT_EQ(Execute({.reads = {"a"}}).revision, 2);
  EXPECT_GT(GetRaftIndex(), raft_index);
}

TEST_F(ClientTest, ListingCanOmitTenants) {
  SetSessionCap(*client_, 1);
  Execute({.writes = {store::EncodeRecord(store::SliceRecord{})}});
  const auto state = client_->ReadState(kTimeout, ListingScope::kWithoutTenants).value();
  EXPECT_EQ(state->slices.size(), 1);
  EXPECT_EQ(state->tenants.size(), 0);
}

TEST_F(ClientTest, ExceededQuotaIsLoggedAndStillAllowsReads) {
  RestartServer("--quota-backend-bytes=200000");
  SetSessionCap(*client_, 1);
  EXPECT_EQ(Execute({.writes = {{"a", std::string(300'000, 'x')}}}).outcome,
            store::Outcome::kUnknown);
  EXPECT_THAT(events_.messages, ::testing::HasSubstr("database space exceeded"));
  EXPECT_EQ(Execute({.reads = {"a"}}).outcome, store::Outcome::kApplied);
}

TEST_F(ClientTest, ErrorNamesTheDisabledGateway) {
  RestartServer("--enable-grpc-gateway=false");
  WaitForReadError("enable-grpc-gateway");
}

TEST_F(ClientTest, ErrorNamesTheKeyUsageThatTheGatewayNeeds) {
  const std::string certificate = directory_.GetPath() / "server.crt";
  const std::string key = directory_.GetPath() / "server.key";
  ASSERT_TRUE(os::RunCommand({{"openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj",
                               "/CN=test", "-addext", "subjectAltName=IP:" + GetAddress(),
                               "-keyout", key, "-out", certificate}})
                  .ok());
  const std::string restricted_certificate = directory_.GetPath() / "restricted.crt";
  ASSERT_TRUE(
      os::RunCommand({{"openssl", "req", "-x509", "-key", key, "-subj", "/CN=etcd", "-CA",
                       certificate, "-CAkey", key, "-addext", "subjectAltName=IP:" + GetAddress(),
                       "-addext", "extendedKeyUsage=serverAuth", "-out", restricted_certificate}})
          .ok());
  const std::string url = fmt::format("https://{}:12379", GetAddress());
  StopServer();
  StartServer("second", {"--listen-client-urls=" + url, "--advertise-client-urls=" + url,
                         "--cert-file=" + restricted_certificate, "--key-file=" + key,
                         "--trusted-ca-file=" + certificate, "--client-cert-auth"});
  client_ = Client::Create({{url}, certificate, certificate, key}).value();
  WaitForReadError("clientAuth");
}

// Watches so many records that no scheduled listing happens within kTimeout.
class LargeStoreTest : public ClientTest {
 protected:
  void SetUp() override {
    SetSessionCap(*client_, 7);
    store::Transaction batch;
    for (uint16_t id = 1; id <= 2000; ++id) {
      batch.writes.push_back(store::EncodeRecord(store::ShardRegistration{.id = ShardId{id}}));
      batch.writes.push_back(store::EncodeRecord(store::TenantRecord{TenantId{id}, 2}));
      if (id % 50 != 0) continue;
      Write(std::exchange(batch, {}));
    }
    StartWatch();
    ASSERT_TRUE(WaitUntil([this](const auto& state) {
      initial_tenants_ = state.tenants;
      return true;
    }));
  }

  // Retries `transaction`, which has no condition, until etcd confirms it.
  store::Revision Write(const store::Transaction& transaction) {
    store::Revision revision = 0;
    const auto attempt = [&] {
      revision = Execute(transaction).revision;
      return revision != 0 ? absl::OkStatus() : absl::UnavailableError("unknown outcome");
    };
    EXPECT_EQ(os::RetryWhileUnavailable(kTimeout, 10ms, attempt), absl::OkStatus());
    return revision;
  }

  store::RecordTable<store::TenantRecord> initial_tenants_;
};

TEST_F(LargeStoreTest, InterruptedWatchResumesWithoutAListing) {
  StopServer();
  StartServer("first");
  Write({.writes = {store::EncodeRecord(store::SliceRecord{})}});
  ASSERT_TRUE(WaitUntil([this](const auto& state) {
    EXPECT_TRUE(state.tenants.SharesStorageWith(initial_tenants_));
    return state.slices.size() == 1;
  }));
}

TEST_F(LargeStoreTest, InterruptedWatchListsAgainAfterCompaction) {
  RunEtcdctl({"compact", std::to_string(Write({.writes = {{"a", "1"}}}))});
  StopServer();
  StartServer("first");
  EXPECT_TRUE(WaitUntil([this](const auto& state) {
    return !state.tenants.SharesStorageWith(initial_tenants_) && state.repairs.empty();
  }));
}

TEST_F(LargeStoreTest, InterruptedWatchListsAgainAfterDataLoss) {
  StopServer();
  StartServer("second");
  EXPECT_TRUE(WaitUntil([](const auto& state) { return state.repairs.size() == 4000; }));
}

TEST_F(LargeStoreTest, ListingHasBoundedPagesAtOneRevision) {
  HttpLoop loop({{GetUrl(12379)}});
  std::vector<store::KeyValue> listed;
  std::string covered_end(store::kKeyPrefix);
  const auto on_page = [&](const KeyRange& range, std::span<const store::KeyValue> entries) {
    EXPECT_EQ(range.start, std::exchange(covered_end, range.end));
    EXPECT_LE(entries.size(), 1000);
    listed.insert(listed.end(), entries.begin(), entries.end());
    Write({.writes = {store::EncodeRecord(store::TenantRecord{TenantId{999}, 3}),
                      store::EncodeRecord(store::TenantRecord{TenantId{9999}, 1})}});
  };
  std::promise<absl::StatusOr<store::Revision>> result;
  const KeyRange range = MakePrefixRange(store::kKeyPrefix);
  loop.ScheduleTask(0s, [&] {
    StartListing(loop, {0, {range}, kTimeout, on_page, [&](const auto& revision) {
                          result.set_value(revision);
                        }});
  });
  const store::Revision revision = result.get_future().get().value();
  EXPECT_EQ(covered_end, range.end);
  EXPECT_EQ(listed.size(), 4000);
  EXPECT_EQ(std::ranges::max(listed, {}, &store::KeyValue::revision).revision, revision);
}

TEST_F(LargeStoreTest, ChangeReadsOnlyTheTenantsThatItNames) {
  const auto state = client_->ApplyChange([](const auto&) { return store::Transaction(); },
                                          kTimeout, {store::GetTenantKey(TenantId{12})});
  EXPECT_EQ(state.value()->registrations.size(), 2000);
  EXPECT_EQ(state.value()->tenants.size(), 1);
  EXPECT_NE(state.value()->tenants.Find(TenantId{12}), nullptr);
}

TEST_F(ClientTest, WatchThatFallsBehindTheStoreListsAgain) {
  StartWatch();
  ASSERT_TRUE(WaitUntil([](const auto& state) { return state.revision == 1; }));
  Execute({.writes = {{"key outside the watched range", "1"}}});
  EXPECT_TRUE(WaitUntil([](const auto& state) { return state.revision == 2; }));
}

// To the watcher, a write outside its range looks like an event that etcd has lost.
TEST_F(ClientTest, WatchThatSkipsARevisionListsAgain) {
  SetSessionCap(*client_, 7);
  StartWatch();
  store::RecordTable<store::TenantRecord> initial_tenants;
  ASSERT_TRUE(WaitUntil([&](const auto& state) {
    initial_tenants = state.tenants;
    return true;
  }));
  Execute({.writes = {{"key outside the watched range", "1"}}});
  Execute({.writes = {store::EncodeRecord(store::SliceRecord{})}});
  EXPECT_TRUE(WaitUntil(
      [&](const auto& state) { return !state.tenants.SharesStorageWith(initial_tenants); }));
}

TEST_F(ClientTest, WatchSeesChangesAndDataLoss) {
  StartWatch();
  ASSERT_TRUE(WaitUntil([](const auto& state) { return state.tenants.size() == 0; }));
  SetSessionCap(*client_, 7);
  ASSERT_TRUE(WaitUntil([](const auto& state) { return state.tenants.size() == 1; }));
  StopServer();
  StartServer("second");
  EXPECT_TRUE(WaitUntil(
      [](const auto& state) { return state.repairs.size() == 1 && state.tenants.size() == 1; }));
}

}  // namespace
}  // namespace shardnat::etcd
