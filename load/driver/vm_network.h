#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "base/counters.h"
#include "base/node_core.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// A network namespace with a TUN device for each of some simulated VMs. Host agents in other
// processes open the devices, and one packet socket stands for all the VMs' IP stacks. The
// namespace has no address and no route, and ends with its last user.
class VmNetwork {
 public:
  // `vms` are indexes into Population::vms. Needs root.
  static absl::StatusOr<std::unique_ptr<VmNetwork>> Create(std::span<const uint32_t> vms);
  static std::string GetDeviceName(uint32_t vm);

  // Valid in other processes too.
  std::filesystem::path GetNamespacePath() const;
  int GetDescriptor() const { return socket_.Get(); }

  // As for a real VM, the packet is lost until an agent has attached its programs.
  void SendPacket(uint32_t vm, Bytes packet) const;
  // Passes a bounded number of the packets that the agents have written to `receive`.
  InputState ReadPackets(absl::FunctionRef<void(uint32_t vm, Bytes packet)> receive) const;
  // Adds the drops of the packet socket since the last call.
  void AddDropCounters(CounterMap& total) const;

 private:
  VmNetwork() = default;

  // Moves the calling thread into the new namespace.
  absl::Status OpenSocket();
  absl::Status AddDevice(uint32_t vm);

  os::FileDescriptor namespace_;
  os::FileDescriptor socket_;
  absl::flat_hash_map<uint32_t, int> interface_indexes_by_vm_;
  absl::flat_hash_map<int, uint32_t> vms_by_interface_index_;
};

}  // namespace shardnat::load
