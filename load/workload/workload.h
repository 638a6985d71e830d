#pragma once

// The contents of a workload file. deploy/examples/workload.toml describes each field.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "load/workload/metric.h"
#include "load/workload/random_stream.h"
#include "load/workload/run_time.h"
#include "load/workload/selector.h"

namespace shardnat::load {

enum class Tier : uint8_t { kBrief, kStrict, kTarget };
inline constexpr auto kTierNames = std::to_array<std::string_view>({"brief", "strict", "target"});

// An end of a flow. Outbound packets are those that the VM sends.
enum class Side : uint8_t { kVm, kServer };
constexpr Side GetOtherSide(Side side) { return side == Side::kVm ? Side::kServer : Side::kVm; }

struct Phases {
  Micros prefill{};
  Micros warmup{};
  Micros measure{};
  Micros audit{};
  Micros audit_sweep = 10s;  // The first audit packets are spread over this time at most.

  Interval GetMeasureInterval() const { return {prefill + warmup, prefill + warmup + measure}; }
  Micros GetAuditStart() const { return GetMeasureInterval().end; }
  Micros GetEnd() const { return GetAuditStart() + audit; }
  std::string_view GetPhaseName(Micros time) const {
    if (time < GetMeasureInterval().begin) return time < prefill ? "prefill" : "warmup";
    return time < GetAuditStart() ? "measure" : "audit";
  }
};

inline constexpr int kMaxHostCount = 65'536;
inline constexpr int kFirstPublicPort = 1024;
inline constexpr int kPortsPerPublicAddress = 65'536 - kFirstPublicPort;

struct Topology {
  int shard_count = 0;
  int spare_shard_count = 0;
  int router_count = 4;
  int host_count = 0;
  int vm_count = 0;
  int public_addresses_per_shard = 16;
  double colocated_vm_fraction = 0;
  Micros map_propagation{};
  Micros route_propagation{};
};

struct Timeouts {
  Micros tcp_established_idle = 7440s;
  Micros tcp_handshake_idle = 60s;
  Micros tcp_closed_linger = 10s;
  Micros udp_idle = 300s;
  Micros port_reuse_delay = 15s;
};

// The MTU of a VM.
inline constexpr int kMaxPacketBytes = 1400;

struct Probes {
  int flow_count = 0;
  Micros interval = 10ms;
  int size_bytes = 100;
  Distribution lifetime_s{.location = Distribution::kMaxValue};
};

inline constexpr int64_t kMaxSessionCap = 4'000'000'000;

struct TenantGroup {
  std::string name;
  int tenant_count = 0;
  int vm_count = 0;
  double tenant_zipf_exponent = 0;
  double vm_zipf_exponent = 0;
  std::optional<int64_t> session_cap;
  bool scales_session_cap = true;
  bool scales_tenant_count = true;
  bool exceeds_share = false;  // Of the shards' CPU time, so its new flows may be refused.
  bool is_dedicated = false;   // Each tenant has a dedicated address throughout.
};

inline constexpr int kMaxServerPortCount = 256;

struct DestinationSet {
  std::string name;
  int address_count = 0;
  int port = 0;
  double zipf_exponent = 0;
  Distribution round_trip_ms;
  int port_count = 1;  // Each address listens on this many ports, from `port` on.
};

// The packets that one side sends back to back in an exchange.
struct Burst {
  int packet_count = 0;
  int min_size_bytes = 0;
  int max_size_bytes = 0;
};

enum class CloseMode : uint8_t { kVmFin, kServerFin, kVmRst, kServerRst, kAbandon };
inline constexpr auto kCloseModeNames =
    std::to_array<std::string_view>({"vm_fin", "server_fin", "vm_rst", "server_rst", "abandon"});

struct FlowClass {
  std::string name;
  bool is_udp = false;
  size_t tenant_group = 0;     // An index into Workload::tenant_groups.
  size_t destination_set = 0;  // An index into Workload::destination_sets.
  double arrival_rate_per_s = 0;
  Distribution lifetime_s;
  bool is_prefilled = false;
  Side initiator = Side::kVm;
  Micros exchange_interval{};
  Burst request;
  Burst response;
  std::array<double, kCloseModeNames.size()> close_weights = {1};  // Indexed by CloseMode.
  double unanswered_fraction = 0;
  double tuple_reuse_fraction = 0;
  bool is_half_closed = false;
};

enum class Action : uint8_t {
  kCrash,
  kRestart,
  kPause,
  kThrottle,
  kLimitCpu,
  kPartition,
  kDegradeLink,
  kAddShard,
  kDrain,
  kStopWhenDrained,
  kDelayMap,
  kRestartHosts,
  kSetSessionCap,
  kScaleArrivals,
  kOpenFlows,
  kCloseFlows,
  kSendInvalidPackets,
  kRollingRestart,
  kAllocateAddresses,
};
inline constexpr auto kActionNames = std::to_array<std::string_view>(
    {"crash", "restart", "pause", "throttle", "limit_cpu", "partition", "degrade_link", "add_shard",
     "drain", "stop_when_drained", "delay_map", "restart_hosts", "set_session_cap",
     "scale_arrivals", "open_flows", "close_flows", "send_invalid_packets", "rolling_restart",
     "allocate_addresses"});

struct LinkImpairment {
  double loss_fraction = 0;
  double duplicate_fraction = 0;
  Micros delay{};
  Micros jitter{};
};

enum class InvalidPacketKind : uint8_t { kUnsolicited, kUnknownFlow, kMalformed };
inline constexpr size_t kInvalidPacketKindCount = 3;

// An action uses only the fields that the file format gives it.
struct WorkloadEvent {
  Action action = Action::kCrash;
  size_t file_index = 0;  // The position in the file, which names the event's random stream.
  Micros at{};            // Relative to the start of the measure phase.
  Micros jitter{};
  // Also holds `restart_after_s`. Without it, the effect lasts to the end of the run.
  std::optional<Micros> duration;
  std::optional<Selector> target;  // `source` for the actions on links.
  std::optional<Selector> destination;
  std::string alias;
  bool is_benign = false;
  Tier tier = Tier::kBrief;

