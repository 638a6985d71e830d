#pragma once

// The admin API of each kind of node. docs/api.md says how to reach it, and HttpLimits has its
// limits. A POST needs "Content-Type: application/json".
//
//   GET /healthz, /readyz, /metrics
//   GET /v1/status, /v1/events, /v1/keys   Counters, links and slices; latest events; key ids.
//   POST /v1/reload                        {}
//   POST /v1/addresses                     A shard's sessions by address.
//   GET /v1/vms, /v1/underlay              A host's VMs; its `listen`.
//   GET /v1/attachments, /v1/seen-slices   Both of those; the slices that it has seen.
//   POST /v1/vms/attach   `attachment` and a device, as in [[vms]]. Optionally `wait`, and
//                         `replaces`, the attachment that the host must still have.
//   POST /v1/vms/detach   `vm`, optionally `max_move_counter` and `delete_device`. It ends no
//                         session.
//   POST /v1/vms/flows/{export,start-import,import,finish-import,close}
//                         `vm`, `move_counter`, and for `import` the exported arrays. `export`
//                         takes `first_index` and `max_flow_count`, and returns `next_index`. An
//                         import expires 30 s after its last request.
//
// A shard's queries of sessions, tenants, usage and its flow log serve only src/operations.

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
