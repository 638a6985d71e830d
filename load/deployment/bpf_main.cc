// The XDP program of Overlay, which queues every frame that the switch sends to the trunk.

#include "bpf/underlay.h"
#include "bpf/worker_queue_writer.h"

SHARDNAT_BPF_ARRAY(drop_count, uint64_t);
SHARDNAT_BPF_WORKER_QUEUES(queues);

namespace shardnat::load {

SHARDNAT_XDP_PROGRAM shardnat_trunk(xdp_md* context) {
  if (!bpf::TryQueueFrame(&queues, 0, {}, bpf::Frame(context), 0, bpf::Wakeup::kNever)) {
    if (auto* count = bpf::FindValue<uint64_t>(&drop_count, uint32_t{0}))
      __sync_fetch_and_add(count, 1);
  }
  return XDP_DROP;
}

}  // namespace shardnat::load
