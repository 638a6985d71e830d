#include "fabric/kernel/kernel_forwarder.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>
#include <net/if.h>

#include "base/status.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetRouterProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::fabric {
namespace {

constexpr uint32_t kQueueByteCount = 8 << 20;

}  // namespace

absl::StatusOr<KernelForwarder> KernelForwarder::Load(const Settings& settings,
                                                      const Listener& listener) {
  const ForwarderSettings forwarder_settings = MakeForwarderSettings(settings);
  const uint32_t cpu_count = bpf::GetPossibleCpuCount() + 1;  // With the worker.
  if (cpu_count - 1 > kMaxCpuCount) {
    return MakeFailedPrecondition(
        "the machine can have {} CPUs, but XDP is supported on at most {}", cpu_count - 1,
        kMaxCpuCount);
  }
  KernelForwarder forwarder;
  ASSIGN_OR_RETURN(forwarder.queue_, bpf::WorkerQueue::Create(kQueueByteCount));
  ASSIGN_OR_RETURN(forwarder.object_, bpf::Object::Open(bpf::GetRouterProgram()));
  bpf::Object& object = *forwarder.object_;
  const int queue_descriptor = forwarder.queue_->GetDescriptor();
  object.SetEntryCount("cpus", cpu_count);
  object.SetEntryCount("chunks", cpu_count * forwarder_settings.chunk_count);
  object.SetEntryCount("next_hops", kMaxNextHopCount);
  object.SetInnerMapTemplate("worker_queues", queue_descriptor);
  RETURN_IF_ERROR(object.Load());

  ASSIGN_OR_RETURN(const std::span<RouterEntry> routers, object.MapArray<RouterEntry>("router"));
  ASSIGN_OR_RETURN(const std::span<Listener> listeners, object.MapArray<Listener>("listener"));
  ASSIGN_OR_RETURN(forwarder.tables_.cpus, object.MapArray<CpuEntry>("cpus"));
  ASSIGN_OR_RETURN(forwarder.tables_.chunks, object.MapArray<CopyChunk>("chunks"));
  forwarder.tables_.router = routers.data();
  routers.front().settings = forwarder_settings;
  listeners.front() = listener;
  const uint32_t worker_index = 0;
  RETURN_IF_ERROR(
      os::CheckSystemCall(bpf_map_update_elem(object.GetMapDescriptor("worker_queues"),
                                              &worker_index, &queue_descriptor, BPF_ANY),
                          "cannot give the worker's queue to the XDP program"));
  return forwarder;
}

absl::Status DetachForwarder(const std::string& interface_name) {
  const int index = static_cast<int>(if_nametoindex(interface_name.c_str()));
  uint32_t program_id = 0;
  if (bpf_xdp_query_id(index, XDP_FLAGS_DRV_MODE, &program_id) != 0 || program_id == 0) {
    return absl::OkStatus();
  }
  const os::FileDescriptor program(bpf_prog_get_fd_by_id(program_id));
  bpf_prog_info info{};
  uint32_t info_size = sizeof(info);
  if (bpf_obj_get_info_by_fd(program.Get(), &info, &info_size) != 0 ||
      std::string_view(info.name) != "shardnat_router") {
    return absl::OkStatus();
  }
  return os::CheckSystemCall(bpf_xdp_detach(index, XDP_FLAGS_DRV_MODE, nullptr),
                             "cannot remove an earlier router's XDP program from {}",
                             interface_name);
}

}  // namespace shardnat::fabric
