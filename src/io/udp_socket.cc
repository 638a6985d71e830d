#include "io/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "base/ids.h"
#include "io/socket_address.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

constexpr size_t kTrainsPerCall = 64;

struct OutgoingMessage {
  sockaddr_in destination;
  iovec vector;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control;
};

os::FileDescriptor CreateSocket() {
  return os::FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Returns 0.0.0.0:0 unless `descriptor` is a bound socket.
Endpoint ReadLocalEndpoint(const os::FileDescriptor& descriptor) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(descriptor.Get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ToEndpoint(address);
}

int SetOption(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value));
}

int GetOption(int descriptor, int name) {
  int value = 0;
  socklen_t size = sizeof(value);
  getsockopt(descriptor, SOL_SOCKET, name, &value, &size);
  return value;
}

std::array<uint32_t, SK_MEMINFO_VARS> ReadMemoryInfo(int descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values;
}

int SetBufferSize(int descriptor, int privileged_option, int option, int byte_count) {
  if (SetOption(descriptor, SOL_SOCKET, privileged_option, byte_count) == 0) return 0;
  return SetOption(descriptor, SOL_SOCKET, option, byte_count);
}

msghdr BuildHeader(const DatagramTrain& train, OutgoingMessage& message) {
  message = {.destination = ToSocketAddress(train.destination),
             .vector = {const_cast<uint8_t*>(train.bytes.data()), train.bytes.size()}};
  msghdr header = {.msg_name = &message.destination,
                   .msg_namelen = sizeof(message.destination),
                   .msg_iov = &message.vector,
                   .msg_iovlen = 1};
  if (train.bytes.size() > train.segment_size) {
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    control->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    StoreUnaligned(CMSG_DATA(control), train.segment_size);
  }
  return header;
}

template <typename Value>
std::optional<Value> FindControlValue(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      return LoadUnaligned<Value>(CMSG_DATA(control));
    }
  }
  return std::nullopt;
}

// The kernel's timestamps are on CLOCK_REALTIME, so a step of that clock can falsify one batch.
Duration GetWaitTime(msghdr& header) {
  const auto arrival = FindControlValue<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!arrival) return {};
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch() -
                                std::chrono::seconds(arrival->tv_sec) - Duration(arrival->tv_nsec),
                            {});
}

}  // namespace

std::string_view GetName(SocketCounter counter) {
  constexpr std::array kNames = {"socket_send_buffer_full", "socket_mtu_exceeded",
                                 "socket_send_failed"};
  static_assert(kNames.size() == ToNumber(SocketCounter::kCount));
  return kNames[ToNumber(counter)];
}

