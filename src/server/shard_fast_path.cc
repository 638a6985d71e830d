#include "server/shard_fast_path.h"

#include "io/network_interface.h"
#include "os/clock.h"
#include "packet/ip_header.h"
#include "server/shard_queue_reader.h"

namespace shardnat::server {
namespace {

// About 22,000 SYNs or messages.
constexpr uint32_t kQueueByteCount = 4 << 20;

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
  return status;
}

absl::Status ShardFastPath::RefreshXdpSockets() {
  absl::Status status;
  for (DirectOutput& uplink : uplinks_) status.Update(uplink.RefreshXdpSocket(os::ReadClock()));
  return status;
}

absl::Status ShardFastPath::ConnectWorker(Worker& worker, shard::ShardWorker& core) {
  RETURN_IF_ERROR(uplink_filter_.AddTransport(worker.GetTransport()));
  const int index = worker.GetIndex();
  // Counts bound each slice's timers, but not how long a slow CPU needs for all of them.
  const Duration budget = core.GetConfig().link.shard_heartbeat.interval;
  core.SetPollBudget([budget](Time now) { return os::ReadClock() > now + budget; });
  DirectOutput& uplink = uplinks_[index];
  worker.AddOutput({[&uplink] { uplink.FlushPackets(); },
                    [&uplink](CounterMap& total) { uplink.AddDropCounters(total); },
                    std::bind_front(&DirectOutput::TryWriteTrain, &uplink)});
  return worker.SetPolledInput(
      std::make_unique<ShardQueueReader>(*kernel_, index, core, [this](Bytes packet) {
        // Only a delivery has the shard's own source address.
        if (packet::ipv4::GetSourceAddress(packet) == address_) {
          next_hops_->AddDestination(packet::ipv4::GetDestinationAddress(packet));
        }
      }));
}

}  // namespace shardnat::server
