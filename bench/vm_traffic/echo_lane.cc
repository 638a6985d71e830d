#include "bench/vm_traffic/echo_lane.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "base/bytes.h"
#include "base/mix_bits.h"
#include "base/status.h"
#include "io/socket_address.h"
#include "os/clock.h"
#include "os/network_namespace.h"
#include "os/system_error.h"
#include "packet/headers.h"

namespace shardnat::bench {
namespace {

using os::CheckSystemCall;

constexpr size_t kHeadersSize = packet::ipv4::kMinHeaderSize + packet::udp::kHeaderSize;
constexpr Duration kReplyTimeout = 1s;
// Without a rate, the lane keeps this many datagrams in flight.
constexpr uint64_t kWindowSize = 8 * kLaneBatchSize;

absl::Status SetOption(int socket, int level, int option, int value) {
  return CheckSystemCall(setsockopt(socket, level, option, &value, sizeof(value)),
                         "cannot set the socket option {} of level {}", option, level);
}

// The start of each payload.
struct Request {
  uint64_t sequence;
  Time send_time;
};

// A server's reply has the peer and the local address with which its request was received.
struct MessageBatch {
  MessageBatch() { Reset(); }
  MessageBatch(const MessageBatch&) = delete;

  void Reset() {
    for (size_t index = 0; index < kLaneBatchSize; ++index) {
      vectors[index] = {payloads[index].data(), payloads[index].size()};
      messages[index].msg_hdr = {&peers[index],          sizeof(sockaddr_in),   &vectors[index], 1,
                                 controls[index].data(), controls[index].size()};
    }
  }
  size_t ReceiveMessages(int socket) {
    Reset();
    return std::max(recvmmsg(socket, messages.data(), kLaneBatchSize, MSG_DONTWAIT, nullptr), 0);
  }

  std::array<mmsghdr, kLaneBatchSize> messages{};
  std::array<iovec, kLaneBatchSize> vectors{};
  std::array<sockaddr_in, kLaneBatchSize> peers{};
  alignas(cmsghdr)
      std::array<std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))>, kLaneBatchSize> controls{};
  std::array<std::array<uint8_t, 2048>, kLaneBatchSize> payloads{};
};

// A flow is a socket of the VM and one of the servers' addresses.
class EchoLane {
 public:
  explicit EchoLane(const LaneSettings& settings)
      : settings_(settings), address_count_(settings.server_prefix.GetAddressCount()) {}

  absl::Status OpenSockets() {
    RETURN_IF_ERROR(os::RunInNetworkNamespace(settings_.server_namespace, [&] {
      RETURN_IF_ERROR(AddSocket());
      RETURN_IF_ERROR(SetOption(sockets_[0].Get(), SOL_IP, IP_PKTINFO, 1));
      sockaddr_in address{};
      socklen_t size = sizeof(address);
      getsockname(sockets_[0].Get(), reinterpret_cast<sockaddr*>(&address), &size);
      server_port_ = io::ToEndpoint(address).port;
      return absl::OkStatus();
    }));
    while (sockets_.size() <= GetSocketIndex(settings_.flow_count - 1)) {
      RETURN_IF_ERROR(AddSocket());
    }
    return absl::OkStatus();
  }

  absl::Status OpenFlows() {
    while (result_.sent_count < settings_.flow_count) {
      RETURN_IF_ERROR(SendRequests(result_.sent_count + 1));
      RETURN_IF_ERROR(WaitForReplies());
      if (result_.returned_count < result_.sent_count) {
        return MakeFailedPrecondition("flow {} got no reply", result_.returned_count);
      }
    }
    result_ = {};
    is_returned_.clear();
    return absl::OkStatus();
  }

  absl::StatusOr<LaneResult> RunTraffic() {
    // A thread that sleeps between rare datagrams is as idle as a real client.
    const int timeout_ms = settings_.rate > 0 && settings_.rate <= 500 ? 1 : 0;
    const Time start_time = os::ReadClock();
    for (Time now = start_time; now < start_time + settings_.duration; now = os::ReadClock()) {
      RETURN_IF_ERROR(SendRequests(settings_.rate > 0 ? settings_.GetDueCount(now - start_time)
                                                      : result_.returned_count + kWindowSize));
      RETURN_IF_ERROR(ReadSockets(timeout_ms));
    }
    RETURN_IF_ERROR(WaitForReplies());
    return std::move(result_);
  }

 private:
  // The server's socket has the index 0.
  size_t GetSocketIndex(uint64_t sequence) const {
    return 1 + sequence % settings_.flow_count / address_count_;
  }
  Endpoint GetServer(uint64_t sequence) const {
    const auto offset = static_cast<uint32_t>(sequence % settings_.flow_count % address_count_);
    return {{settings_.server_prefix.base.value + offset}, server_port_};
  }
  size_t GetPayloadSize(uint64_t sequence) const {
    const size_t mixed_size = MixBits(sequence) % 1000 < 604 ? 1400 : 64;
    return (settings_.packet_size != 0 ? settings_.packet_size : mixed_size) - kHeadersSize;
  }

