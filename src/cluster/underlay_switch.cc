#include "cluster/underlay_switch.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <algorithm>

#include "base/status.h"
#include "cluster/network_commands.h"
#include "os/file_descriptor.h"
#include "os/network_namespace.h"
#include "os/system_error.h"

namespace shardnat::bpf {
Bytes GetUnderlaySwitchPrograms();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::cluster {
namespace {

using std::filesystem::path;

constexpr int kMaxXdpMtu = 3500;
constexpr int kPortQueueLength = 10'000;

bpf_tc_hook MakeHook(const std::string& device, bpf_tc_attach_point attach_point) {
  bpf_tc_hook hook;
  std::memset(&hook, 0, sizeof(hook));  // libbpf checks the padding too.
  hook.sz = sizeof(hook);
  hook.ifindex = static_cast<int>(if_nametoindex(device.c_str()));
  hook.attach_point = attach_point;
  return hook;
}

bpf_tc_opts MakeFilter(int program_descriptor) {
  bpf_tc_opts filter;
  std::memset(&filter, 0, sizeof(filter));
  filter.sz = sizeof(filter);
  filter.prog_fd = program_descriptor;
  filter.handle = filter.priority = 1;
  return filter;
}

absl::Status AttachFilter(const path& network_namespace, const std::string& device,
                          bpf_tc_attach_point attach_point, int program_descriptor) {
  return os::RunInNetworkNamespace(network_namespace, [&] {
    bpf_tc_hook hook = MakeHook(device, attach_point);
    bpf_tc_opts filter = MakeFilter(program_descriptor);
    return os::CheckSystemCall(
        bpf_tc_hook_create(&hook) < 0 ? -1 : bpf_tc_attach(&hook, &filter),
        "cannot attach a BPF filter to {}, which needs the modules sch_ingress and cls_bpf",
        device);
  });
}

// Returns the map of the program on the operator's port, or no descriptor if that port is missing.
absl::StatusOr<os::FileDescriptor> FindPortMap(const Manifest& manifest) {
  os::FileDescriptor map;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(manifest.GetOperatorNamespace(), [&] {
    const bpf_tc_hook hook = MakeHook(GetSwitchPortName(manifest.machines[0]), BPF_TC_INGRESS);
    if (hook.ifindex == 0) return absl::OkStatus();
    bpf_tc_opts filter = MakeFilter(0);
    RETURN_IF_ERROR(os::CheckSystemCall(bpf_tc_query(&hook, &filter),
                                        "cannot find the program of the underlay's switch"));
    const os::FileDescriptor program(bpf_prog_get_fd_by_id(filter.prog_id));
    uint32_t map_id = 0;
    bpf_prog_info info{.nr_map_ids = 1, .map_ids = reinterpret_cast<uintptr_t>(&map_id)};
    uint32_t info_size = sizeof(info);
    if (bpf_obj_get_info_by_fd(program.Get(), &info, &info_size) == 0) {
      map = os::FileDescriptor(bpf_map_get_fd_by_id(map_id));
    }
    return os::CheckSystemCall(map.Get(), "cannot open the table of the underlay's switch");
  }));
  return map;
}

absl::Status SetOffload(const path& network_namespace, const std::string& device,
                        const std::string& offload, bool is_enabled) {
  return os::RunCommand(
             {{"ethtool", "-K", device, offload, is_enabled ? "on" : "off"}, network_namespace})
      .status();
}

// For a device that segments. The segments of six large packets exceed the 256 entries of a ring.
absl::Status AddTransmitQueues(const path& network_namespace, const std::string& device) {
  std::string commands = fmt::format("qdisc add dev {} root handle 100: mq\n", device);
  for (uint32_t queue = 1; queue <= bpf::GetPossibleCpuCount(); ++queue) {
    commands += fmt::format("qdisc add dev {} parent 100:{:x} pfifo limit {}\n", device, queue,
                            kPortQueueLength);
  }
  return RunBatch("tc", network_namespace, commands);
}

}  // namespace

absl::StatusOr<UnderlaySwitch> UnderlaySwitch::Open(const Manifest& manifest, bool loads_programs) {
  ASSIGN_OR_RETURN(auto programs, bpf::Object::Open(bpf::GetUnderlaySwitchPrograms()));
  ASSIGN_OR_RETURN(const os::FileDescriptor map, FindPortMap(manifest));
  programs->SetEntryCount("ports", kSwitchPortCount);
  if (map.Get() >= 0) programs->ReuseMap("ports", map.Get());
  if (!loads_programs) programs->DisablePrograms();
  RETURN_IF_ERROR(programs->Load());
  ASSIGN_OR_RETURN(const std::span<SwitchPort> ports, programs->MapArray<SwitchPort>("ports"));
  return UnderlaySwitch(manifest, std::move(programs), ports);
}

absl::Status UnderlaySwitch::ConnectMachine(const Machine& machine) const {
  if (machine.GetUnderlayNumber() >= kSwitchPortCount) {
    return MakeInvalidArgument("a local cluster has at most {} machines", kSwitchPortCount - 1);
  }
  GetPort(machine).is_behind_trunk =
      manifest_->GetSwitchInterfaceIndex(machine) == kTrunkInterfaceIndex;
  if (machine.is_remote) return absl::OkStatus();
  // The trunk carries only XDP frames.
  const bool sends_frames = machine.RunsShardnat() || manifest_->IsPart();
  const std::string port = GetSwitchPortName(machine);
  const uint32_t cpu_count = bpf::GetPossibleCpuCount();
  RETURN_IF_ERROR(RunIpCommands(
      manifest_->GetOperatorNamespace(),
      fmt::format("link add {0} index {1} mtu {2} numtxqueues {3} numrxqueues {4} arp off up "
                  "type veth peer name eth0 mtu {2} numrxqueues {3} numtxqueues {4} address {5} "
                  "netns {6}\n",
                  port, GetPortInterfaceIndex(machine.GetUnderlayNumber()),
                  manifest_->options.underlay_mtu, cpu_count, sends_frames ? cpu_count : 1,
                  machine.GetMacAddress(), machine.network_namespace.filename().native())));
  RETURN_IF_ERROR(AttachFilter(manifest_->GetOperatorNamespace(), port, BPF_TC_INGRESS,
                               programs_->GetProgramDescriptor("switch_buffer")));
  RETURN_IF_ERROR(RunIpCommands(machine.network_namespace, "link set eth0 up\n"));
  // A veth device discards its peer's XDP frames unless it got GRO while both ends were up.
  RETURN_IF_ERROR(SetOffload(machine.network_namespace, "eth0", "gro", true));
  return sends_frames ? PrepareForXdp(machine) : absl::OkStatus();
}

absl::Status UnderlaySwitch::PrepareForXdp(const Machine& machine) const {
  const std::string port = GetSwitchPortName(machine);
  const path switch_namespace = manifest_->GetOperatorNamespace();
  RETURN_IF_ERROR(SetOffload(switch_namespace, port, "gro", true));
  // An XDP frame is a single packet with complete checksums.
  RETURN_IF_ERROR(SetOffload(switch_namespace, port, "tx", false));
  RETURN_IF_ERROR(SetOffload(machine.network_namespace, "eth0", "tx", false));
  RETURN_IF_ERROR(AttachFilter(machine.network_namespace, "eth0", BPF_TC_EGRESS,
                               programs_->GetProgramDescriptor("select_queue")));
  RETURN_IF_ERROR(AddTransmitQueues(switch_namespace, port));
  if (machine.kind == MachineKind::kHost) {
    RETURN_IF_ERROR(AddTransmitQueues(machine.network_namespace, "eth0"));
  }
  if (manifest_->options.underlay_mtu > kMaxXdpMtu) return absl::OkStatus();
  return os::RunInNetworkNamespace(switch_namespace, [&] { return programs_->AttachTo(port); });
}

void UnderlaySwitch::SetIsolated(const Machine& machine, bool is_isolated) const {
  tunnel::StoreShared(GetPort(machine).is_isolated, is_isolated);
}

absl::Status UnderlaySwitch::AddCut(CutId cut, std::span<const Link> links) const {
  for (const Link& link : links) {
    RETURN_IF_ERROR(manifest_->FindMachine(link.source).status());
    RETURN_IF_ERROR(manifest_->FindMachine(link.destination).status());
    if (link.source == link.destination) {
      return MakeInvalidArgument("{} is on both sides of the partition", link.source);
    }
  }
  absl::Status status;
  for (const Link& link : links) status.Update(AddRule(cut, link));
  if (!status.ok()) RemoveCut(cut);
  return status;
}

absl::Status UnderlaySwitch::AddRule(CutId cut, const Link& link) const {
  ASSIGN_OR_RETURN(const Machine source, manifest_->FindMachine(link.source));
  ASSIGN_OR_RETURN(const Machine destination, manifest_->FindMachine(link.destination));
  SwitchPort& port = GetPort(source);
  auto* const rule = std::ranges::find(port.rules, kNoCut, &LinkRule::cut);
  if (rule == port.rules.end()) {
    return MakeFailedPrecondition("{} already has {} cut links; run `shardnat cluster heal`",
                                  source.name, port.rules.size());
  }
  *rule = {kNoCut,
           destination.GetUnderlayNumber(),
           link.source_ports,
           link.destination_ports,
           link.relay_interface_index,
           link.excludes_tunnel};
  tunnel::StoreShared(rule->cut, cut);
  port.rule_count = std::max<uint32_t>(port.rule_count, rule - port.rules.begin() + 1);
  return absl::OkStatus();
}

void UnderlaySwitch::RemoveCut(CutId cut) const {
  for (SwitchPort& port : ports_) {
    for (LinkRule& rule : std::span(port.rules).first(port.rule_count)) {
      if (rule.cut == cut || cut == kAllCuts) rule.cut = kNoCut;
    }
    while (port.rule_count > 0 && port.rules[port.rule_count - 1].cut == kNoCut) --port.rule_count;
  }
}

std::string GetSwitchPortName(const Machine& machine) {
  return fmt::format("port-{}", machine.GetUnderlayNumber());
}

}  // namespace shardnat::cluster
