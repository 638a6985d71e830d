#include "io/netlink_socket.h"

#include <poll.h>

#include "os/system_error.h"

namespace shardnat::io {
namespace {

int CallHandler(const nlmsghdr* message, void* handler) {
  if (const auto& function = *static_cast<NetlinkSocket::ReplyHandler*>(handler))
    function(*message);
  return MNL_CB_OK;
}

}  // namespace

absl::StatusOr<NetlinkSocket> NetlinkSocket::Open(int protocol) {
  NetlinkSocket netlink;
  netlink.socket_.reset(mnl_socket_open2(protocol, SOCK_CLOEXEC));
  if (netlink.socket_ == nullptr) {
    return absl::ErrnoToStatus(errno, "cannot create a netlink socket");
  }
  // Makes the kernel apply the filters of a dump.
  int is_strict = 1;
  RETURN_IF_ERROR(
      os::CheckSystemCall(mnl_socket_setsockopt(netlink.socket_.get(), NETLINK_GET_STRICT_CHK,
                                                &is_strict, sizeof(is_strict)),
                          "cannot set NETLINK_GET_STRICT_CHK"));
  return netlink;
}

absl::Status NetlinkSocket::SendRequest(std::string_view error_context, ReplyHandler handler) {
  const auto* request = reinterpret_cast<const nlmsghdr*>(buffer_.data());
  ssize_t result = mnl_socket_sendto(socket_.get(), request, request->nlmsg_len);
  while (result > 0) {  // mnl_cb_run() returns 0 at the ack, or at the end of a dump.
    result = mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size());
    if (result < 0) break;
    result = mnl_cb_run(buffer_.data(), result, /*seq=*/0, /*portid=*/0, CallHandler, &handler);
  }
  return os::CheckSystemCall(result, "{}", error_context);
}

absl::Status NetlinkSocket::JoinGroup(int group) {
  if (mnl_socket_get_portid(socket_.get()) == 0) {
    RETURN_IF_ERROR(os::CheckSystemCall(mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID),
                                        "cannot bind a netlink socket"));
  }
  return os::CheckSystemCall(
      mnl_socket_setsockopt(socket_.get(), NETLINK_ADD_MEMBERSHIP, &group, sizeof(group)),
      "cannot join the netlink group {}", group);
}

bool NetlinkSocket::WaitForNotification(Duration timeout) {
  pollfd entry{.fd = mnl_socket_get_fd(socket_.get()), .events = POLLIN};
  if (poll(&entry, 1, static_cast<int>(timeout / 1ms)) <= 0) return false;
  while (recv(entry.fd, nullptr, 0, MSG_DONTWAIT) >= 0) {
  }
  return true;
}

bool NetlinkSocket::ReadNotifications(ReplyHandler handler) {
  bool is_complete = true;
  while (true) {
    const ssize_t size =
        recv(mnl_socket_get_fd(socket_.get()), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (size < 0 && errno != ENOBUFS) return is_complete;
    if (size < 0) is_complete = false;
    if (size > 0) mnl_cb_run(buffer_.data(), size, /*seq=*/0, /*portid=*/0, CallHandler, &handler);
  }
}

Bytes GetAttributes(const nlmsghdr& message, size_t header_size) {
  return {static_cast<const uint8_t*>(mnl_nlmsg_get_payload_offset(&message, header_size)),
          static_cast<const uint8_t*>(mnl_nlmsg_get_payload_tail(&message))};
}

Bytes FindAttribute(Bytes attributes, uint16_t type) {
  const uint8_t* end = attributes.data() + attributes.size();
  for (const auto* attribute = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const uint8_t*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) != type) continue;
    return {static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)),
            mnl_attr_get_payload_len(attribute)};
  }
  return {};
}

std::string_view ReadString(Bytes attributes, uint16_t type) {
  const std::string_view value = AsStringView(FindAttribute(attributes, type));
  return value.substr(0, value.find('\0'));
}

std::optional<uint32_t> FindUint32Attribute(const nlmsghdr& message, size_t header_size,
                                            uint16_t type) {
  const Bytes value = FindAttribute(GetAttributes(message, header_size), type);
  if (value.size() != sizeof(uint32_t)) return std::nullopt;
  return LoadUnaligned<uint32_t>(value.data());
}

}  // namespace shardnat::io
