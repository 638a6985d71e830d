#pragma once

#include <span>

#include "operations/operator_client.h"
#include "tunnel/attachment_token.h"

namespace shardnat::load {

// Both write the simulated VMs' records in etcd, in parallel.
absl::Status RecordAttachments(operations::OperatorClient& client,
                               std::span<const tunnel::AttachmentToken> tokens);
absl::Status RecordDetaches(operations::OperatorClient& client,
                            std::span<const tunnel::AttachmentToken> tokens);

}  // namespace shardnat::load
