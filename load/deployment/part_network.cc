#include "load/deployment/part_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/bytes.h"
#include "base/status.h"
#include "os/polling.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

constexpr int kInterruptPollMs = 100;
constexpr int kClockSampleCount = 16;
constexpr uint64_t kMaxMessageSize = uint64_t{1} << 34;

void SetOption(const os::FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.Get(), level, name, &value, sizeof(value));
}

// An accepted socket inherits these options. Its calls block for at most a second.
os::FileDescriptor OpenStreamSocket() {
  constexpr int kKeepaliveIntervalS = 5;
  constexpr timeval kTimeout{.tv_sec = 1};
  os::FileDescriptor stream(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  SetOption(stream, SOL_SOCKET, SO_REUSEADDR, 1);
  SetOption(stream, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(stream, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
  SetOption(stream, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  SetOption(stream, IPPROTO_TCP, TCP_NODELAY, 1);
  for (const int name : {SO_SNDTIMEO, SO_RCVTIMEO})
    setsockopt(stream.Get(), SOL_SOCKET, name, &kTimeout, sizeof(kTimeout));
  return stream;
}

sockaddr_in MakeSocketAddress(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address.value)}};
}

// Calls `move_bytes` with the part of `size` and `body` that follows the first `count` bytes, and
// adds its result to `count`. Returns false if the connection has ended.
template <typename Byte, typename MoveBytes>
bool MoveMessageBytes(Byte* size, std::span<Byte> body, size_t& count,
                      const MoveBytes& move_bytes) {
  const ssize_t result =
      move_bytes(count < sizeof(uint64_t) ? std::span(size, sizeof(uint64_t)).subspan(count)
                                          : body.subspan(count - sizeof(uint64_t)));
  count += std::max<ssize_t>(result, 0);
  return result > 0 || (result < 0 && (errno == EAGAIN || errno == EINTR));
}

}  // namespace

