#include "bench/switch/switch.h"

#include <bpf/bpf.h>
#include <net/if.h>

#include "base/check.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetSwitchProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::bench {
namespace {

constexpr uint32_t kReceiveQueueByteCount = 1 << 20;

}  // namespace

absl::StatusOr<Switch> Switch::Create(uint32_t port_count) {
  SHARDNAT_CHECK(port_count >= 1);
  std::vector<std::unique_ptr<bpf::WorkerQueue>> queues(port_count);
  for (auto& queue : queues) {
    ASSIGN_OR_RETURN(queue, bpf::WorkerQueue::Create(kReceiveQueueByteCount));
  }
  Switch result;
  ASSIGN_OR_RETURN(result.object_, bpf::Object::Open(bpf::GetSwitchProgram()));
  bpf::Object& object = *result.object_;
  object.SetEntryCount("receive_queues", port_count);
  object.SetInnerMapTemplate("receive_queues", queues.front()->GetDescriptor());
  RETURN_IF_ERROR(object.Load());

  ASSIGN_OR_RETURN(const std::span<SwitchRoutes> routes, object.MapArray<SwitchRoutes>("routes"));
  result.unused_routes_ = routes.front();
  for (uint32_t index = 0; index < port_count; ++index) {
    const int descriptor = queues[index]->GetDescriptor();
    RETURN_IF_ERROR(
        os::CheckSystemCall(bpf_map_update_elem(object.GetMapDescriptor("receive_queues"), &index,
                                                &descriptor, BPF_ANY),
                            "cannot give the queue of port {} to the switch", index));
    RETURN_IF_ERROR(object.AttachTo(fmt::format("relay-{}", index)));
    ASSIGN_OR_RETURN(auto sender, FrameSender::Open(fmt::format("port-{}", index)));
    result.ports_.emplace_back(std::move(sender), std::move(queues[index]));
  }
  return result;
}

absl::Status Switch::AddInterfaceRoute(Ipv4Prefix prefix, const std::string& interface_name) {
  RETURN_IF_ERROR(object_->AttachTo(interface_name));
  return AddRoute({prefix.base, static_cast<uint32_t>(prefix.GetAddressCount()),
                   if_nametoindex(interface_name.c_str())});
}

absl::Status Switch::AddRoute(const SwitchRoute& route) {
  if (unused_routes_.empty()) {
    return MakeInvalidArgument("expected at most {} routes", std::tuple_size_v<SwitchRoutes>);
  }
  unused_routes_.front() = route;
  unused_routes_ = unused_routes_.subspan(1);
  return absl::OkStatus();
}

}  // namespace shardnat::bench
