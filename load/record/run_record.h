#pragma once

// What an outside observer saw during a run. Packets are checked as they arrive, so the record has
// one entry for each flow, and entries for packets only if they were lost or irregular.

#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/counters.h"
#include "load/record/delay_histogram.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// An index into RunRecord::flows.
using FlowIndex = uint32_t;

struct FlowRecord {
  Micros start{};          // The VM sent the first packet.
  Micros admit = kNoTime;  // The server received a packet for the first time.
  // The flow ceased to be live or, if it was never admitted, the VM stopped trying.
  Micros end = kNoTime;
  uint32_t tenant = 0;
  uint32_t vm = 0;
  uint32_t bucket = 0;         // An index into PlacementRecord::homes.
  Ipv4Address public_address;  // With `public_port`, the first endpoint that the server saw.
  // The greatest ordinal among the packets that the VM received.
  uint32_t last_inbound_ordinal = 0;
  uint16_t public_port = 0;
  uint16_t inside_port = 0;
  uint16_t host = 0;
  // The longest time from a first transmission to the delivery of its data; saturates.
  uint16_t application_stall_ms = 0;
  Ipv4Address server_address;
  uint16_t server_port = 0;
  bool is_udp : 1 = false;
  bool is_inbound_probe : 1 = false;
  bool is_outbound_probe : 1 = false;
  bool is_prefill : 1 = false;
  bool is_unanswered : 1 = false;
  bool allows_port_refusal : 1 = false;
  bool is_established : 1 = false;
  bool has_connect_failed : 1 = false;
  bool has_lost_first_packet : 1 = false;
  bool has_lost_closing_packet : 1 = false;
  bool is_closed : 1 = false;  // Ended by a RST or the second FIN, not by idle expiry.
  // An unscripted RST or ICMP error reached the VM while live.
  bool has_received_error : 1 = false;
  bool is_audit_unanswered : 1 = false;
  bool has_late_timer : 1 = false;  // Its generator was over a second behind its schedule.

  bool IsAdmitted() const { return admit != kNoTime; }
  bool IsLive(Micros time) const { return admit <= time && time < end; }
  bool IsProbe() const { return is_inbound_probe || is_outbound_probe; }
  Endpoint GetPublicEndpoint() const { return {public_address, public_port}; }
  Endpoint GetServerEndpoint() const { return {server_address, server_port}; }
  Micros GetIdleTimeout(const Timeouts& timeouts) const {
    if (is_udp) return timeouts.udp_idle;
    return is_established ? timeouts.tcp_established_idle : timeouts.tcp_handshake_idle;
  }
};

struct LostPacket {
  Micros time{};  // Of its transmission.
  FlowIndex flow = 0;
  uint32_t ordinal = 0;  // Counts the transmissions of `sender` in the flow, from 1.
  Side sender = Side::kVm;
  bool was_live = false;
  bool is_first_data = false;  // See Message::IsFirstData().
  bool is_syn = false;         // Or a SYN-ACK, if `sender` is the server.
};

// A packet that reached its server with another public endpoint than the flow's first one, or long
// after the end of the flow.
struct StrayPacket {
  Micros time{};
  FlowIndex flow = 0;
  Endpoint public_endpoint;
};

// A RST or an ICMP error that a server received and no VM sent.
struct ServerError {
  Micros time{};
  Endpoint public_endpoint;
  Ipv4Address server_address;
  bool is_udp = false;
};

// A segment without a tag or a payload that a server received: a cut copy of first data, or an ACK
// that a host has built.
struct BareAck {
  Micros time{};
  Endpoint public_endpoint;
  Endpoint server_endpoint;
};

// Two consecutive receptions of a probe that were further apart than the probe interval.
struct ProbeGap {
  Interval interval;
  FlowIndex flow = 0;
  bool has_loss = false;
};

inline constexpr Micros kBucketDuration = 100ms;
inline size_t GetBucketIndex(Micros time) { return time / kBucketDuration; }

struct TrafficBucket {
  uint64_t scheduled_flow_count = 0;
  uint64_t offered_flow_count = 0;  // Those of the scheduled flows that were opened on time.
  uint64_t live_packet_count = 0;   // Sent by live flows.
  uint64_t delivered_packet_count = 0;
  uint64_t delivered_byte_count = 0;

  TrafficBucket& operator+=(const TrafficBucket& other);
};

// The resources that the gateway used in one second of the run.
struct ResourceSample {
  std::array<double, kRoleCount> cpu_seconds{};  // Indexed by Role.
  uint64_t shard_resident_bytes = 0;
  // What a hypervisor withheld from all CPUs of the machine that lost the most.
  double steal_seconds = 0;

  ResourceSample& operator+=(const ResourceSample& other);
};

inline constexpr int kNoShard = -1;

// From `time` on, the fabric forwarded `prefix` to `shard`.
struct RouteRecord {
  Micros time{};
  Ipv4Prefix prefix;
  int shard = kNoShard;
};

// The interval at which routes and counters are sampled.
inline constexpr Micros kSampleInterval = 100ms;

// One version of the placement map.
struct PlacementRecord {
  Interval creation;               // A router learned of it at some time in this interval.
  std::vector<Ipv4Address> homes;  // For each bucket, the first address of its home's prefix.
};

// A name from a node's status, in a row that travels between parts as bytes.
class ShortName {
 public:
  ShortName() = default;
  explicit ShortName(std::string_view name) { name.copy(text_.data(), text_.size() - 1); }

