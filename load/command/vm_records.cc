#include "load/command/vm_records.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "absl/time/clock.h"
#include "base/status.h"
#include "operations/vm_recorder.h"
#include "os/polling.h"
#include "store/cluster_state_builder.h"

namespace shardnat::load {
namespace {

// Far below etcd's limit of 128 operations in a transaction.
constexpr size_t kMaxBatchSize = 32;
constexpr Duration kStoreTimeout = 5s;
constexpr Duration kRetryInterval = 50ms;

// Removes records of distinct pages from the front of `records`, and writes them in one
// transaction.
absl::Status WriteBatch(operations::OperatorClient& client, std::deque<store::VmRecord>& records) {
  std::vector<store::VmRecord> batch;
  std::vector<std::string> keys;
  for (; !records.empty() && batch.size() < kMaxBatchSize; records.pop_front()) {
    std::string key = GetVmPageKey(store::GetVmPageId(records.front().id));
    if (std::ranges::count(keys, key) != 0) break;
    keys.push_back(std::move(key));
    batch.push_back(records.front());
  }
  // Unlike ApplyChange(), this does not list the cluster's map and slices for each batch.
  return os::RetryWhileUnavailable(kStoreTimeout, kRetryInterval, [&]() -> absl::Status {
    ASSIGN_OR_RETURN(auto pages, client.GetStore().Execute({.reads = keys}, kStoreTimeout));
    std::erase_if(pages.reads, [](const store::KeyValue& page) { return page.revision == 0; });
    const store::ClusterStatePointer state =
        store::ClusterStateBuilder().ApplyChanges(pages.revision, pages.reads);
    store::Transaction total;
    for (const store::VmRecord& record : batch) {
      store::Transaction transaction = PlanVmRecord(state->vms, record);
      std::ranges::move(transaction.conditions, std::back_inserter(total.conditions));
      std::ranges::move(transaction.writes, std::back_inserter(total.writes));
    }
    if (total.writes.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const auto result, client.GetStore().Execute(total, kStoreTimeout));
    return result.outcome == store::Outcome::kApplied
               ? absl::OkStatus()
               : absl::UnavailableError(
                     "the VMs' records conflict with concurrent changes in etcd");
  });
}

absl::Status WriteRecords(operations::OperatorClient& client,
                          std::span<const tunnel::AttachmentToken> tokens, bool is_detached) {
  std::deque<store::VmRecord> records;
  for (const tunnel::AttachmentToken& token : tokens) {
    store::VmRecord& record = records.emplace_back(operations::MakeVmRecord(token));
    record.is_detached = is_detached;
    record.write_time_us = absl::ToUnixMicros(absl::Now());
  }
  while (!records.empty()) RETURN_IF_ERROR(WriteBatch(client, records));
  return absl::OkStatus();
}

}  // namespace

absl::Status RecordAttachments(operations::OperatorClient& client,
                               std::span<const tunnel::AttachmentToken> tokens) {
  return WriteRecords(client, tokens, /*is_detached=*/false);
}

absl::Status RecordDetaches(operations::OperatorClient& client,
                            std::span<const tunnel::AttachmentToken> tokens) {
  return WriteRecords(client, tokens, /*is_detached=*/true);
}

}  // namespace shardnat::load
