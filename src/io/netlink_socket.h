#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "base/time.h"

namespace shardnat::io {

// Sends one netlink request at a time to the network namespace in which it was opened.
class NetlinkSocket {
 public:
  using ReplyHandler = std::function<void(const nlmsghdr& reply)>;

  static absl::StatusOr<NetlinkSocket> Open(int protocol = NETLINK_ROUTE);

  // Starts a request whose fixed part is `header`. Add its attributes with mnl_attr_put().
  template <typename Header>
  nlmsghdr* BeginRequest(uint16_t type, uint16_t flags, const Header& header) {
    nlmsghdr* request = mnl_nlmsg_put_header(buffer_.data());
    request->nlmsg_type = type;
    request->nlmsg_flags = flags | NLM_F_REQUEST | NLM_F_ACK;
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(request, sizeof(header))) = header;
    return request;
  }
  // Sends the request and passes each reply to `handler`. An error is "<error_context>: <the
  // kernel's error>". Replies may remain unread after an error, so open another socket then.
  absl::Status SendRequest(std::string_view error_context, ReplyHandler handler = {});

  // Subscribes to `group`, such as RTNLGRP_LINK. Such a socket must send no request.
  absl::Status JoinGroup(int group);
  // Discards the notifications that have arrived, or else the next within `timeout`. Returns
  // whether there was one.
  bool WaitForNotification(Duration timeout);
  // Passes the notifications that have arrived to `handler`. Returns false if some were lost.
  bool ReadNotifications(ReplyHandler handler);

 private:
  // The kernel's dumps use datagrams of up to this size.
  static constexpr size_t kBufferSize = 32'768;

  NetlinkSocket() = default;

  std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket_{nullptr, mnl_socket_close};
  std::vector<uint8_t> buffer_ = std::vector<uint8_t>(kBufferSize);
};

// Returns what follows the fixed part of `message`, which has `header_size` bytes.
Bytes GetAttributes(const nlmsghdr& message, size_t header_size);
// Returns the payload of the attribute `type`, which is empty if there is none.
Bytes FindAttribute(Bytes attributes, uint16_t type);
// Returns 0 if the attribute is missing.
template <typename Number>
Number ReadNumber(Bytes attributes, uint16_t type) {
  const Bytes value = FindAttribute(attributes, type);
  return value.size() == sizeof(Number) ? LoadUnaligned<Number>(value.data()) : 0;
}
std::string_view ReadString(Bytes attributes, uint16_t type);
// Returns the 32-bit attribute `type` of `message`, whose fixed part has `header_size` bytes.
std::optional<uint32_t> FindUint32Attribute(const nlmsghdr& message, size_t header_size,
                                            uint16_t type);

}  // namespace shardnat::io