  absl::Status AddSocket() {
    const int descriptor =
        sockets_.emplace_back(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)).Get();
    RETURN_IF_ERROR(CheckSystemCall(descriptor, "cannot open a UDP socket"));
    RETURN_IF_ERROR(SetOption(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20));
    // Otherwise path MTU discovery would cost the first large datagram of each flow.
    RETURN_IF_ERROR(SetOption(descriptor, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT));
    const sockaddr_in address = io::ToSocketAddress({});
    RETURN_IF_ERROR(CheckSystemCall(
        bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        "cannot bind a UDP socket"));
    epoll_event event{.events = EPOLLIN, .data = {.u64 = sockets_.size() - 1}};
    return CheckSystemCall(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event),
                           "cannot add a socket to epoll");
  }

  // Sends at most one batch from one socket, until `end_count` requests have been sent.
  absl::Status SendRequests(uint64_t end_count) {
    const size_t socket_index = GetSocketIndex(result_.sent_count);
    size_t count = 0;
    for (uint64_t sequence = result_.sent_count;
         sequence < end_count && count < kLaneBatchSize && GetSocketIndex(sequence) == socket_index;
         ++sequence, ++count) {
      requests_.peers[count] = io::ToSocketAddress(GetServer(sequence));
      requests_.vectors[count].iov_len = GetPayloadSize(sequence);
      requests_.messages[count].msg_hdr.msg_controllen = 0;
      StoreUnaligned(requests_.payloads[count].data(), Request{sequence, os::ReadClock()});
    }
    if (count == 0) return absl::OkStatus();
    const int sent_count =
        sendmmsg(sockets_[socket_index].Get(), requests_.messages.data(), count, 0);
    RETURN_IF_ERROR(CheckSystemCall(sent_count, "cannot send a request"));
    result_.sent_count += sent_count;
    is_returned_.resize(result_.sent_count);
    return absl::OkStatus();
  }

  absl::Status ReadSockets(int timeout_ms) {
    std::array<epoll_event, kLaneBatchSize> events{};
    const int event_count = epoll_wait(epoll_.Get(), events.data(), events.size(), timeout_ms);
    for (int index = 0; index < event_count; ++index) {
      const size_t socket_index = events[index].data.u64;
      RETURN_IF_ERROR(socket_index == 0 ? ReturnRequests() : ReadReplies(socket_index));
    }
    return absl::OkStatus();
  }

  absl::Status ReturnRequests() {
    const size_t count = received_.ReceiveMessages(sockets_[0].Get());
    for (size_t index = 0; index < count; ++index) {
      received_.vectors[index].iov_len = received_.messages[index].msg_len;
    }
    return CheckSystemCall(sendmmsg(sockets_[0].Get(), received_.messages.data(), count, 0),
                           "cannot send a reply");
  }

  absl::Status ReadReplies(size_t socket_index) {
    const size_t count = received_.ReceiveMessages(sockets_[socket_index].Get());
    const Time now = os::ReadClock();
    for (size_t index = 0; index < count; ++index) {
      const auto [sequence, send_time] = LoadUnaligned<Request>(received_.payloads[index].data());
      if (sequence >= result_.sent_count || GetSocketIndex(sequence) != socket_index ||
          GetServer(sequence) != io::ToEndpoint(received_.peers[index]) ||
          GetPayloadSize(sequence) != received_.messages[index].msg_len) {
        return MakeFailedPrecondition("the reply with the sequence number {} is wrong", sequence);
      }
      if (is_returned_[sequence]) continue;  // A replay can duplicate a datagram.
      is_returned_[sequence] = true;
      ++result_.returned_count;
      result_.round_trips.push_back(now - send_time);
    }
    return absl::OkStatus();
  }

  absl::Status WaitForReplies() {
    const Time deadline = os::ReadClock() + kReplyTimeout;
    while (result_.returned_count < result_.sent_count && os::ReadClock() < deadline) {
      RETURN_IF_ERROR(ReadSockets(/*timeout_ms=*/1));
    }
    return absl::OkStatus();
  }

  const LaneSettings& settings_;
  const uint64_t address_count_;
  const os::FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<os::FileDescriptor> sockets_;
  uint16_t server_port_ = 0;
  MessageBatch requests_;
  MessageBatch received_;
  std::vector<bool> is_returned_;  // By sequence number.
  LaneResult result_;
};

}  // namespace

absl::StatusOr<LaneResult> RunEchoLane(const LaneSettings& settings) {
  EchoLane lane(settings);
  RETURN_IF_ERROR(lane.OpenSockets());
  if (settings.opens_flows_first) RETURN_IF_ERROR(lane.OpenFlows());
  return lane.RunTraffic();
}

}  // namespace shardnat::bench
