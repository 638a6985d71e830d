#include "load/driver/packet_capture.h"

#include <bpf/bpf.h>
#include <net/if.h>

#include <set>

#include "base/status.h"
#include "os/network_namespace.h"
#include "os/system_error.h"
#include "tunnel/shared_memory.h"

namespace shardnat::bpf {
Bytes GetCaptureProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::load {
namespace {

constexpr uint32_t kQueueBytes = 4 << 20;
constexpr size_t kMaxCaptureReadCount = 1024;

}  // namespace

absl::StatusOr<std::unique_ptr<PacketCapture>> PacketCapture::Create(const FabricAccess& fabric,
                                                                     Ipv4Prefix server_prefix,
                                                                     int first_generator,
                                                                     int queue_count) {
  std::unique_ptr<PacketCapture> capture(new PacketCapture());
  RETURN_IF_ERROR(capture->LoadProgram(queue_count));
  capture->table_->first_server_address = server_prefix.base;
  capture->table_->server_address_count = server_prefix.GetAddressCount();
  capture->table_->host_address = fabric.host_address;
  capture->table_->first_generator = first_generator;
  for (const std::string& network_namespace :
       std::set{fabric.underlay.server_namespace, fabric.network_namespace})
    RETURN_IF_ERROR(capture->AttachProgram(network_namespace));
  return capture;
}

void PacketCapture::AddHostPort(uint16_t port, size_t generator) const {
  tunnel::StoreShared(table_->queue_numbers[port], generator - table_->first_generator + 1);
}

void PacketCapture::RemoveHostPort(uint16_t port) const {
  tunnel::StoreShared(table_->queue_numbers[port], 0);
}

InputState PacketCapture::ReadPackets(
    size_t generator, absl::FunctionRef<void(Time arrival_time, Bytes packet)> receive) const {
  const size_t count = queues_.at(generator - table_->first_generator)
                           ->ReadRecords(kMaxCaptureReadCount,
                                         [receive](const bpf::RecordHeader& header, Bytes packet) {
                                           receive(Time(Duration(header.arrival_time_ns)), packet);
                                         });
  return count < kMaxCaptureReadCount ? InputState::kDrained : InputState::kBacklogged;
}

absl::Status PacketCapture::LoadProgram(int queue_count) {
  for (int index = 0; index < queue_count; ++index) {
    ASSIGN_OR_RETURN(queues_.emplace_back(), bpf::WorkerQueue::Create(kQueueBytes));
  }
  ASSIGN_OR_RETURN(program_, bpf::Object::Open(bpf::GetCaptureProgram()));
  program_->SetEntryCount("queues", queue_count);
  program_->SetInnerMapTemplate("queues", queues_.front()->GetDescriptor());
  RETURN_IF_ERROR(program_->Load());
  for (int index = 0; index < queue_count; ++index) {
    const int descriptor = queues_[index]->GetDescriptor();
    RETURN_IF_ERROR(os::CheckSystemCall(
        bpf_map_update_elem(program_->GetMapDescriptor("queues"), &index, &descriptor, BPF_ANY),
        "cannot register the queue of generator {}", index));
  }
  ASSIGN_OR_RETURN(const auto tables, program_->MapArray<CaptureTable>("capture_table"));
  table_ = tables.data();
  return absl::OkStatus();
}

// Unlike Object::AttachTo(), a link ends with the process.
absl::Status PacketCapture::AttachProgram(const std::string& network_namespace) {
  return os::RunInNetworkNamespace(network_namespace, [&] {
    const int index = static_cast<int>(if_nametoindex("eth0"));
    attachments_.emplace_back(
        bpf_link_create(program_->GetProgramDescriptor(), index, BPF_XDP, nullptr));
    return os::CheckSystemCall(attachments_.back().Get(),
                               "cannot attach an XDP program to eth0 of {}", network_namespace);
  });
}

}  // namespace shardnat::load