absl::StatusOr<Ipv4Address> FindSourceAddress(Endpoint destination) {
  const os::FileDescriptor descriptor = CreateSocket();
  const sockaddr_in address = ToSocketAddress(destination);
  RETURN_IF_ERROR(os::CheckSystemCall(
      connect(descriptor.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot find a route to {}", ToString(destination.address)));
  return ReadLocalEndpoint(descriptor).address;
}

absl::StatusOr<UdpSocket> UdpSocket::Open(Endpoint local, int buffer_bytes) {
  UdpSocket socket(CreateSocket(), local);
  RETURN_IF_ERROR(os::CheckSystemCall(socket.GetDescriptor(), "cannot create a UDP socket for {}",
                                      ToString(local)));
  RETURN_IF_ERROR(socket.SetOptions(buffer_bytes));
  const sockaddr_in address = ToSocketAddress(local);
  RETURN_IF_ERROR(os::CheckSystemCall(
      bind(socket.GetDescriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "cannot bind a UDP socket to {}", ToString(local)));
  socket.local_ = ReadLocalEndpoint(socket.descriptor_);
  return socket;
}

absl::Status UdpSocket::SetOptions(int buffer_bytes) const {
  const int descriptor = descriptor_.Get();
  RETURN_IF_ERROR(
      os::CheckSystemCall(SetOption(descriptor, SOL_UDP, UDP_GRO, 1), "cannot enable UDP_GRO"));
  // Sets DF and ignores path MTU updates, which unauthenticated ICMP errors could lower.
  RETURN_IF_ERROR(
      os::CheckSystemCall(SetOption(descriptor, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE),
                          "cannot set IP_MTU_DISCOVER"));
  RETURN_IF_ERROR(
      os::CheckSystemCall(SetBufferSize(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, buffer_bytes),
                          "cannot set SO_RCVBUF to {}", buffer_bytes));
  RETURN_IF_ERROR(
      os::CheckSystemCall(SetBufferSize(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes),
                          "cannot set SO_SNDBUF to {}", buffer_bytes));
  return absl::OkStatus();
}

int UdpSocket::GetBufferBytes() const {
  // The kernel doubles the requested size to allow for its own overhead.
  return std::min(GetOption(descriptor_.Get(), SO_RCVBUF),
                  GetOption(descriptor_.Get(), SO_SNDBUF)) /
         2;
}

void UdpSocket::DisableGro() const {
  SHARDNAT_CHECK(SetOption(descriptor_.Get(), SOL_UDP, UDP_GRO, 0) == 0);
}

void UdpSocket::MeasureWaitTimes() const {
  SHARDNAT_CHECK(SetOption(descriptor_.Get(), SOL_SOCKET, SO_TIMESTAMPNS, 1) == 0);
}

void UdpSocket::Send(std::span<const DatagramTrain> trains) {
  std::array<OutgoingMessage, kTrainsPerCall> messages;
  std::array<mmsghdr, kTrainsPerCall> headers;
  while (!trains.empty()) {
    const size_t train_count = std::min(trains.size(), kTrainsPerCall);
    for (size_t index = 0; index < train_count; ++index) {
      headers[index] = {BuildHeader(trains[index], messages[index]), 0};
    }
    for (size_t index = 0; index < train_count; ++index) {
      index += SendUntilError({&headers[index], train_count - index});
      if (index == train_count) break;
      // The kernel refuses GSO on an IPsec route and, in Linux 6.1, without checksum offload.
      // After EMSGSIZE, the train's last datagram may still fit in the MTU.
      const bool uses_gso = headers[index].msg_hdr.msg_control != nullptr;
      if (uses_gso && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
        SendWithoutGso(trains[index]);
      } else {
        CountSendError();
      }
    }
    trains = trains.subspan(train_count);
  }
}

size_t UdpSocket::SendUntilError(std::span<mmsghdr> headers) {
  size_t sent_count = 0;
  // A call that has sent some messages does not report the error of the next one.
  while (sent_count < headers.size()) {
    const int result =
        sendmmsg(descriptor_.Get(), &headers[sent_count], headers.size() - sent_count, 0);
    if (result <= 0) break;
    sent_count += result;
  }
  return sent_count;
}

void UdpSocket::SendWithoutGso(const DatagramTrain& train) {
  std::array<OutgoingMessage, DatagramTrain::kMaxSegmentCount> messages;
  std::array<mmsghdr, DatagramTrain::kMaxSegmentCount> headers;
  size_t count = 0;
  DatagramTrain datagram = train;
  for (Bytes remaining = train.bytes; !remaining.empty(); ++count) {
    datagram.bytes = remaining.first(std::min<size_t>(train.segment_size, remaining.size()));
    remaining = remaining.subspan(datagram.bytes.size());
    headers.at(count) = {BuildHeader(datagram, messages.at(count)), 0};
  }
  for (size_t index = 0; index < count; ++index) {
    index += SendUntilError({&headers[index], count - index});
    if (index < count) CountSendError();
  }
}

void UdpSocket::CountSendError() {
  if (errno == EAGAIN) return counters_.Add(SocketCounter::kSendBufferFull);
  counters_.Add(errno == EMSGSIZE ? SocketCounter::kMtuExceeded : SocketCounter::kSendFailed);
}

void UdpSocket::AddDropCounters(CounterMap& total) const {
  counters_.AddTo(total);
  total["socket_receive_buffer_full"] += ReadMemoryInfo(descriptor_.Get())[SK_MEMINFO_DROPS];
}

// The payloads stay uninitialized, so that only the pages in use become resident.
ReceiveBatch::ReceiveBatch() : messages_(new Message[kMessageCount]) {
  for (size_t index = 0; index < kMessageCount; ++index) ResetHeader(index);
}

void ReceiveBatch::ResetHeader(size_t index) {
  Message& message = messages_[index];
  message.vector = {message.payload.data(), message.payload.size()};
  headers_[index].msg_hdr = {.msg_name = &message.source,
                             .msg_namelen = sizeof(message.source),
                             .msg_iov = &message.vector,
                             .msg_iovlen = 1,
                             .msg_control = message.control.data(),
                             .msg_controllen = message.control.size()};
}

InputState ReceiveBatch::ReadSocket(const UdpSocket& socket, SocketIndex socket_index) {
  datagrams_.clear();
  const size_t count =
      std::max(0, recvmmsg(socket.GetDescriptor(), headers_.data(), kMessageCount, 0, nullptr));
  for (size_t index = 0; index < count; ++index) AddDatagrams(index, socket_index);
  return count < kMessageCount ? InputState::kDrained : InputState::kBacklogged;
}

void ReceiveBatch::AddDatagrams(size_t index, SocketIndex socket_index) {
  const Endpoint source = ToEndpoint(messages_[index].source);
  msghdr& header = headers_[index].msg_hdr;
  // The size of the datagrams that GRO has coalesced.
  const size_t segment_size =
      FindControlValue<int>(header, SOL_UDP, UDP_GRO).value_or(headers_[index].msg_len);
  const Duration wait_time = GetWaitTime(header);
  MutableBytes remaining(messages_[index].payload.data(), headers_[index].msg_len);
  while (!remaining.empty()) {
    const size_t size = std::min(segment_size, remaining.size());
    datagrams_.push_back({source, socket_index, remaining.first(size), wait_time});
    remaining = remaining.subspan(size);
  }
  ResetHeader(index);
}

absl::StatusOr<std::unique_ptr<UdpTransport>> UdpTransport::Open(
    const std::vector<Endpoint>& endpoints, int buffer_bytes) {
  std::vector<UdpSocket> sockets;
  for (const Endpoint endpoint : endpoints) {
    ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::Open(endpoint, buffer_bytes));
    sockets.push_back(std::move(socket));
  }
  return std::make_unique<UdpTransport>(std::move(sockets));
}

UdpSocket& UdpTransport::SelectSocket(const DatagramTrain& train) {
  return sockets_.at(ToNumber(train.socket));
}

void UdpTransport::Send(std::span<const DatagramTrain> trains) {
  while (!trains.empty()) {
    UdpSocket& socket = SelectSocket(trains.front());
    size_t train_count = 1;
    while (train_count < trains.size() && &SelectSocket(trains[train_count]) == &socket)
      ++train_count;
    socket.Send(trains.first(train_count));
    trains = trains.subspan(train_count);
  }
}

void UdpTransport::AddDropCounters(CounterMap& total) const {
  for (const UdpSocket& socket : sockets_) socket.AddDropCounters(total);
}

}  // namespace shardnat::io
