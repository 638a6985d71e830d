#include "slice/activity_exchange.h"

#include <algorithm>
#include <utility>

#include "base/concatenate.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

constexpr Duration kCycleInterval = nat::kTickDuration;  // Also the timeout of a request.
// While a replaced buddy has not yet learned of its replacement.
constexpr Duration kLastReportInterval = 5ms;
// A CPU of the buddy reads the clock shortly before it records a packet.
constexpr Duration kCycleOverlap = 20ms;
constexpr size_t kMaxActivityEntryCount = 96;
constexpr nat::SessionId kMaxScanCount = 4096;

// Its times are on the buddy's clock.
struct ReportHeader {
  ActivityRequest request;
  int64_t time_ns = 0;
  int64_t unseen_packets_time_ns = 0;  // Of nat::SessionLifetimes. May be 0.
  nat::SessionId next_cursor = 0;      // 0 after the last page.
  nat::TableId table = 0;
  uint16_t is_retired = 0;
};

struct ReportEntry {
  Ipv4Address public_address;
  uint16_t public_port = 0;
  uint16_t reserved = 0;
  uint32_t age_ms = 0;
};

}  // namespace

std::vector<uint8_t> AnswerActivityRequest(Time now, const ActivityRequest& request,
                                           const ActivitySource& source) {
  const auto& [sessions, last_packet_time, is_retired] = source;
  const Time since{Duration(request.since_ns)};
  const bool is_idle = last_packet_time < since;
  std::vector<ReportEntry> entries;
  nat::SessionId id = is_idle ? sessions.GetIdLimit() : request.cursor;
  const nat::SessionId limit =
      std::min<uint64_t>(sessions.GetIdLimit(), uint64_t{id} + kMaxScanCount);
  for (; id < limit && entries.size() < kMaxActivityEntryCount; ++id) {
    const nat::Session* session = sessions.GetSession(id);
    if (session == nullptr) continue;
    const std::optional<Time> time = nat::ReadLastPacketTime(now, *session);
    if (!time || *time < since) continue;

    entries.push_back({.public_address = session->public_address,
                       .public_port = session->public_port,
                       .age_ms = static_cast<uint32_t>((now - *time) / 1ms)});
  }
  const Time unseen_time = sessions.lifetimes().GetUnseenPacketsTime().value_or(Time());
  const ReportHeader header{request,
                            now.time_since_epoch().count(),
                            unseen_time.time_since_epoch().count(),
                            id < sessions.GetIdLimit() ? id : 0,
                            sessions.table_id(),
                            is_retired};
  return ConcatenateBytes(wire::EncodeRecord(header), wire::EncodeRecords(entries));
}

std::optional<ActivityRequest> ActivityPuller::TakeRequest(Time now, store::ReplicaId buddy) {
  if (std::exchange(buddy_, buddy) != buddy && source_) {
    // After a second replacement, the buddy between the two has made no report.
    if (std::exchange(replacement_time_, now) != kNever) AbandonLastReport();
    request_time_ = now;
  }
  if (replacement_time_ <= now - kLastReportTimeout) AbandonLastReport();
  if (!source_) source_ = buddy;
  if (now < request_time_) return std::nullopt;
  if (!cycle_) {
    cycle_ = Cycle{.commit_index = sessions_.logger().GetCommitIndex()};
    request_.cycle_time_ns = now.time_since_epoch().count();
    request_.cursor = 0;
  }
  request_time_ = now + kCycleInterval;
  return request_;
}

bool ActivityPuller::HandleReport(Time now, store::ReplicaId sender, Bytes report) {
  const auto header = wire::DecodeRecord<ReportHeader>(report);
  if (!header) return false;
  if (sender != source_ || !cycle_ || header->request.cycle_time_ns != request_.cycle_time_ns ||
      header->request.cursor != request_.cursor) {
    return true;
  }
  if (request_.table != 0 && request_.table != header->table) {
    sessions_.table().lifetimes().RecordUnseenPackets(now);
    ForgetSource();
    return true;
  }
  request_.table = header->table;
  has_active_table_reported_ |= header->is_retired == 0;
  const int64_t unseen_ns = header->unseen_packets_time_ns;
  if (std::exchange(unseen_packets_time_ns_, unseen_ns) != unseen_ns) {
    sessions_.table().lifetimes().RecordUnseenPackets(now - Duration(header->time_ns - unseen_ns));
  }
  ApplyEntries(now, report.subspan(sizeof(*header)));

  if (request_.cursor == 0) {
    cycle_->source_time_ns = header->time_ns;
    cycle_->is_source_retired = header->is_retired != 0;
  }
  request_.cursor = header->next_cursor;
  request_time_ = now;
  if (header->next_cursor == 0) FinishCycle(now);
  return true;
}

void ActivityPuller::ApplyEntries(Time now, Bytes entries) {
  for (const ReportEntry& entry : wire::DecodeRecords<ReportEntry>(entries)) {
    nat::Session* session =
        sessions_.table().FindByPublicEndpoint({entry.public_address, entry.public_port});
    if (session == nullptr || !session->CanTranslate()) continue;
    sessions_.tracker().TrackActivity(now, *session, now - entry.age_ms * 1ms);
  }
}

void ActivityPuller::FinishCycle(Time now) {
  const Cycle cycle = *std::exchange(cycle_, std::nullopt);
  const bool is_replaced = AwaitsLastReport();
  if (cycle.is_source_retired) {
    const nat::TableId table = request_.table;
    // The table may be from an earlier time as the buddy, and another may have translated since.
    if (!has_active_table_reported_) AbandonLastReport();
    ForgetSource();
    if (!is_replaced) request_.finished_table = table;
    return;
  }
  const Time cycle_time{Duration(request_.cycle_time_ns)};
  request_.since_ns = cycle.source_time_ns - kCycleOverlap.count();
  if (is_replaced) {
    request_time_ = now + kLastReportInterval;
    return;
  }
  sessions_.expiry().RecordBuddyReport(cycle.commit_index);
  // A buddy that translates many sessions spends a quarter of its time on reports at most.
  request_time_ = cycle_time +
                  std::clamp<Duration>(4 * (now - cycle_time), kCycleInterval, 10 * kCycleInterval);
}

void ActivityPuller::AbandonLastReport() {
  if (!AwaitsLastReport()) return;
  sessions_.table().lifetimes().RecordUnseenPackets(replacement_time_);
  ForgetSource();
}

void ActivityPuller::ForgetSource() {
  source_.reset();
  replacement_time_ = kNever;
  has_active_table_reported_ = false;
  unseen_packets_time_ns_ = 0;
  request_ = {};
  request_time_ = Time::min();
  cycle_.reset();
}

}  // namespace shardnat::slice
