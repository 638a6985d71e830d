#pragma once

#include <memory>

#include "bpf/object.h"
#include "bpf/worker_queue.h"
#include "fabric/kernel/listener.h"
#include "fabric/table_set.h"

namespace shardnat::fabric {

// A router's XDP program, with new, empty tables. After this object or its process has ended, the
// program forwards along the last routes until RouterEntry::forwarding_end_ns, and then does
// nothing.
class KernelForwarder {
 public:
  // `settings` must be valid.
  static absl::StatusOr<KernelForwarder> Load(const Settings& settings, const Listener& listener);

  const bpf::Object& object() const { return *object_; }
  const TableSet& tables() const { return tables_; }
  // Its events are WakeupEvents.
  bpf::WorkerQueue& GetQueue() const { return *queue_; }
  // A hash map from each shard's Ipv4Address to a bpf::NextHop.
  int GetNextHopMapDescriptor() const { return object_->GetMapDescriptor("next_hops"); }

 private:
  KernelForwarder() = default;

  std::unique_ptr<bpf::Object> object_;
  std::unique_ptr<bpf::WorkerQueue> queue_;
  TableSet tables_;
};

}  // namespace shardnat::fabric
