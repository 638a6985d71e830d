#pragma once

#include <compare>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "load/driver/fabric_access.h"
#include "load/record/run_record.h"
#include "operations/operator_client.h"
#include "os/process.h"

namespace shardnat::load {

// A shard, a router or an etcd member.
struct Node {
  Role role = Role::kShard;
  int index = 0;

  std::string GetName() const { return GetNodeName(role, index); }
  auto operator<=>(const Node&) const = default;
};

struct NodeLink {
  Node source;
  Node destination;
};

// Ends an injected fault.
using RevertAction = std::function<absl::Status()>;

// The gateway under test, as one `shardnat load` process sees it. A process injects faults only
// into the nodes that it controls; in a run on several machines, the other parts do the rest.
// Thread-safe.
class Deployment {
 public:
  virtual ~Deployment() = default;

  virtual const FabricAccess& GetFabric() const = 0;
  virtual operations::OperatorClient& GetOperator() = 0;
  // Returns kUnavailable until a new cluster's border router uses most routers.
  virtual absl::Status CheckBorderRoutes() const = 0;

  // The nodes that any part of the run controls, including spare shards.
  virtual std::vector<Node> ListNodes() const = 0;
  virtual bool ControlsNode(Node node) const = 0;
  virtual bool ShareFailureDomain(Node first, Node second) const = 0;
  // The latest process of each controlled node that has been started.
  virtual std::map<Node, os::ProcessIdentity> GetProcesses() const = 0;
  // The source of a shard's deliveries. Returns nullopt for a shard that has no machine.
  virtual std::optional<Ipv4Address> FindDeliveryAddress(Node shard) const = 0;
  // The kernel's drop counters on the controlled machines. See kernel_drops.h.
  virtual absl::StatusOr<CounterMap> ReadKernelDrops() const = 0;
  // The drops between machines, which are the fault of the harness.
  virtual absl::StatusOr<CounterMap> ReadOverlayDrops() const = 0;

  // These three take only controlled nodes. StartNode() also starts a spare shard.
  virtual absl::Status StartNode(Node node) = 0;
  virtual absl::Status CrashNode(Node node, bool is_silent) = 0;
  // Sends SIGTERM and waits for the exit.
  virtual absl::Status StopNode(Node node) = 0;

  // Holds all frames to and from the part of `node`, so that its XDP programs seem to stall too.
  virtual absl::Status SetMachineStalled(Node node, bool is_stalled) = 0;

  // These two take all links of a fault, and act on this process's share of them.
  virtual absl::StatusOr<RevertAction> CutLinks(std::span<const NodeLink> links) = 0;
  virtual absl::StatusOr<RevertAction> ImpairLinks(std::span<const NodeLink> links,
                                                   const LinkImpairment& impairment,
                                                   RandomStream random) = 0;
};

}  // namespace shardnat::load
