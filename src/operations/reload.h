#pragma once

#include "operations/operator_client.h"

namespace shardnat::operations {

// Makes the nodes `names`, or all nodes if it is empty, read their configuration and keys again.
NodeReplies ReloadNodes(OperatorClient& client, std::span<const std::string> names = {});

}  // namespace shardnat::operations
