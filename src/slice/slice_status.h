#pragma once

// The results of a slice's read-only queries.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/counters.h"
#include "nat/port_allocator.h"
#include "nat/session.h"
#include "packet/reassembler.h"
#include "slice/counter_names.h"

namespace shardnat::slice {

// The counters cover the lifetime of the Slice object, in all roles.
struct SliceStatus {
  uint32_t session_count = 0;  // Includes those with an uncommitted Create or Delete.
  uint32_t pending_session_count = 0;
  size_t waiting_packet_count = 0;
  nat::PortUsage ports;
  double port_utilization = 0;  // Of a dedicated group, that of its fullest tenant.
  std::vector<Ipv4Prefix> added_prefixes;
  size_t referral_count = 0;     // The slice's flows whose sessions are on other slices.
  Duration closed_duration{};    // How long the owner will still create no session, after a reset.
  MapVersion version_floor = 0;  // With an older map, the slice refuses new flows.
  // Not CounterMaps, because the worker builds this while packets wait.
  Counters<Refusal> refusals;
  Counters<Drop> drops;
  Counters<packet::FragmentDrop> outbound_fragment_drops;
  Counters<packet::FragmentDrop> inbound_fragment_drops;
  Counters<Activity> activity;
};

// What an owner knows about one tenant's addresses, and about one shared address.
struct AddressStatus {
  bool is_committed = false;  // Every later owner will have these generations, or newer ones.
  uint64_t tenant_generation = 0;
  uint64_t drain_generation = 0;
  std::vector<std::pair<Ipv4Address, uint32_t>> session_counts;  // Of all addresses that have any.
};

struct SessionInfo {
  packet::FlowKey flow;
  VmId vm{};
  Endpoint public_endpoint;
  std::string_view state;  // See nat::GetStateName().
  Duration age{};
  Duration idle_duration{};  // Meaningful only on the owner.
  Duration idle_timeout{};
};

// A session matches if it has every value that is present.
struct SessionFilter {
  std::optional<TenantId> tenant;
  std::optional<Ipv4Address> inside_address;
  std::optional<Ipv4Address> remote_address;
  std::optional<Endpoint> public_endpoint;
  std::optional<uint16_t> remote_port;
  bool includes_ended = false;  // Also the sessions that only keep their port.
};

struct SessionPage {
  std::vector<SessionInfo> sessions;  // May be empty before the last page.
  std::optional<nat::SessionId> next_cursor;
};

struct DeletionStep {
  uint32_t deleted_count = 0;
  // The matching sessions that have ended, now or earlier, and that a former replica may translate.
  uint32_t unconfirmed_count = 0;
  std::optional<nat::SessionId> next_cursor;  // It stays at a session that cannot be deleted yet.
  uint64_t log_index = 0;  // The step counts once this is committed; 0 if it need not be.
};

// A source, destination and reason that account for many of a tenant's refusals.
struct RefusalSource {
  Ipv4Address inside_address;
  Endpoint remote;
  Refusal reason = Refusal::kCount;
  uint64_t packet_count = 0;  // A lower bound.
};

struct TenantStatus {
  TenantId tenant{};
  nat::TenantUsage ports;
  Counters<Refusal> refusals;
  std::vector<RefusalSource> refusal_sources;
};

// What would happen to a flow's next packet on one slice.
struct FlowTrace {
  std::optional<SessionInfo> session;
  // The following assume that there is no session and that this slice is the flow's home.
  std::optional<Refusal> refusal;
  std::string explanation;    // Of `refusal`.
  bool needs_grant = false;   // The tenant's ledger would decide.
  bool is_exclusive = false;  // See AddressTable::IsExclusive().
};

}  // namespace shardnat::slice
