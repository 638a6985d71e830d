#include "server/bgp_session_check.h"

#include <string_view>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/status.h"
#include "os/file.h"

namespace shardnat::server {
namespace {

// Whether `socket_table`, in the format of /proc/net/tcp, has an established connection from or to
// the BGP port that a process has accepted or opened, and on which the neighbor has sent data.
bool HasBgpConnection(std::string_view socket_table) {
  enum Column : uint8_t {
    kLocalEndpoint = 1,
    kRemoteEndpoint = 2,
    kState = 3,
    kInode = 9,               // 0 until a process accepts the connection.
    kDelayedAckTimeout = 13,  // 0 until the first data arrives.
  };
  constexpr std::string_view kPortSuffix = ":00B3";  // 179.
  constexpr std::string_view kEstablished = "01";
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(socket_table.data(), socket_table.size()), '\n')) {
    const std::vector<std::string> row = absl::StrSplit(line, ' ', absl::SkipEmpty());
    // The kernel also completes handshakes for a daemon that hangs, here or at the neighbor.
    if (row.size() > kInode && row[kState] == kEstablished && row[kInode] != "0" &&
        row[kDelayedAckTimeout] != "0" &&
        (row[kLocalEndpoint].ends_with(kPortSuffix) || row[kRemoteEndpoint].ends_with(kPortSuffix)))
      return true;
  }
  return false;
}

absl::Status ReadSessionStatus() {
  constexpr size_t kMaxTableSize = 64 << 20;
  for (const char* path : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    const absl::StatusOr<std::string> table = os::ReadFile(path, kMaxTableSize);
    if (absl::IsNotFound(table.status())) continue;  // The kernel has no IPv6.
    RETURN_IF_ERROR(table.status());
    if (HasBgpConnection(*table)) return absl::OkStatus();
  }
  return MakeFailedPrecondition("no BGP session is established; check the routing daemon");
}

}  // namespace

absl::Status BgpSessionCheck::CheckSession(Time now) {
  if (now - 1s < read_time_) return status_;
  read_time_ = now;
  status_ = ReadSessionStatus();
  has_seen_session_ |= status_.ok();
  return status_;
}

}  // namespace shardnat::server
