#include "fabric/kernel/kernel_forwarder.h"

#include <bpf/bpf.h>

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
  const uint32_t cpu_count = bpf::GetPossibleCpuCount() + 1;  // With the worker.
  KernelForwarder forwarder;
  ASSIGN_OR_RETURN(forwarder.queue_, bpf::WorkerQueue::Create(kQueueByteCount));
  ASSIGN_OR_RETURN(forwarder.object_, bpf::Object::Open(bpf::GetRouterProgram()));
  bpf::Object& object = *forwarder.object_;
  const int queue_descriptor = forwarder.queue_->GetDescriptor();
  object.SetEntryCount("cpus", cpu_count);
  object.SetEntryCount("chunks", GetChunkCount(settings, cpu_count));
  object.SetEntryCount("next_hops", kMaxNextHopCount);
  object.SetInnerMapTemplate("worker_queues", queue_descriptor);
  RETURN_IF_ERROR(object.Load());

  ASSIGN_OR_RETURN(const std::span<RouterEntry> routers, object.MapArray<RouterEntry>("router"));
  ASSIGN_OR_RETURN(const std::span<Listener> listeners, object.MapArray<Listener>("listener"));
  ASSIGN_OR_RETURN(forwarder.tables_.cpus, object.MapArray<CpuEntry>("cpus"));
  ASSIGN_OR_RETURN(forwarder.tables_.chunks, object.MapArray<CopyChunk>("chunks"));
  ASSIGN_OR_RETURN(const auto shares, object.MapArray<bpf::QueueShares>("queue_shares"));
  forwarder.queue_->SetShares(shares.front());
  forwarder.tables_.router = routers.data();
  forwarder.tables_.Initialize(settings);
  listeners.front() = listener;
  const uint32_t worker_index = 0;
  RETURN_IF_ERROR(
      os::CheckSystemCall(bpf_map_update_elem(object.GetMapDescriptor("worker_queues"),
                                              &worker_index, &queue_descriptor, BPF_ANY),
                          "cannot give the worker's queue to the XDP program"));
  return forwarder;
}

}  // namespace shardnat::fabric
