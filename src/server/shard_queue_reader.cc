#include "server/shard_queue_reader.h"

#include "os/clock.h"

namespace shardnat::server {
namespace {

constexpr size_t kMaxRecordsPerRead = 256;
// A batch is prefetched together.
constexpr size_t kRecordsPerBatch = 32;
// The records of one read share a clock reading for this long.
constexpr Duration kMaxClockReadingAge = 5ms;
// Within this time after a first packet that waits for its commit, the next ones wait for that ack.
// They then share its iteration, and their Creates share the datagram of its commit notice.
constexpr Duration kAckWaitTime = 200us;
// A backlog of first packets gets time in proportion to the rest of an iteration, which snapshots
// make ten times as long: 1/2 if the other input is drained, and 1/8 otherwise.
constexpr int kDrainedTimeDivisor = 2;
constexpr int kBackloggedTimeDivisor = 8;
constexpr Duration kMaxFirstPacketTime = 2ms;
// A starved worker needs its turns for acks and snapshots, so its iterations take one batch.
constexpr Duration kMaxExtendedIterationTime = 20ms;

// A queue also grows while the process is stopped. With a reading from before that, a packet would
// pass the checks of its age and of the lease after a pause of any length. So this advances `now`.
Time GetArrivalTime(const bpf::RecordHeader& header, Time& now) {
  if (const Time time = os::ReadClock(); time - now > kMaxClockReadingAge) now = time;
  return std::min(now, Time(Duration(header.arrival_time_ns)));
}

}  // namespace

ShardQueueReader::ShardQueueReader(const fastpath::KernelFastPath& kernel, int worker_index,
                                   shard::ShardWorker& core,
                                   UnroutedPacketObserver observe_unrouted_packet)
    : queue_(kernel.GetQueue(worker_index)),
      first_packet_queue_(kernel.GetFirstPacketQueue(worker_index)),
      wakeups_(kernel.GetWakeupState(worker_index)),
      core_(core),
      observe_unrouted_packet_(std::move(observe_unrouted_packet)) {}

ShardQueueReader::Result ShardQueueReader::Read(Time& now) {
  wakeups_.StartRead();
  const InputState queue_state = ReadQueue(now);
  const bool has_first_packets = ReadFirstPackets(now, queue_state);
  if (const Time end = last_first_packet_time_ + kAckWaitTime;
      now < end && core_.GetOldestHeldArrival() != kNever) {
    wakeups_.DeferRecords(fastpath::ToNanoseconds(end));
  }
  return {queue_state, has_first_packets};
}

InputState ShardQueueReader::ReadQueue(Time& now) {
  const Time start_time = now;
  bool has_skipped_notices = false;
  for (size_t count = 0; count < kMaxRecordsPerRead; count += kRecordsPerBatch) {
    const bpf::WorkerQueue::Batch& batch = queue_.ReadBatch(kRecordsPerBatch);
    // A slow worker must return to its sockets before acks time out, and must not leave packets and
    // quota messages behind a backlog. Most of that is close notices, which hosts repeat.
    const bool is_late = now != start_time;
    core_.ReceiveFromFastPath(now, [&](Time, shard::DataPath& path) {
      if (!is_late && !batch.bodies.empty()) path.PrefetchDatagrams(batch.bodies);
      for (size_t index = 0; index < batch.bodies.size(); ++index) {
        const bpf::RecordHeader& header = batch.headers[index];
        if (is_late && header.type == bpf::RecordType::kDatagram &&
            path.TrySkipCloseNotices(batch.bodies[index])) {
          has_skipped_notices = true;
        } else {
          HandleRecord(now, header, batch.bodies[index]);
        }
      }
    });
    if (batch.bodies.size() < kRecordsPerBatch) {
      return has_skipped_notices ? InputState::kPrimaryDrained : InputState::kDrained;
    }
  }
  return InputState::kPrimaryDrained;
}

void ShardQueueReader::HandleRecord(Time& now, const bpf::RecordHeader& header, Bytes body) {
  const Time arrival_time = GetArrivalTime(header, now);
  core_.ReceiveFromFastPath(now, [&](Time, shard::DataPath& path) {
    switch (header.type) {
      case bpf::RecordType::kDatagram:
        return path.HandleDatagram(now, arrival_time, body);
      case bpf::RecordType::kPlainPacket:
        return path.HandlePlainPacket(arrival_time, body);
      case bpf::RecordType::kEvent:
        return;  // Only a router's program queues events.
      case bpf::RecordType::kUnroutedPacket:
        observe_unrouted_packet_(body);
        return path.output().SendEgress(now, body, {arrival_time});
    }
  });
}

bool ShardQueueReader::ReadFirstPackets(Time& now, InputState queue_state) {
  const auto handle_record = [&](const bpf::RecordHeader& header, Bytes body) {
    const Time arrival_time = GetArrivalTime(header, now);
    last_first_packet_time_ = now;
    core_.ReceiveFromFastPath(
        now, [&](Time, shard::DataPath& path) { path.HandleFirstPacket(now, arrival_time, body); });
  };
  const auto read_batch = [&] {
    return core_.ReadFirstPackets(now, queue_state, [&](size_t max_count) {
      return first_packet_queue_.ReadRecords(max_count, handle_record);
    });
  };
  bool has_more = false;
  if (backlog_suspension_time_ == kNever) {
    has_more = read_batch();
  } else {
    const Time start_time = os::ReadClock();
    const int divisor =
        queue_state == InputState::kDrained ? kDrainedTimeDivisor : kBackloggedTimeDivisor;
    const Time end_time = std::min({start_time + (start_time - backlog_suspension_time_) / divisor,
                                    start_time + kMaxFirstPacketTime,
                                    backlog_suspension_time_ + kMaxExtendedIterationTime});
    do {
      has_more = read_batch();
    } while (core_.HasFirstPackets() && os::ReadClock() < end_time);
  }
  backlog_suspension_time_ = core_.HasFirstPackets() ? os::ReadClock() : kNever;
  return has_more;
}

}  // namespace shardnat::server
