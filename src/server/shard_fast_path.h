#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "bpf/attachment.h"
#include "bpf/next_hop_table.h"
#include "config/shard_config.h"
#include "fastpath/kernel/kernel_fast_path.h"
#include "os/exit_marker.h"
#include "server/direct_output.h"
#include "server/uplink_filter.h"
#include "server/worker.h"
#include "shard/shard_worker.h"

namespace shardnat::server {

// A shard's fast path: its tables, its XDP program and each worker's uplink socket.
class ShardFastPath {
 public:
  // Leaves the interface alone, so that a previous process's program keeps translating.
  static absl::StatusOr<std::unique_ptr<ShardFastPath>> Load(
      const config::ShardConfig& config, const std::filesystem::path& pin_directory);

  // Replaces the interfaces' program. Call it on the thread that will destroy the object.
  absl::Status Start(Incarnation incarnation);
  const fastpath::TableSet& tables() const { return tables_; }
  shard::DataPathServices GetServices(int worker_index) {
    // Until a host has a next hop, all its deliveries need room in the worker's queue.
    const auto add_host = [this](Ipv4Address address) { next_hops_->AddDestination(address); };
    return {tables_, &uplinks_[worker_index], add_host};
  }
  // Before the worker starts. `core` must have this object's services.
  absl::Status ConnectWorker(Worker& worker, shard::ShardWorker& core);
  // Call it periodically, on one thread. It also refreshes the UplinkFilter.
  absl::Status RefreshNextHops();
  // Call it after that. See DirectOutput::RefreshXdpSocket().
  absl::Status RefreshXdpSockets();
  // These four are those of bpf::Attachment.
  void RestoreProgram() { attachment_->Restore(); }
  absl::Status GetProgramStatus() const { return attachment_->GetStatus(); }
  absl::Status GetRedirectStatus() const { return attachment_->GetRedirectStatus(); }
  void AddDropCounters(CounterMap& total) const { attachment_->AddDropCounters(total); }
  // See bpf::NextHopTable::GetInternetStatus().
  absl::Status GetInternetStatus() const { return next_hops_->GetInternetStatus(); }

 private:
  explicit ShardFastPath(const config::ShardConfig& config)
      : uplink_filter_(config.uplink, config.node.listen.address) {}

  absl::Status LoadProgram(const config::ShardConfig& config,
                           const std::filesystem::path& pin_directory);

  UplinkFilter uplink_filter_;
  Random random_ = Random::CreateFromEntropy();
  Ipv4Address address_;
  std::optional<fastpath::KernelFastPath> kernel_;
  std::unique_ptr<bpf::Attachment> attachment_;
  std::optional<bpf::NextHopTable> next_hops_;
  fastpath::TableSet tables_;
  std::optional<os::ExitMarker> exit_marker_;
  std::deque<DirectOutput> uplinks_;
};

}  // namespace shardnat::server
