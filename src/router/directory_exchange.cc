#include "router/directory_exchange.h"

#include "wire/published_state.h"

namespace shardnat::router {
namespace {

constexpr size_t kMaxRecordsPerReply = 80;  // Fits the smallest underlay MTU.
constexpr Duration kRetryInterval = 50ms;

// Followed by the records in the range (after_sequence, last_sequence].
struct ReplyHeader {
  uint64_t after_sequence = 0;
  uint64_t last_sequence = 0;
};

}  // namespace

void DirectoryExchange::HandleLinkChange(Time now, wire::Link& peer) {
  const auto published = wire::DecodeStateList<wire::RouterState, uint64_t>(peer.GetPeerState());
  if (published.empty()) {  // The peer has restarted, and its new log starts from 1.
    cursors_.erase(peer.GetPeer());
    return;
  }
  Cursor& cursor = cursors_.try_emplace(peer.GetPeer(), Cursor{&peer}).first->second;
  cursor.last_sequence = published.front();
  RequestRecords(now, cursor);
}

void DirectoryExchange::HandleRequest(wire::Link& peer, Bytes request) const {
  const std::optional<uint64_t> after_sequence = wire::DecodeRecord<uint64_t>(request);
  if (!after_sequence) return;
  const VmDirectory::Log& log = directory_.GetLog();
  ReplyHeader header{*after_sequence, *after_sequence};
  std::vector<DirectoryRecord> records;
  for (auto entry = log.upper_bound(*after_sequence);
       entry != log.end() && records.size() < kMaxRecordsPerReply; ++entry) {
    header.last_sequence = entry->first;
    records.push_back(entry->second);
  }
  if (records.empty()) return;
  peer.SendMessage(wire::FrameType::kDirectoryReply, wire::EncodeState(header, records));
}

void DirectoryExchange::HandleReply(Time now, wire::Link& peer, Bytes reply) {
  const auto cursor = cursors_.find(peer.GetPeer());
  const auto header = wire::DecodeRecord<ReplyHeader>(reply);
  if (cursor == cursors_.end() || !header ||
      header->after_sequence != cursor->second.applied_sequence) {
    return;
  }
  for (const DirectoryRecord& record : wire::DecodeStateList<ReplyHeader, DirectoryRecord>(reply)) {
    directory_.ApplyRemoteRecord(wire::ToRouterWorkerId(peer.GetPeer()), record);
  }
  cursor->second.applied_sequence = header->last_sequence;
  RequestRecords(now, cursor->second);
}

Time DirectoryExchange::RunTimers(Time now) {
  if (now >= retry_time_) {
    retry_time_ = kNever;
    for (const auto& [peer, cursor] : cursors_) RequestRecords(now, cursor);
  }
  return retry_time_;
}

void DirectoryExchange::RequestRecords(Time now, const Cursor& cursor) {
  if (!cursor.peer->IsUp() || cursor.applied_sequence >= cursor.last_sequence) return;
  cursor.peer->SendMessage(wire::FrameType::kDirectoryRequest,
                           wire::EncodeRecord(cursor.applied_sequence));
  retry_time_ = std::min(retry_time_, now + kRetryInterval);
}

}  // namespace shardnat::router
