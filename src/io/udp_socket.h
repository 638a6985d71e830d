#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

enum class SocketCounter : uint8_t {
  kSendBufferFull,  // Trains dropped because the socket's send buffer was full.
  kMtuExceeded,     // Datagrams dropped because they exceed the interface's MTU.
  kSendFailed,      // Trains dropped for another error, such as a missing route.
  kCount,
};
std::string_view GetName(SocketCounter counter);

// A bound, non-blocking UDP socket that sends with GSO, receives with GRO and never fragments.
class UdpSocket {
 public:
  static constexpr int kDefaultBufferBytes = 8 << 20;

  // Port 0 picks a free port. `buffer_bytes` applies to each direction; without CAP_NET_ADMIN the
  // kernel limits it to net.core.rmem_max and net.core.wmem_max.
  static absl::StatusOr<UdpSocket> Open(Endpoint local, int buffer_bytes = kDefaultBufferBytes);

  int GetDescriptor() const { return descriptor_.Get(); }
  Endpoint GetLocalEndpoint() const { return local_; }

  // The smaller of the two buffers that the kernel has granted, in the unit of `buffer_bytes`.
  int GetBufferBytes() const;

  // Makes a ReceiveBatch set Datagram::wait_time. The kernel then reads its clock for each packet
  // that the machine receives.
  void MeasureWaitTimes() const;

  // Keeps the kernel from merging its datagrams, so that a TC program sees each alone.
  void DisableGro() const;

  // Sends or drops each train. Ignores DatagramTrain::socket.
  void Send(std::span<const DatagramTrain> trains);

  // Adds the SocketCounter values and the kernel's "socket_receive_buffer_full".
  void AddDropCounters(CounterMap& total) const;

 private:
  UdpSocket(os::FileDescriptor descriptor, Endpoint local)
      : descriptor_(std::move(descriptor)), local_(local) {}

  absl::Status SetOptions(int buffer_bytes) const;
  // Returns how many of `headers` the kernel has accepted before the first error, which is in
  // errno.
  size_t SendUntilError(std::span<mmsghdr> headers);
  void SendWithoutGso(const DatagramTrain& train);
  void CountSendError();

  os::FileDescriptor descriptor_;
  Endpoint local_;
  Counters<SocketCounter> counters_;
};

// The address from which this machine sends to `destination`.
absl::StatusOr<Ipv4Address> FindSourceAddress(Endpoint destination);

// The buffers for one recvmmsg() call. All sockets of a thread can share one.
class ReceiveBatch {
 public:
  ReceiveBatch();

  // Replaces the batch with datagrams from `socket`, labeled with `socket_index`.
  InputState ReadSocket(const UdpSocket& socket, SocketIndex socket_index);
  std::span<const Datagram> GetDatagrams() const { return datagrams_; }

 private:
  static constexpr size_t kMessageCount = 64;

  struct Message {
    sockaddr_in source;
    iovec vector;
    alignas(cmsghdr)
        std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
    std::array<uint8_t, 65'536> payload;
  };

  void ResetHeader(size_t index);
  void AddDatagrams(size_t index, SocketIndex socket_index);

  std::unique_ptr<Message[]> messages_;
  std::array<mmsghdr, kMessageCount> headers_{};
  std::vector<Datagram> datagrams_;
};

// The sockets of one NodeCore.
class UdpTransport final : public DatagramSender {
 public:
  // Binds the primary socket to endpoints[0] and, if present, the secondary one to endpoints[1].
  static absl::StatusOr<std::unique_ptr<UdpTransport>> Open(
      const std::vector<Endpoint>& endpoints, int buffer_bytes = UdpSocket::kDefaultBufferBytes);

  explicit UdpTransport(std::vector<UdpSocket> sockets) : sockets_(std::move(sockets)) {}

  void Send(std::span<const DatagramTrain> trains) override;

  // Indexed by SocketIndex.
  std::span<const UdpSocket> GetSockets() const { return sockets_; }
  void AddDropCounters(CounterMap& total) const;

 private:
  UdpSocket& SelectSocket(const DatagramTrain& train);

  std::vector<UdpSocket> sockets_;
};

}  // namespace shardnat::io
