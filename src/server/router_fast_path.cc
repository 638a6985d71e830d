#include "server/router_fast_path.h"

#include "io/network_interface.h"
#include "os/clock.h"

namespace shardnat::server {
namespace {

constexpr size_t kMaxRouterRecordsPerRead = 256;

}  // namespace

absl::StatusOr<std::unique_ptr<RouterFastPath>> RouterFastPath::Load(
    const config::RouterConfig& config) {
  std::unique_ptr<RouterFastPath> path(new RouterFastPath(config));
  RETURN_IF_ERROR(path->LoadProgram(config));
  return path;
}

absl::Status RouterFastPath::LoadProgram(const config::RouterConfig& config) {
  ASSIGN_OR_RETURN(const std::string underlay_name,
                   io::FindInterfaceOfAddress(config.node.listen.address));
  const fabric::Listener listener{
      GetWorkerEndpoint(config.node.listen, 0, SocketIndex::kSecondary)};
  ASSIGN_OR_RETURN(kernel_, fabric::KernelForwarder::Load(config.fabric, listener));
  tables_ = kernel_->tables();
  // XDP cannot redirect from another namespace, so there the uplink device gets the replies.
  const std::string uplink_name =
      config.uplink.network_namespace.empty() ? config.uplink_route.interface : "";
  ASSIGN_OR_RETURN(attachment_,
                   bpf::Attachment::Create(kernel_->object(), underlay_name, uplink_name));
  next_hops_.emplace(kernel_->GetNextHopMapDescriptor(),
                     std::bind_front(&bpf::Attachment::FindOutput, attachment_.get()),
                     config.uplink_route.lookup_address);
  return absl::OkStatus();
}

absl::Status RouterFastPath::ConnectWorker(Worker& worker, fabric::Router& core) {
  RETURN_IF_ERROR(uplink_filter_.AddTransport(worker.GetTransport()));
  return worker.AddDatagramInput({.descriptor = kernel_->GetQueue().GetDescriptor(),
                                  .read_datagrams = [this, &core](Time) { return ReadQueue(core); },
                                  .add_drop_counters = [](CounterMap&) {}});
}

absl::Status RouterFastPath::RefreshNextHops(const std::set<Ipv4Address>& addresses) {
  RETURN_IF_ERROR(uplink_filter_.Refresh());
  for (const Ipv4Address address : addresses) next_hops_->AddDestination(address);
  return next_hops_->Refresh();
}

InputState RouterFastPath::ReadQueue(fabric::Router& core) const {
  const size_t count = kernel_->GetQueue().ReadRecords(
      kMaxRouterRecordsPerRead, [&](const bpf::RecordHeader& header, Bytes body) {
        // For each record, because the queue also grows while the process is stopped.
        const Time now = os::ReadClock();
        const Time arrival_time{Duration(header.arrival_time_ns)};
        if (header.type == bpf::RecordType::kDatagram) {
          core.ReceivePassedDatagram(now, arrival_time, {header.source_address, header.source_port},
                                     body);
        } else if (header.type == bpf::RecordType::kPlainPacket) {
          core.ReceivePlainPackets(now, arrival_time, {&body, 1});
        }
      });
  return count < kMaxRouterRecordsPerRead ? InputState::kDrained : InputState::kBacklogged;
}

}  // namespace shardnat::server
