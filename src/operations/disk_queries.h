#pragma once

#include <thread>

#include "operations/operator_client.h"
#include "os/clock.h"

namespace shardnat::operations {

// Like OperatorClient::CallNode(), but waits while other queries occupy the shard's disk readers.
inline absl::StatusOr<nlohmann::json> QueryDisk(OperatorClient& client, const std::string& shard,
                                                const admin::Request& request) {
  constexpr Duration kBusyRetryInterval = 20ms;
  const Time deadline = os::ReadClock() + request.timeout;
  while (true) {
    absl::StatusOr<nlohmann::json> reply = client.CallNode(shard, request);
    if (!absl::IsResourceExhausted(reply.status()) || os::ReadClock() >= deadline) return reply;
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
}

}  // namespace shardnat::operations
