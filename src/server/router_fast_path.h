#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "bpf/attachment.h"
#include "bpf/next_hop_table.h"
#include "config/router_config.h"
#include "fabric/kernel/kernel_forwarder.h"
#include "fabric/router.h"
#include "server/uplink_filter.h"
#include "server/worker.h"

namespace shardnat::server {

// The tables of a routed router, and its XDP program.
class RouterFastPath {
 public:
  static absl::StatusOr<std::unique_ptr<RouterFastPath>> Load(const config::RouterConfig& config);

  const fabric::TableSet& tables() const { return tables_; }

  // Before the worker starts: passes the program's exceptions and wakeups to `core`.
  absl::Status ConnectWorker(Worker& worker, fabric::Router& core);
  // Replaces the program of any earlier process.
  absl::Status AttachProgram() { return attachment_->Attach(); }
  // These four are those of bpf::Attachment.
  void RestoreProgram() { attachment_->Restore(); }
  absl::Status GetProgramStatus() const { return attachment_->GetStatus(); }
  absl::Status GetRedirectStatus() const { return attachment_->GetRedirectStatus(); }
  void AddDropCounters(CounterMap& total) const { attachment_->AddDropCounters(total); }
  // Call it periodically with the addresses of the shards. It also refreshes the UplinkFilter.
  absl::Status RefreshNextHops(const std::set<Ipv4Address>& addresses);

 private:
  explicit RouterFastPath(const config::RouterConfig& config)
      : uplink_filter_(config.uplink_route, config.node.listen.address) {}

  absl::Status LoadProgram(const config::RouterConfig& config);
  InputState ReadQueue(fabric::Router& core) const;

  UplinkFilter uplink_filter_;
  std::optional<fabric::KernelForwarder> kernel_;
  std::unique_ptr<bpf::Attachment> attachment_;
  std::optional<bpf::NextHopTable> next_hops_;
  fabric::TableSet tables_;
};

}  // namespace shardnat::server
