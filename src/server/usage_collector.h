#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "base/counters.h"
#include "base/time.h"
#include "fastpath/vm_writer.h"
#include "usage/copy_allowance.h"
#include "usage/counts.h"

namespace shardnat::server {

// Takes the counts from a shard's workers, and keeps what monitoring needs of them. Thread-safe.
class UsageCollector {
 public:
  static constexpr size_t kBusiestTenantCount = 20;

  // Runs a function on the thread of a worker.
  using WorkerCaller = std::function<absl::Status(int worker_index,
                                                  const std::function<void(fastpath::VmWriter&)>&)>;

  struct TenantRate {
    TenantId tenant{};
    double outbound_bytes_per_second = 0;
    double inbound_bytes_per_second = 0;
  };
  struct Statistics {
    usage::Counts total;
    CounterMap copied_bytes_by_host;          // Outbound copies, by the address of their host.
    std::vector<TenantRate> busiest_tenants;  // Of the last few seconds.
    bool has_tenant_rates = false;            // False for the first few seconds.
  };

  // The first CollectCounts() also returns `inherited_usage`, that of the previous process.
  UsageCollector(int worker_count, WorkerCaller call_worker,
                 std::vector<fastpath::VmUsage> inherited_usage)
      : worker_count_(worker_count),
        call_worker_(std::move(call_worker)),
        inherited_usage_(std::move(inherited_usage)) {}

  // Returns what has been counted since the last call. A stalled worker keeps its counts for the
  // next one.
  std::vector<std::pair<usage::VmKey, usage::Counts>> CollectCounts();
  Statistics GetStatistics() const;

 private:
  void UpdateRates(Time now);

  const int worker_count_;
  const WorkerCaller call_worker_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::vector<fastpath::VmUsage> inherited_usage_;
  std::map<Ipv4Address, usage::CopyAllowance> copy_allowances_;  // By host.
  Statistics statistics_;
  std::map<TenantId, usage::Counts> recent_counts_;
  Time recent_start_time_ = kNever;
};

}  // namespace shardnat::server
