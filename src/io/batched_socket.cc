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
  std::array<Bytes, kBatchSize> all_bodies;
  Bytes remaining = bytes_;
  for (size_t index = 0; index < messages_.size(); ++index) {
    all_bodies[index] = remaining.first(messages_[index].size);
    remaining = remaining.subspan(messages_[index].size);
  }
  const size_t stale_count =
      std::ranges::upper_bound(messages_, os::ReadClock() - max_age_, {}, &Message::write_time) -
      messages_.begin();
  stale_count_ += stale_count;
  const auto messages = std::span(messages_).subspan(stale_count);
  const auto bodies = std::span(all_bodies).subspan(stale_count, messages.size());
  if (!TrySendThroughXdp(messages, bodies)) SendThroughSocket(messages, bodies);
  bytes_.clear();
  messages_.clear();
}

bool BatchedSocket::TrySendThroughXdp(std::span<const Message> messages,
                                      std::span<const Bytes> bodies) {
  if (xdp_sender_ == nullptr || messages.empty()) return false;
  const int interface_index = messages.front().destination.link.sll_ifindex;
  const auto has_same_interface = [&](const Message& message) {
    return message.destination.link.sll_ifindex == interface_index;
  };
  return std::ranges::all_of(messages, has_same_interface) &&
         xdp_sender_->TrySendFrames(interface_index, bodies);
}

void BatchedSocket::SendThroughSocket(std::span<Message> messages, std::span<const Bytes> bodies) {
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;
  for (size_t index = 0; index < messages.size(); ++index) {
    vectors[index] = {const_cast<uint8_t*>(bodies[index].data()), bodies[index].size()};
    headers[index] = {{.msg_name = &messages[index].destination,
                       .msg_namelen = sizeof(Address),
                       .msg_iov = &vectors[index],
                       .msg_iovlen = 1}};
  }
  for (size_t index = 0; index < messages.size();) {
    const int sent_count = sendmmsg(socket_.Get(), &headers[index], messages.size() - index, 0);
    drop_count_ += sent_count <= 0;
    index += std::max(sent_count, 1);
  }
}

void BatchedSocket::AddDropCounters(CounterMap& total) const {
  total["uplink_send_error"] +=
      drop_count_ + (xdp_sender_ != nullptr ? xdp_sender_->drop_count() : 0);
  total["stale_packet"] += stale_count_;
}

}  // namespace shardnat::io
