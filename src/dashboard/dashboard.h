#pragma once

#include "admin/server.h"
#include "operations/operator_client.h"

namespace shardnat::dashboard {

// Serves the page at / and its data at /overview. Blocks for the first sample of the cluster, and
// takes one every second until `server` is destroyed. `client` must outlive `server`.
void AddDashboardHandlers(admin::Server& server, operations::OperatorClient& client);

}  // namespace shardnat::dashboard
