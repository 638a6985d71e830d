#pragma once

// The admin API of each kind of node. See docs/admin-api.md.

#include "admin/handlers/disk_readers.h"
#include "admin/server.h"
#include "server/host_server.h"
#include "server/router_server.h"
#include "server/shard_server.h"

namespace shardnat::admin {

// Adds all handlers of `node`, which must outlive `server`.
void AddHandlers(Server& server, server::ShardServer& node);
void AddHandlers(Server& server, server::RouterServer& node);
void AddHandlers(Server& server, server::HostServer& node);

// Each of these is defined in the file of its topic.
void AddEventHandler(Server& server, server::NodeServer& node);
void AddVmHandlers(Server& server, server::HostServer& node);
void AddFlowLogHandlers(Server& server, server::ShardServer& node, const DiskReaders& readers);
void AddUsageHandlers(Server& server, server::ShardServer& node, const DiskReaders& readers);
void AddSessionHandlers(Server& server, server::ShardServer& node);
void AddAddressHandler(Server& server, server::ShardServer& node);
void AddTenantHandlers(Server& server, server::ShardServer& node);

}  // namespace shardnat::admin
