#include "io/batched_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "os/clock.h"

namespace shardnat::io {
namespace {

// A flush cannot be interrupted, so it must be a small part of a worker's iteration.
constexpr size_t kBatchSize = 16;

}  // namespace

void BatchedSocket::WriteMessage(const Address& destination, Bytes header, Bytes body) {
  bytes_.insert(bytes_.end(), header.begin(), header.end());
  bytes_.insert(bytes_.end(), body.begin(), body.end());
  messages_.push_back({destination, header.size() + body.size(), os::ReadClock()});
  if (messages_.size() == kBatchSize) FlushMessages();
}

void BatchedSocket::FlushMessages() {
  if (messages_.empty()) return;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;
  MutableBytes remaining = bytes_;
  for (size_t index = 0; index < messages_.size(); ++index) {
    Message& message = messages_[index];
    vectors[index] = {remaining.data(), message.size};
    headers[index] = {{.msg_name = &message.destination,
                       .msg_namelen = sizeof(message.destination),
                       .msg_iov = &vectors[index],
                       .msg_iovlen = 1}};
    remaining = remaining.subspan(message.size);
  }
  const size_t stale_count =
      std::ranges::upper_bound(messages_, os::ReadClock() - max_age_, {}, &Message::write_time) -
      messages_.begin();
  stale_count_ += stale_count;
  for (size_t index = stale_count; index < messages_.size();) {
    const int sent_count = sendmmsg(socket_.Get(), &headers[index], messages_.size() - index, 0);
    drop_count_ += sent_count <= 0;
    index += std::max(sent_count, 1);
  }
  bytes_.clear();
  messages_.clear();
}

void BatchedSocket::AddDropCounters(CounterMap& total) const {
  total["uplink_send_error"] += drop_count_;
  total["stale_packet"] += stale_count_;
}

}  // namespace shardnat::io
