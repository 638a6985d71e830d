#include "slice/activity_exchange.h"

#include "wire/records.h"

namespace shardnat::slice {
namespace {

constexpr Duration kCycleInterval = 100ms;  // Also the timeout of a request.
// A CPU of the buddy reads the clock shortly before it records a packet.
constexpr Duration kCycleOverlap = 20ms;
constexpr size_t kMaxEntryCount = 100;
constexpr nat::SessionId kMaxScanCount = 4096;

struct ReportHeader {
  ActivityRequest request;
  int64_t time_ns = 0;  // On the buddy's clock.
  // See nat::SessionTable::GetUnseenPacketsTime(). A handoff does not carry it otherwise.
  int64_t unseen_packets_age_ns = 0;
  nat::SessionId next_cursor = 0;  // 0 after the last page.
  uint32_t generation = 0;
};

struct ReportEntry {
  Ipv4Address public_address;
  uint16_t public_port = 0;
  uint16_t has_close = 0;
  uint32_t age_ms = 0;
};

}  // namespace

std::vector<uint8_t> AnswerActivityRequest(Time now, const ActivityRequest& request,
                                           const nat::SessionTable& sessions,
                                           const FastTable& fast_table, Time last_packet_time) {
  const Time since{Duration(request.since_ns)};
  std::vector<ReportEntry> entries;
  nat::SessionId id = last_packet_time < since ? sessions.GetIdLimit() : request.cursor;
  const nat::SessionId limit =
      std::min<uint64_t>(sessions.GetIdLimit(), uint64_t{id} + kMaxScanCount);
  for (; id < limit && entries.size() < kMaxEntryCount; ++id) {
    const std::optional<nat::MirroredActivity> activity = fast_table.ReadActivity(now, id);
    if (!activity || activity->last_packet_time < since) continue;
    const nat::Session& session = *sessions.GetSession(id);
    entries.push_back({session.public_address, session.public_port,
                       fast_table.HasTranslatedClose(id),
                       static_cast<uint32_t>((now - activity->last_packet_time) / 1ms)});
  }
  const std::optional<Time> unseen_time = sessions.GetUnseenPacketsTime();
  const ReportHeader header{request, now.time_since_epoch().count(),
                            unseen_time ? (now - *unseen_time).count() : -1,
                            id < sessions.GetIdLimit() ? id : 0, fast_table.generation()};
  std::vector<uint8_t> report;
  for (const Bytes part : {wire::EncodeRecord(header), wire::EncodeRecords(entries)}) {
    report.insert(report.end(), part.begin(), part.end());
  }
  return report;
}

ActivityPuller::ActivityPuller(nat::SessionTable& sessions) : sessions_(sessions) {
  sessions_.SetBuddyActivityTime(Time::min());
}

std::optional<ActivityRequest> ActivityPuller::TakeRequest(Time now, store::ReplicaId buddy) {
  if (buddy_ && buddy_ != buddy) Restart(now);
  buddy_ = buddy;
  if (now < request_time_) return std::nullopt;
  if (!std::exchange(is_in_cycle_, true)) {
    request_.cycle_time_ns = now.time_since_epoch().count();
    request_.cursor = 0;
  }
  request_time_ = now + kCycleInterval;
  return request_;
}

bool ActivityPuller::HandleReport(Time now, store::ReplicaId sender, Bytes report) {
  const auto header = wire::DecodeRecord<ReportHeader>(report);
  if (!header) return false;
  if (sender != buddy_ || !is_in_cycle_ ||
      header->request.cycle_time_ns != request_.cycle_time_ns ||
      header->request.cursor != request_.cursor) {
    return true;
  }
  if (generation_ && generation_ != header->generation) {
    Restart(now);
    return true;
  }
  // A handoff's time travels once. Each later transit would make it look a little newer.
  if (!generation_ && header->unseen_packets_age_ns >= 0) {
    sessions_.RecordUnseenPackets(now - Duration(header->unseen_packets_age_ns));
  }
  generation_ = header->generation;
  for (const ReportEntry& entry :
       wire::DecodeRecords<ReportEntry>(report.subspan(sizeof(*header)))) {
    if (nat::Session* session =
            sessions_.FindByPublicEndpoint({entry.public_address, entry.public_port})) {
      sessions_.TrackBuddyActivity(now, *session, now - entry.age_ms * 1ms, entry.has_close != 0);
    }
  }

  if (request_.cursor == 0) next_since_ns_ = header->time_ns - kCycleOverlap.count();
  request_.cursor = header->next_cursor;
  request_time_ = now;
  if (header->next_cursor != 0) return true;
  const Time cycle_time{Duration(request_.cycle_time_ns)};
  sessions_.SetBuddyActivityTime(cycle_time);
  request_.since_ns = next_since_ns_;
  is_in_cycle_ = false;
  // A buddy that translates many sessions spends a quarter of its time on reports at most.
  request_time_ = cycle_time +
                  std::clamp<Duration>(4 * (now - cycle_time), kCycleInterval, 10 * kCycleInterval);
  return true;
}

void ActivityPuller::Restart(Time now) {
  sessions_.RecordUnseenPackets(now);
  generation_.reset();
  request_ = {};
  is_in_cycle_ = false;
  request_time_ = now;
}

}  // namespace shardnat::slice
