#include "server/router_fast_path.h"

#include "io/network_interface.h"
#include "os/clock.h"

namespace shardnat::server {
namespace {

constexpr size_t kMaxRecordsPerRead = 256;

}  // namespace

absl::StatusOr<std::unique_ptr<RouterFastPath>> RouterFastPath::Load(
    const config::RouterConfig& config) {
  std::unique_ptr<RouterFastPath> path(new RouterFastPath);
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
  interface_names_ = {underlay_name};
  fabric::Listener listener{GetWorkerEndpoint(config.node.listen, 0, SocketIndex::kSecondary)};
  if (!config.uplink_route.interface.empty() && config.uplink_route.interface != underlay_name) {
    ASSIGN_OR_RETURN(const auto uplink, io::NetworkInterface::Open(config.uplink_route.interface));
    ASSIGN_OR_RETURN(listener.uplink_index, uplink.GetIndex());
    interface_names_.insert(config.uplink_route.interface);
  }
  ASSIGN_OR_RETURN(kernel_, fabric::KernelForwarder::Load(config.fabric, listener));
  tables_ = kernel_->tables();
  next_hops_.emplace(kernel_->GetNextHopMapDescriptor(), interface_names_,
                     config.uplink_route.lookup_address);
  return absl::OkStatus();
}

absl::Status RouterFastPath::ConnectWorker(Worker& worker, fabric::Router& core) {
  if (!kernel_) return absl::OkStatus();
  return worker.AddDatagramInput({.descriptor = kernel_->GetQueue().GetDescriptor(),
                                  .read_datagrams = [this, &core](Time) { return ReadQueue(core); },
                                  .add_drop_counters = [](CounterMap&) {}});
}

absl::Status RouterFastPath::AttachProgram() const {
  for (const std::string& name : interface_names_) {
    RETURN_IF_ERROR(kernel_->object().AttachTo(name));
  }
  return absl::OkStatus();
}

absl::Status RouterFastPath::RefreshNextHops(const std::set<Ipv4Address>& addresses) {
  if (!next_hops_) return absl::OkStatus();
  for (const Ipv4Address address : addresses) next_hops_->AddDestination(address);
  return next_hops_->Refresh();
}

InputState RouterFastPath::ReadQueue(fabric::Router& core) const {
  const Time now = os::ReadClock();
  const size_t count = kernel_->GetQueue().ReadRecords(
      kMaxRecordsPerRead, [&](const bpf::RecordHeader& header, Bytes body) {
        const Time arrival_time{Duration(header.arrival_time_ns)};
        if (header.type == bpf::RecordType::kDatagram) {
          core.ReceivePassedDatagram(now, arrival_time, {header.source_address, header.source_port},
                                     body);
        } else if (header.type == bpf::RecordType::kPlainPacket) {
          core.ReceivePlainPackets(now, arrival_time, {&body, 1});
        }
      });
  return count < kMaxRecordsPerRead ? InputState::kDrained : InputState::kBacklogged;
}

}  // namespace shardnat::server
