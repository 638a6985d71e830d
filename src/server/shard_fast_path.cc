#include "server/shard_fast_path.h"

#include "io/network_interface.h"
#include "os/clock.h"
#include "packet/ip_header.h"

namespace shardnat::server {
namespace {

// About 22,000 SYNs or messages.
constexpr uint32_t kQueueByteCount = 4 << 20;
constexpr size_t kMaxRecordsPerRead = 256;
// A batch is prefetched together.
constexpr size_t kRecordsPerBatch = 32;
// The records of one read share a clock reading for this long.
constexpr Duration kMaxClockReadingAge = 5ms;

// A queue also grows while the process is stopped. With a reading from before that, a packet would
// pass the checks of its age and of the lease after a pause of any length. So this advances `now`.
Time GetArrivalTime(const bpf::RecordHeader& header, Time& now) {
  if (const Time time = os::ReadClock(); time - now > kMaxClockReadingAge) now = time;
  return std::min(now, Time(Duration(header.arrival_time_ns)));
}

}  // namespace

absl::StatusOr<std::unique_ptr<ShardFastPath>> ShardFastPath::Load(
    const config::ShardConfig& config, const std::filesystem::path& pin_directory) {
  std::unique_ptr<ShardFastPath> path(new ShardFastPath(config));
  RETURN_IF_ERROR(path->LoadProgram(config, pin_directory));
  for (int index = 0; index < config.core.worker_count; ++index) {
    const Endpoint source = GetWorkerEndpoint(config.node.listen, index, SocketIndex::kPrimary);
    ASSIGN_OR_RETURN(DirectOutput uplink, DirectOutput::Open(*path->next_hops_, source, index,
                                                             config.node.socket_buffer_bytes,
                                                             config.core.link.max_packet_age));
    path->uplinks_.push_back(std::move(uplink));
  }
  return path;
}

absl::Status ShardFastPath::LoadProgram(const config::ShardConfig& config,
                                        const std::filesystem::path& pin_directory) {
  const Endpoint listen = config.node.listen;
  address_ = listen.address;
  ASSIGN_OR_RETURN(const std::string underlay_name, io::FindInterfaceOfAddress(listen.address));
  fastpath::Listener listener{
      .address = listen.address,
      .first_port = listen.port,
      .port_count = static_cast<uint16_t>(kSocketsPerWorker * config.core.worker_count)};
  if (const auto& addresses = config.core.slice_addresses) {
    listener.first_slice_address = addresses->prefix.base;
    listener.slice_address_count = addresses->prefix.GetAddressCount();
  }
  ASSIGN_OR_RETURN(
      kernel_, fastpath::KernelFastPath::Load(config.fast_path, listener, kQueueByteCount, random_,
                                              pin_directory));
  tables_ = kernel_->tables();
  // Many drivers send redirected frames only while they have a program.
  ASSIGN_OR_RETURN(attachment_, bpf::Attachment::Create(kernel_->object(), underlay_name,
                                                        config.uplink.interface));
  next_hops_.emplace(kernel_->GetNextHopMapDescriptor(),
                     std::bind_front(&bpf::Attachment::FindOutput, attachment_.get()),
                     config.uplink.lookup_address);
  return next_hops_->Refresh();
}

absl::Status ShardFastPath::Start(Incarnation incarnation) {
  tables_.shard().settings.incarnation_low_bits = static_cast<uint32_t>(incarnation);
  exit_marker_.emplace(tables_.shard().exit_marker);
  return attachment_->Attach();
}

absl::Status ShardFastPath::RefreshNextHops() {
  absl::Status status = uplink_filter_.Refresh();
  status.Update(next_hops_->Refresh());
  for (DirectOutput& uplink : uplinks_) uplink.RefreshXdpSocket(os::ReadClock()).IgnoreError();
  return status;
}

absl::Status ShardFastPath::ConnectWorker(Worker& worker, shard::ShardWorker& core) {
  RETURN_IF_ERROR(uplink_filter_.AddTransport(worker.GetTransport()));
  const int index = worker.GetIndex();
  core.SetPollBudget([this](Time now) { return os::ReadClock() > now + max_stage_duration_; });
  DirectOutput& uplink = uplinks_[index];
  worker.AddOutput({[&uplink] { uplink.FlushPackets(); },
                    [&uplink](CounterMap& total) { uplink.AddDropCounters(total); },
                    std::bind_front(&DirectOutput::TryWriteTrain, &uplink)});
  RETURN_IF_ERROR(worker.SetLastInput(kernel_->GetFirstPacketQueue(index).GetDescriptor(),
                                      [this, index, &core](Time& now, InputState input_state) {
                                        return ReadFirstPackets(now, input_state, index, core);
                                      }));
  return worker.AddDatagramInput(
      {.descriptor = kernel_->GetQueue(index).GetDescriptor(),
       .read_datagrams = [this, index, &core](Time& now) { return ReadQueue(now, index, core); },
       .add_drop_counters = [](CounterMap&) {},
       .get_next_read_time = [&wakeups = kernel_->GetWakeupState(
                                  index)] { return Time(Duration(wakeups.GetNextReadTimeNs())); }});
}

InputState ShardFastPath::ReadQueue(Time& now, int worker_index, shard::ShardWorker& core) {
  const auto handle_record = [&](const bpf::RecordHeader& header, Bytes body) {
    const Time arrival_time = GetArrivalTime(header, now);
    core.ReceiveFromFastPath(now, [&](Time, shard::DataPath& path) {
      switch (header.type) {
        case bpf::RecordType::kDatagram:
          return path.HandleDatagram(now, arrival_time, body);
        case bpf::RecordType::kPlainPacket:
          return path.HandlePlainPacket(arrival_time, body);
        case bpf::RecordType::kEvent:
          return;  // Only a router's program queues events.
        case bpf::RecordType::kUnroutedPacket:
          return SendUnroutedPacket(now, arrival_time, body, path);
      }
    });
  };
  bpf::WakeupState& wakeups = kernel_->GetWakeupState(worker_index);
  wakeups.StartRead();
  const Time end_time = now + max_stage_duration_;
  size_t count = 0;
  bool is_drained = false;
  while (!is_drained && count < kMaxRecordsPerRead && now < end_time) {
    const bpf::WorkerQueue::Batch& batch =
        kernel_->GetQueue(worker_index).ReadBatch(kRecordsPerBatch);
    is_drained = batch.bodies.size() < kRecordsPerBatch;
    if (batch.bodies.empty()) break;
    core.ReceiveFromFastPath(
        now, [&](Time, shard::DataPath& path) { path.PrefetchDatagrams(batch.bodies); });
    for (size_t index = 0; index < batch.bodies.size(); ++index) {
      handle_record(batch.headers[index], batch.bodies[index]);
    }
    count += batch.bodies.size();
  }
  wakeups.FinishRead(fastpath::ToNanoseconds(now), count);
  return is_drained ? InputState::kDrained : InputState::kBacklogged;
}

bool ShardFastPath::ReadFirstPackets(Time& now, InputState input_state, int worker_index,
                                     shard::ShardWorker& core) {
  const auto handle_record = [&](const bpf::RecordHeader& header, Bytes body) {
    const Time arrival_time = GetArrivalTime(header, now);
    core.ReceiveFromFastPath(
        now, [&](Time, shard::DataPath& path) { path.HandleFirstPacket(now, arrival_time, body); });
  };
  return core.ReadFirstPackets(now, input_state, [&](size_t max_count) {
    return kernel_->GetFirstPacketQueue(worker_index).ReadRecords(max_count, handle_record);
  });
}

void ShardFastPath::SendUnroutedPacket(Time now, Time arrival_time, Bytes packet,
                                       shard::DataPath& path) {
  // Only a delivery has the shard's own source address.
  if (packet::ipv4::GetSourceAddress(packet) == address_) {
    next_hops_->AddDestination(packet::ipv4::GetDestinationAddress(packet));
  }
  path.output().SendEgress(now, packet, {arrival_time});
}

}  // namespace shardnat::server
