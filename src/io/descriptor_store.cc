#include "io/descriptor_store.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <iterator>
#include <utility>

#include "absl/time/time.h"
#include "base/bytes.h"
#include "base/check.h"
#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

using os::FileDescriptor;

constexpr size_t kMaxDescriptorsPerMessage = 253;  // SCM_MAX_FD.
constexpr int kSocketType = SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kHandoverTimeoutMs = 5000;
constexpr int kStateRetentionMs = 60'000;
constexpr Duration kTimerRestartInterval = 10ms;

// A message of one byte with room for `descriptor_count` descriptors.
struct DescriptorMessage {
  explicit DescriptorMessage(size_t descriptor_count) {
    header.msg_controllen = CMSG_SPACE(descriptor_count * sizeof(int));
  }

  uint8_t payload = 0;
  iovec vector{&payload, sizeof(payload)};
  alignas(
      cmsghdr) std::array<uint8_t, CMSG_SPACE(kMaxDescriptorsPerMessage * sizeof(int))> control{};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data()};
};

ssize_t SendDescriptors(int socket, std::span<const int> descriptors) {
  DescriptorMessage message(descriptors.size());
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  return sendmsg(socket, &message.header, MSG_NOSIGNAL);
}

// Reads all waiting messages.
std::vector<FileDescriptor> ReceiveDescriptors(const FileDescriptor& socket) {
  std::vector<FileDescriptor> descriptors;
  while (true) {
    DescriptorMessage message(kMaxDescriptorsPerMessage);
    if (recvmsg(socket.Get(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return descriptors;
    const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    for (size_t offset = 0; control != nullptr && CMSG_LEN(offset) < control->cmsg_len;
         offset += sizeof(int)) {
      descriptors.emplace_back(LoadUnaligned<int>(CMSG_DATA(control) + offset));
    }
  }
}

// Calls bind() or connect() with the abstract address of the store `name`.
int UseAddress(auto function, const FileDescriptor& socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  return function(socket.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

// An abstract address has no permissions.
bool HasPeerOfSameUser(const FileDescriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(connection.Get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

bool WaitUntilReadable(int descriptor, int timeout_ms) {
  pollfd event{descriptor, POLLIN};
  return poll(&event, 1, timeout_ms) > 0;
}

void RestartTimer(int timer, Duration duration) {
  const itimerspec setting{.it_value = absl::ToTimespec(absl::FromChrono(duration))};
  SHARDNAT_CHECK(timerfd_settime(timer, 0, &setting, nullptr) == 0);
}

// The parent may have other threads, so the child only makes system calls.
[[noreturn]] void RunChild(int parent, int listener, int reader, int expiry_timer, int state_file) {
  prctl(PR_SET_NAME, "shardnat-store");
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);  // The parent blocks SIGTERM.
  std::array kept_descriptors = {parent, listener, reader, expiry_timer, state_file};
  std::ranges::sort(kept_descriptors);
  int first_unused = 0;
  for (const int descriptor : kept_descriptors) {
    if (descriptor > first_unused) close_range(first_unused, descriptor - 1, 0);
    first_unused = descriptor + 1;
  }
  closefrom(first_unused);

  std::array<pollfd, 2> events = {{{parent, POLLIN}, {listener, POLLIN}}};
  while (!WaitUntilReadable(parent, 0)) {
    if (events[1].revents != 0) close(accept(listener, nullptr, nullptr));
    poll(events.data(), events.size(), -1);
  }
  events[0].fd = expiry_timer;
  poll(events.data(), events.size(), -1);
  // A successor that finds no store must find the ports and devices free, so they are closed first.
  const bool is_expired = WaitUntilReadable(expiry_timer, 0);
  if (is_expired) close(reader);
  WaitUntilReadable(listener, kStateRetentionMs);
  const FileDescriptor connection(accept(listener, nullptr, nullptr));
  close(listener);  // The successor starts a store of the same name.
  const std::array descriptors = {reader, state_file};
  if (HasPeerOfSameUser(connection)) {
    SendDescriptors(connection.Get(), std::span(descriptors).subspan(is_expired ? 1 : 0));
  }
  _exit(0);
}

}  // namespace

std::vector<FileDescriptor> DescriptorStore::TakeDescriptors(std::string_view name) {
  const FileDescriptor connection(socket(AF_UNIX, kSocketType, 0));
  if (UseAddress(connect, connection, name) != 0 || !HasPeerOfSameUser(connection)) return {};
  WaitUntilReadable(connection.Get(), kHandoverTimeoutMs);
  std::vector<FileDescriptor> descriptors;
  for (FileDescriptor& descriptor : ReceiveDescriptors(connection)) {
    if (isfdtype(descriptor.Get(), S_IFSOCK) == 1) {
      std::ranges::move(ReceiveDescriptors(descriptor), std::back_inserter(descriptors));
    } else {
      descriptors.push_back(std::move(descriptor));
    }
  }
  return descriptors;
}

absl::StatusOr<DescriptorStore> DescriptorStore::Start(std::string_view name, int state_file) {
  const auto check = [&](int result) {
    return os::CheckSystemCall(result, "cannot start the descriptor store {}", name);
  };
  std::array<int, 2> sockets{};
  RETURN_IF_ERROR(check(socketpair(AF_UNIX, kSocketType, 0, sockets.data())));
  DescriptorStore store(sockets[0], sockets[1]);
  const FileDescriptor listener(socket(AF_UNIX, kSocketType, 0));
  RETURN_IF_ERROR(check(UseAddress(bind, listener, name)));
  RETURN_IF_ERROR(check(listen(listener.Get(), 1)));
  const FileDescriptor parent(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  RETURN_IF_ERROR(check(parent.Get()));
  store.expiry_timer_ = FileDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  RETURN_IF_ERROR(check(store.expiry_timer_.Get()));
  RestartTimer(store.expiry_timer_.Get(), 1ns);
  const pid_t child = fork();
  if (child == 0)
    RunChild(parent.Get(), listener.Get(), store.reader_.Get(), store.expiry_timer_.Get(),
             state_file);
  RETURN_IF_ERROR(check(child));
  return store;
}

absl::Status DescriptorStore::SetDescriptors(std::span<const int> descriptors) const {
  ReceiveDescriptors(reader_);
  while (!descriptors.empty()) {
    const size_t count = std::min(descriptors.size(), kMaxDescriptorsPerMessage);
    RETURN_IF_ERROR(os::CheckSystemCall(SendDescriptors(writer_.Get(), descriptors.first(count)),
                                        "cannot store {} descriptors", descriptors.size()));
    descriptors = descriptors.subspan(count);
  }
  return absl::OkStatus();
}

void DescriptorStore::SetExpiry(Duration retention) {
  if (std::exchange(retention_, retention) == retention) return;
  timer_thread_ = {};
  RestartTimer(expiry_timer_.Get(), retention);
  timer_thread_ =
      std::jthread([timer = expiry_timer_.Get(), retention](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          RestartTimer(timer, retention);
          std::this_thread::sleep_for(kTimerRestartInterval);
        }
      });
}

}  // namespace shardnat::io
