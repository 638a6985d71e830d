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
  if (config.uses_xdp) {
    RETURN_IF_ERROR(path->LoadProgram(config));
  } else {
    path->tables_ = fabric::TableSet::Allocate(config.fabric, path->arena_);
  }
  return path;
}

absl::Status RouterFastPath::LoadProgram(const config::RouterConfig& config) {
  ASSIGN_OR_RETURN(const std::string underlay_name,
                   io::FindInterfaceOfAddress(config.node.listen.address));
  const fabric::Listener listener{
      GetWorkerEndpoint(config.node.listen, 0, SocketIndex::kSecondary)};
  ASSIGN_OR_RETURN(kernel_, fabric::KernelForwarder::Load(config.fabric, listener));
  tables_ = kernel_->tables();
  ASSIGN_OR_RETURN(attachment_, bpf::Attachment::Create(kernel_->object(), underlay_name,
                                                        config.uplink_route.interface));
  next_hops_.emplace(kernel_->GetNextHopMapDescriptor(),
                     std::bind_front(&bpf::Attachment::FindOutput, attachment_.get()),
                     config.uplink_route.lookup_address);
  return absl::OkStatus();
}

absl::Status RouterFastPath::ConnectWorker(Worker& worker, fabric::Router& core) {
  RETURN_IF_ERROR(uplink_filter_.AddTransport(worker.GetTransport()));
  if (!kernel_) return absl::OkStatus();
  return worker.AddDatagramInput({.descriptor = kernel_->GetQueue().GetDescriptor(),
                                  .read_datagrams = [this, &core](Time) { return ReadQueue(core); },
                                  .add_drop_counters = [](CounterMap&) {}});
}

absl::Status RouterFastPath::RefreshNextHops(const std::set<Ipv4Address>& addresses) {
  RETURN_IF_ERROR(uplink_filter_.Refresh());
  if (!next_hops_) return absl::OkStatus();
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