  bool operator==(const ShortName&) const = default;
  std::string_view Get() const { return text_.data(); }

 private:
  std::array<char, 32> text_{};
};

// What `owner` reported for `slice`, which is the first address of its prefix, from `time` on.
struct SliceSample {
  Micros time{};
  Ipv4Address slice;
  int owner = 0;
  int buddy = kNoShard;
  ShortName protection;  // Empty if the shard no longer owns the slice.
  bool has_referrals = false;

  bool IsOwned() const { return !protection.Get().empty(); }
  bool IsProtected() const { return protection.Get() == "protected"; }
};

struct ShardSample {
  Micros time{};
  int shard = 0;
  int unprotected_slice_count = 0;
  // The sum of all refusal counters over the shard's incarnations, since the start of the run.
  uint64_t refusal_count = 0;
  uint64_t session_count = 0;  // Of the slices that the shard owns.
  ShortName main_refusal;  // The most frequent reason since the previous sample, if there was any.
  uint64_t retained_count = 0;  // The part of `session_count` that only awaits the end of a lease.
};

// In RunRecord::gateway_counters.
inline constexpr std::array kOwnerChangeCounters = {"takeover", "handoff"};
// Likewise: the route changes in the measure phase, on the router that made the most.
inline constexpr const char* kRouteChangeCounter = "router.max_route_changes";

// A resolved selector.
struct NodeSet {
  Role role = Role::kShard;
  std::vector<int> indexes;  // Ascending.
  bool is_named = false;     // False for `all_shards`, `fabric` and `control_plane`.

  bool operator==(const NodeSet&) const = default;
  bool Contains(Role node_role, int index) const;
  // `nodes` must have the same role.
  void AddNodes(const NodeSet& nodes);
};
std::string GetNodeName(Role role, int index);  // "shard-3", "etcd-0"
std::string ToString(const NodeSet& nodes);

struct EventRecord {
  bool is_skipped = true;
  // From before the first step of the injection until the reversal was complete.
  Interval interval;
  // The part of `interval` in which the action was certainly in full effect.
  Interval full_effect;
  NodeSet target;  // The source, for an action on links.
  NodeSet destination;
  bool has_timed_out = false;  // For Action::kStopWhenDrained.
};

// For example "partition shard-1 <-> 8 shard nodes".
std::string DescribeEvent(const WorkloadEvent& event, const EventRecord& record);

// A report describes this many violations of each metric.
inline constexpr size_t kMaxExampleCount = 8;

enum class PacketDefect : uint8_t { kMisdelivered, kCorrupted, kDuplicate, kInvalidForwarded };
inline constexpr size_t kPacketDefectCount = 4;

inline constexpr uint32_t kNoVm = UINT32_MAX;

// A packet as it reached a VM or a server.
struct DefectivePacket {
  Micros time{};
  PacketDefect defect = PacketDefect::kMisdelivered;
  uint32_t vm = kNoVm;  // The recipient; kNoVm for a server.
  uint32_t tenant = 0;  // Of `vm`.
  Endpoint source;
  Endpoint destination;
  bool is_udp = false;
  // Whether the next two fields name the packet's own flow, which may be another generator's.
  bool has_tag = false;
  uint16_t generator = 0;
  uint32_t generator_flow = 0;
};

// The flows of `generator` are `flow_count` consecutive rows of RunRecord::flows, from `flow` on.
struct GeneratorFlows {
  FlowIndex flow = 0;
  uint32_t flow_count = 0;
  uint16_t generator = 0;
};

// The cluster at the start of the run. If it was already running, it can differ from the
// workload's topology.
struct ClusterTopology {
  std::vector<int> shards;  // Those that take new flows, ascending.
  int router_count = 0;
  uint64_t public_address_count = 0;  // Of `shards`.
};

// The tables that grow during a run are deques, because a vector's reallocation would stall the
// generator.
struct RunRecord {
  std::deque<FlowRecord> flows;
  std::deque<LostPacket> lost_packets;
  std::deque<StrayPacket> stray_packets;
  std::deque<ServerError> server_errors;
  std::deque<BareAck> bare_acks;
  std::deque<ProbeGap> probe_gaps;
  // The first kMaxExampleCount of each defect from each generator.
  std::deque<DefectivePacket> defective_packets;
  std::deque<GeneratorFlows> generator_flows;
  std::deque<RouteRecord> routes;
  std::deque<ShardSample> shard_samples;
  std::deque<SliceSample> slice_samples;
  std::vector<PlacementRecord> placements;    // In order of time.
  std::vector<TrafficBucket> buckets;         // One for each kBucketDuration.
  std::vector<ResourceSample> resources;      // One for each second.
  std::vector<DelayHistogram> packet_delays;  // Of live flows, for each second of transmission.
  std::vector<EventRecord> events;            // One for each of Workload::events.
  std::array<uint64_t, kPacketDefectCount> defect_counts{};  // Indexed by PacketDefect.
  ClusterTopology topology;
  CounterMap gateway_counters;  // The nodes' own refusal and drop counters, for diagnosis.
  std::vector<std::string> unscripted_exits;
  std::vector<std::string> failed_operations;  // Operator commands that the gateway refused.
  std::vector<std::string> harness_problems;   // Each one makes the run invalid.

  // Adds the counters that are not zero, as "`prefix`.NAME".
  void AddGatewayCounters(std::string_view prefix, const CounterMap& counters);
};

// Adds the record of another thread or machine to `total`.
void MergeRecord(RunRecord part, RunRecord& total);

}  // namespace shardnat::load