  bool is_silent = false;
  bool stalls_machine = false;  // For Action::kThrottle.
  Micros throttle_run{};
  Micros throttle_period{};
  bool is_bidirectional = false;
  LinkImpairment impairment;
  Micros timeout{};
  size_t tenant_group = 0;
  int64_t session_cap = 0;
  size_t flow_class = 0;
  double multiplier = 1;
  int flows_per_tenant = 0;
  bool allows_port_refusal = false;
  std::vector<Selector> prefixes_of;
  std::array<double, kInvalidPacketKindCount> invalid_packets_per_s{};

  bool IsOnLinks() const { return action == Action::kPartition || action == Action::kDegradeLink; }
  std::vector<Selector> GetSelectors() const {
    std::vector<Selector> selectors = prefixes_of;
    if (target) selectors.push_back(*target);
    if (destination) selectors.push_back(*destination);
    return selectors;
  }
};

struct Bound {
  Metric metric = Metric::kBrokenFlowCount;
  bool is_maximum = true;
  double limit = 0;  // Inclusive.
  Tier tier = Tier::kBrief;

  std::string GetKey() const {
    return (is_maximum ? "max_" : "min_") + std::string(GetName(metric));
  }
  bool IsSatisfiedBy(double value) const { return is_maximum ? value <= limit : value >= limit; }
  // A metric that does not apply to a run violates no bound.
  bool IsViolatedBy(const MetricValues& values) const {
    return values.contains(metric) && !IsSatisfiedBy(values.at(metric));
  }
};

struct ScaleFactors {
  double shard = 1;
  double host = 1;
  double load = 1;
  double address = 1;
};

struct Workload {
  // Tenants are numbered group by group. `group_index` may be the number of groups.
  uint32_t GetFirstTenantIndex(size_t group_index) const {
    uint32_t tenant_index = 0;
    for (size_t index = 0; index < group_index; ++index) {
      tenant_index += tenant_groups[index].tenant_count;
    }
    return tenant_index;
  }

  std::string name;
  std::string description;
  std::vector<uint64_t> seeds;
  Phases phases;
  Topology topology;
  Timeouts timeouts;
  Probes probes;
  std::vector<TenantGroup> tenant_groups;
  std::vector<DestinationSet> destination_sets;
  std::vector<FlowClass> flow_classes;
  std::vector<WorkloadEvent> events;
  MetricValues expected;
  std::optional<Interval> cost_window;  // Relative to the start of the measure phase.
  ScaleFactors full_size;
  std::vector<Bound> bounds;

  // The scheduled time of `event`, from the start of the run.
  Interval GetInterval(const WorkloadEvent& event) const {
    const Micros begin = phases.GetMeasureInterval().begin + event.at;
    return {begin, event.duration ? begin + *event.duration : phases.GetEnd()};
  }
};

}  // namespace shardnat::load