absl::StatusOr<std::unique_ptr<PartNetwork>> PartNetwork::Connect(Config config) {
  std::unique_ptr<PartNetwork> network(new PartNetwork(std::move(config)));
  const Endpoint endpoint = network->config_.endpoints.at(network->GetIndex());
  const sockaddr_in address = MakeSocketAddress(endpoint);
  const os::FileDescriptor listener = OpenStreamSocket();
  RETURN_IF_ERROR(os::CheckSystemCall(
      bind(listener.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0
          ? -1
          : listen(listener.Get(), SOMAXCONN),
      "cannot listen on {}", ToString(endpoint)));
  for (size_t part = 0; part < network->GetCount(); ++part) {
    if (part == network->GetIndex()) continue;
    RETURN_IF_ERROR(
        os::RetryWhileUnavailable(network->config_.connect_timeout, kInterruptPollMs * 1ms, [&] {
          if (network->config_.is_interrupted()) return absl::CancelledError("interrupted");
          if (part < network->GetIndex()) return network->ConnectToPart(part);
          while (network->sockets_[part].Get() < 0) {
            if (network->AcceptPart(listener).ok()) continue;
            return MakeError(absl::StatusCode::kUnavailable, "part {} has not connected", part);
          }
          return absl::OkStatus();
        }));
  }
  return network;
}

absl::Status PartNetwork::ConnectToPart(size_t part) {
  const sockaddr_in address = MakeSocketAddress(config_.endpoints[part]);
  const uint64_t index = GetIndex();
  os::FileDescriptor stream = OpenStreamSocket();
  if (connect(stream.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0 ||
      send(stream.Get(), &index, sizeof(index), MSG_NOSIGNAL) != sizeof(index)) {
    return MakeError(absl::StatusCode::kUnavailable, "part {} does not listen on {}", part,
                     ToString(config_.endpoints[part]));
  }
  sockets_[part] = std::move(stream);
  return absl::OkStatus();
}

absl::Status PartNetwork::AcceptPart(const os::FileDescriptor& listener) {
  os::FileDescriptor stream(accept4(listener.Get(), nullptr, nullptr, SOCK_CLOEXEC));
  RETURN_IF_ERROR(os::CheckSystemCall(stream.Get(), "cannot accept a connection"));
  uint64_t part = 0;
  if (recv(stream.Get(), &part, sizeof(part), MSG_WAITALL) == sizeof(part) && part > GetIndex() &&
      part < GetCount()) {
    sockets_[part] = std::move(stream);
  }
  return absl::OkStatus();
}

absl::Status PartNetwork::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

absl::Status PartNetwork::CheckConnections() const {
  for (size_t part = 0; part < GetCount(); ++part) {
    pollfd event{.fd = sockets_[part].Get(), .events = POLLRDHUP};
    if (poll(&event, 1, 0) > 0) return DescribeLostPart(part);
  }
  return GetStatus();
}

std::vector<std::string> PartNetwork::ExchangeMessages(std::vector<std::string> messages) {
  std::vector<std::string> replies(GetCount());
  std::vector<Transfer> transfers;
  for (size_t part = 0; part < GetCount(); ++part) {
    if (part != GetIndex()) transfers.push_back({part, &messages[part], &replies[part]});
  }
  if (!CompleteTransfers(std::move(transfers))) replies.assign(GetCount(), "");
  replies[GetIndex()] = std::move(messages[GetIndex()]);
  return replies;
}

std::vector<ClockOffset> PartNetwork::MeasureClocks() {
  std::vector<ClockOffset> offsets;
  if (IsCoordinator()) {
    offsets.emplace_back();
    for (size_t part = 1; part < GetCount(); ++part) offsets.push_back(MeasureClockOf(part));
  }
  for (int count = 0; !IsCoordinator() && count < kClockSampleCount; ++count) {
    std::string message;
    CompleteTransfers({{.input = &message}});
    const Time now = config_.read_clock();
    message.assign(reinterpret_cast<const char*>(&now), sizeof(now));
    CompleteTransfers({{.output = &message}});
  }
  offsets = GatherRows(offsets);
  offsets.resize(GetCount());
  return offsets;
}

// The part read its clock at some time within the round trip, so the shortest one counts.
ClockOffset PartNetwork::MeasureClockOf(size_t part) {
  ClockOffset offset{.max_error = Duration::max()};
  for (int count = 0; count < kClockSampleCount; ++count) {
    const std::string request;
    std::string reply;
    const Time start = config_.read_clock();
    if (!CompleteTransfers({{part, &request, &reply}}) || reply.size() != sizeof(Time)) return {};
    const Duration error = (config_.read_clock() - start) / 2;
    const auto time = LoadUnaligned<Time>(reinterpret_cast<const uint8_t*>(reply.data()));
    if (error < offset.max_error) offset = {time - (start + error), error};
  }
  return offset;
}

bool PartNetwork::CompleteTransfers(std::vector<Transfer> transfers) {
  absl::Status status = GetStatus();
  while (status.ok() && !transfers.empty()) {
    std::vector<pollfd> events;
    events.reserve(transfers.size());
    for (const Transfer& transfer : transfers) {
      events.push_back({sockets_[transfer.part].Get(),
                        static_cast<int16_t>((transfer.output != nullptr ? POLLOUT : 0) |
                                             (transfer.input != nullptr ? POLLIN : 0))});
    }
    poll(events.data(), events.size(), kInterruptPollMs);
    for (size_t index = 0; index < transfers.size(); ++index) {
      if (events[index].revents != 0 && !AdvanceTransfer(transfers[index]))
        status.Update(DescribeLostPart(transfers[index].part));
    }
    std::erase_if(transfers, [](const Transfer& transfer) {
      return transfer.output == nullptr && transfer.input == nullptr;
    });
    if (config_.is_interrupted()) status = absl::CancelledError("interrupted");
  }
  const std::lock_guard lock(mutex_);
  status_ = status;
  return status.ok();
}

bool PartNetwork::AdvanceTransfer(Transfer& transfer) {
  const int stream = sockets_[transfer.part].Get();
  if (transfer.output != nullptr) {
    const uint64_t size = transfer.output->size();
    if (!MoveMessageBytes(reinterpret_cast<const char*>(&size), std::span(*transfer.output),
                          transfer.sent_count, [stream](std::span<const char> bytes) {
                            return send(stream, bytes.data(), bytes.size(),
                                        MSG_DONTWAIT | MSG_NOSIGNAL);
                          })) {
      return false;
    }
    if (transfer.sent_count == sizeof(size) + size) transfer.output = nullptr;
  }
  if (transfer.input == nullptr) return true;
  uint64_t& size = transfer.input_size;
  if (!MoveMessageBytes(reinterpret_cast<char*>(&size), std::span(*transfer.input),
                        transfer.received_count,
                        [stream](std::span<char> bytes) {
                          return recv(stream, bytes.data(), bytes.size(), MSG_DONTWAIT);
                        }) ||
      size > kMaxMessageSize) {
    return false;
  }
  if (transfer.received_count == sizeof(size)) transfer.input->resize(size);
  if (transfer.received_count == sizeof(size) + size) transfer.input = nullptr;
  return true;
}

absl::Status PartNetwork::DescribeLostPart(size_t part) const {
  return MakeError(absl::StatusCode::kAborted, "part {} at {} has left the run; see its output",
                   part, ToString(config_.endpoints[part]));
}

}  // namespace shardnat::load
