#include "io/netlink_socket.h"

#include "os/system_error.h"

namespace shardnat::io {

absl::StatusOr<NetlinkSocket> NetlinkSocket::Open() {
  NetlinkSocket netlink;
  netlink.socket_.reset(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC));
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
  const auto call_handler = [](const nlmsghdr* reply, void* data) {
    if (const ReplyHandler& function = *static_cast<ReplyHandler*>(data)) function(*reply);
    return MNL_CB_OK;
  };
  const auto* request = reinterpret_cast<const nlmsghdr*>(buffer_.data());
  ssize_t result = mnl_socket_sendto(socket_.get(), request, request->nlmsg_len);
  while (result > 0) {  // mnl_cb_run() returns 0 at the ack, or at the end of a dump.
    result = mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size());
    if (result < 0) break;
    result = mnl_cb_run(buffer_.data(), result, /*seq=*/0, /*portid=*/0, call_handler, &handler);
  }
  return os::CheckSystemCall(result, "{}", error_context);
}

std::optional<uint32_t> FindUint32Attribute(const nlmsghdr& message, size_t header_size,
                                            uint16_t type) {
  const char* end = static_cast<const char*>(mnl_nlmsg_get_payload_tail(&message));
  for (auto* attribute = static_cast<nlattr*>(mnl_nlmsg_get_payload_offset(&message, header_size));
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<char*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) return mnl_attr_get_u32(attribute);
  }
  return std::nullopt;
}

}  // namespace shardnat::io
