// The client against a member that answers every request, but late.

#include <arpa/inet.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "base/check.h"
#include "etcd/client.h"

namespace shardnat::etcd {
namespace {

// Holds no key, and so rejects every transaction and lists nothing.
class SlowMember {
 public:
  explicit SlowMember(Duration latency) : latency_(latency) {
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    socklen_t size = sizeof(address_);
    SHARDNAT_CHECK(bind(listener_, address, size) == 0 && listen(listener_, SOMAXCONN) == 0 &&
                   getsockname(listener_, address, &size) == 0);
    acceptor_ = std::jthread([this] {
      std::vector<std::jthread> responders;
      for (int connection = 0; (connection = accept(listener_, nullptr, nullptr)) >= 0;) {
        responders.emplace_back([this, connection] { AnswerRequest(connection); });
      }
    });
  }
  ~SlowMember() {
    shutdown(listener_, SHUT_RDWR);
    acceptor_.join();
    close(listener_);
  }

  std::string GetUrl() const {
    return fmt::format("http://127.0.0.1:{}", ntohs(address_.sin_port));
  }

 private:
  void AnswerRequest(int connection) const {
    constexpr std::string_view kResponse =
        "HTTP/1.0 200 OK\r\n\r\n{\"header\":{\"revision\":\"1\"}}";
    std::this_thread::sleep_for(latency_);
    send(connection, kResponse.data(), kResponse.size(), MSG_NOSIGNAL);
    shutdown(connection, SHUT_WR);
    // Closing with unread data would reset the connection.
    std::array<char, 4096> request{};
    while (read(connection, request.data(), request.size()) > 0) {
    }
    close(connection);
  }

  const Duration latency_;
  const int listener_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::jthread acceptor_;
};

class SlowMemberTest : public ::testing::Test {
 protected:
  static constexpr int kMaxAttemptCount = 8;

  // Returns whether `attempt` has succeeded.
  static bool RetryRequest(const std::function<bool()>& attempt) {
    for (int count = 0; count < kMaxAttemptCount; ++count) {
      if (attempt()) return true;
    }
    return false;
  }

  SlowMember member_{1200ms};
  std::unique_ptr<Client> client_ = Client::Create({{member_.GetUrl(), member_.GetUrl()}}).value();
};

TEST_F(SlowMemberTest, TransactionGetsAnOutcome) {
  EXPECT_TRUE(RetryRequest([&] {
    const auto outcome = std::make_shared<std::promise<store::Outcome>>();
    client_->Submit({}, [outcome](const auto& result) { outcome->set_value(result.outcome); });
    return outcome->get_future().get() != store::Outcome::kUnknown;
  }));
}

TEST_F(SlowMemberTest, ReadSucceeds) {
  EXPECT_TRUE(RetryRequest([&] { return client_->ReadState(600ms).ok(); }));
  EXPECT_TRUE(client_->ListFailedMembers(600ms).empty());
}

TEST_F(SlowMemberTest, WatchGetsItsFirstState) {
  client_->StartWatch([](const store::ClusterStatePointer&) {});
  EXPECT_EQ(client_->WaitForWatch(/*revision=*/1, 15s).status(), absl::OkStatus());
}

}  // namespace
}  // namespace shardnat::etcd
