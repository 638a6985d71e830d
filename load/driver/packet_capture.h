#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/node_core.h"
#include "bpf/object.h"
#include "bpf/worker_queue.h"
#include "load/driver/capture_table.h"
#include "load/driver/fabric_access.h"

namespace shardnat::load {

// Takes the packets for the simulated hosts and servers from the devices of a local cluster, in
// XDP, into one queue for each generator. That spares the IP stack and a wakeup for each packet. A
// packet whose queue is full continues to its socket or TUN device. See journal/load-rig.md.
class PacketCapture {
 public:
  // A server's packet goes to the queue of the generator in its tag.
  static absl::StatusOr<std::unique_ptr<PacketCapture>> Create(const FabricAccess& fabric,
                                                               Ipv4Prefix server_prefix,
                                                               int first_generator,
                                                               int queue_count);

  // For the datagrams to `port` of the hosts' address. Thread-safe.
  void AddHostPort(uint16_t port, size_t generator) const;
  void RemoveHostPort(uint16_t port) const;

  // Passes a bounded number of IPv4 packets to `receive`. The queue's one reader must poll it.
  InputState ReadPackets(size_t generator,
                         absl::FunctionRef<void(Time arrival_time, Bytes packet)> receive) const;

 private:
  PacketCapture() = default;

  absl::Status LoadProgram(int queue_count);
  absl::Status AttachProgram(const std::string& network_namespace);

  std::vector<std::unique_ptr<bpf::WorkerQueue>> queues_;
  std::unique_ptr<bpf::Object> program_;
  CaptureTable* table_ = nullptr;
  std::vector<os::FileDescriptor> attachments_;
};

}  // namespace shardnat::load
