#include "cluster/border_router.h"

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "cluster/network_commands.h"
#include "config/shard_config.h"
#include "io/route_exporter.h"
#include "os/file.h"
#include "os/scheduling.h"

namespace shardnat::cluster {
namespace {

// On the link to `internet`, and the source of the border router's ICMP errors.
constexpr std::string_view kOutsideAddress = "192.0.2.1";
constexpr std::string_view kOutsideMacAddress = "02:00:00:01:00:01";
constexpr std::string_view kInternetMacAddress = "02:00:00:01:00:02";
constexpr int kBorderAs = 65'000;
constexpr int kSpeakerAs = 65'001;

std::string FormatBfdTimers(const Manifest& manifest) {
  return fmt::format(R"(interface "*" {{ interval {} ms; multiplier 3; }};)",
                     manifest.options.bfd_interval / 1ms);
}

std::string FormatCommonProtocols(const Machine& machine) {
  return fmt::format(R"(router id {};
log stderr all;
protocol device {{}}
template bgp session {{
  local as {};
  hold time 3;
  connect delay time 1;
  connect retry time 1;
  error wait time 1, 2;
  debug {{ states }};
}}
)",
                     ToString(machine.address),
                     machine.kind == MachineKind::kBorder ? kBorderAs : kSpeakerAs);
}

std::string FormatAnnouncedPrefixes() {
  return fmt::format("[ {}+, {}+ ]", ToString(kPublicPrefix), ToString(kTunnelPrefix));
}

std::string FormatSpeakerProtocols(const Manifest& manifest, const Machine& speaker,
                                   const Machine& border) {
  const bool is_shard = speaker.kind == MachineKind::kShard;
  return fmt::format(
      R"(protocol bfd {{ {3} neighbor {1}; }}
protocol kernel {{
  kernel table {4};
  learn;
  scan time 1;
  ipv4 {{ import where ifname = "{5}"; export where source = RTS_BGP; }};
}}
protocol bgp upstream from session {{
  neighbor {1} as {2};
  ipv4 {{
    import where net = 0.0.0.0/0;
    export filter {{ if net !~ {0} then reject; bgp_med = krt_metric; accept; }};
  }};
}}
)",
      FormatAnnouncedPrefixes(), ToString(border.address), kBorderAs, FormatBfdTimers(manifest),
      is_shard ? config::ShardConfig().bgp_kernel_table : io::RouteExporter::kMainTable,
      is_shard ? "lo" : "shardnat0");
}

// docs/deployment.md explains this configuration.
std::string FormatBorderProtocols(const Manifest& manifest) {
  std::string text = fmt::format(R"(protocol bfd {{ {} }}
protocol static {{ ipv4; route 0.0.0.0/0 unreachable; }}
protocol kernel {{
  merge paths on limit 255;
  ipv4 {{ export filter {{
    if source != RTS_BGP then reject;
    gw = bgp_next_hop;
    krt_prefsrc = {};
    accept;
  }}; }};
}}
ipv4 table live_routers;
)",
                                 FormatBfdTimers(manifest), kOutsideAddress);
  for (const Machine& speaker : manifest.GetMachines(manifest.GetBgpSpeakerKind())) {
    text += fmt::format(
        R"(protocol static {{ ipv4 {{ table live_routers; }}; route {1}/32 via {1} bfd; }}
protocol bgp {4}{0} from session {{
  neighbor {1} as {2};
  passive;
  ipv4 {{
    gateway recursive;
    igp table live_routers;
    import where net ~ {3};
    export where net = 0.0.0.0/0;
  }};
}}
)",
        speaker.index, ToString(speaker.address), kSpeakerAs, FormatAnnouncedPrefixes(),
        GetName(speaker.kind));
  }
  return text;
}

absl::Status WriteBirdConfig(const Manifest& manifest, const Machine& machine) {
  const Machine border = manifest.GetMachines(MachineKind::kBorder).at(0);
  const std::string protocols = machine.kind == MachineKind::kBorder
                                    ? FormatBorderProtocols(manifest)
                                    : FormatSpeakerProtocols(manifest, machine, border);
  return os::WriteFileAtomically(manifest.GetNodeDirectory(machine) / "bird.conf",
                                 FormatCommonProtocols(machine) + protocols);
}

// Returns the prefixes that BIRD has installed on `border` with `next_hop_count` next hops.
absl::StatusOr<std::vector<Ipv4Prefix>> ListBirdRoutes(const Machine& border,
                                                       size_t next_hop_count) {
  ASSIGN_OR_RETURN(const std::string output,
                   os::RunCommand({{"ip", "-json", "route", "show", "proto", "bird"},
                                   border.network_namespace}));
  const auto routes = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!routes.is_array()) return MakeInvalidArgument("`ip route` printed '{:.200}'", output);
  std::vector<Ipv4Prefix> prefixes;
  for (const nlohmann::json& route : routes) {
    if ((route.contains("nexthops") ? route["nexthops"].size() : 1) != next_hop_count) continue;
    std::string destination = route.value("dst", "");
    if (destination.find('/') == std::string::npos) destination += "/32";
    ASSIGN_OR_RETURN(prefixes.emplace_back(), ParseIpv4Prefix(destination));
  }
  return prefixes;
}

}  // namespace

absl::Status ConnectBorderRouter(const Manifest& manifest, const Machine& border) {
  const std::filesystem::path internet = manifest.GetNamespacePath(kInternetName);
  const std::string server_address = ToString(kFirstServerAddress);
  // ECMP hashes the ports too. A packet from a shard to a public address leaves where it arrived.
  for (const auto& [name, value] : {std::pair{"ipv4/ip_forward", "1"},
                                    {"ipv4/fib_multipath_hash_policy", "1"},
                                    {"ipv4/conf/all/send_redirects", "0"},
                                    {"ipv4/conf/eth0/send_redirects", "0"}}) {
    RETURN_IF_ERROR(SetNetworkParameter(border.network_namespace, name, value));
  }
  RETURN_IF_ERROR(RunIpCommands(
      border.network_namespace,
      fmt::format("link add eth1 address {0} up type veth peer name eth0 address {1} netns {2}\n"
                  "address add {3}/32 dev eth1\n"
                  "neighbor add {4} lladdr {1} dev eth1 nud permanent\n"
                  "route add default via {4} dev eth1 onlink\n"
                  "route add blackhole {5}\n",
                  kOutsideMacAddress, kInternetMacAddress, internet.filename().native(),
                  kOutsideAddress, server_address, ToString(kPublicPrefix))));
  return RunIpCommands(internet,
                       fmt::format("link set eth0 up\n"
                                   "neighbor add {0} lladdr {1} dev eth0 nud permanent\n"
                                   "route add {2} via {0} dev eth0 onlink\n",
                                   kOutsideAddress, kOutsideMacAddress, ToString(kPublicPrefix)));
}

absl::StatusOr<os::ProcessIdentity> StartBird(const Manifest& manifest, const Machine& machine) {
  const std::filesystem::path directory = manifest.GetNodeDirectory(machine);
  RETURN_IF_ERROR(os::CreateDirectories(directory));
  RETURN_IF_ERROR(WriteBirdConfig(manifest, machine));
  // BFD needs the nodes' priority. An absolute path can exceed the size of a socket address.
  const int nice = config::ProcessSettings().nice;
  const os::Command command{{"env", "-C", directory, "nice", fmt::format("-n{}", nice), "bird",
                             "-f", "-c", directory / "bird.conf", "-s", "bird.ctl"},
                            machine.network_namespace};
  ASSIGN_OR_RETURN(const os::ProcessIdentity process,
                   os::StartDaemon(command, manifest.GetLogPath(machine)));
  os::SetSessionNice(process.pid, nice).IgnoreError();  // Needs CAP_SYS_NICE.
  return process;
}

absl::Status ReconfigureBorderRouter(const Manifest& manifest) {
  const Machine border = manifest.GetMachines(MachineKind::kBorder).at(0);
  RETURN_IF_ERROR(WriteBirdConfig(manifest, border));
  return os::IsAlive(border.process) ? os::SendSignal(border.process, SIGHUP) : absl::OkStatus();
}

absl::Status CheckBorderRoutes(const Manifest& manifest, std::span<const Ipv4Prefix> prefixes) {
  for (const Machine& border : manifest.GetMachines(MachineKind::kBorder)) {
    ASSIGN_OR_RETURN(
        const std::vector<Ipv4Prefix> routes,
        ListBirdRoutes(border,
                       manifest.options.uses_bgp_fabric ? 1 : manifest.options.router_count));
    for (const Ipv4Prefix prefix : prefixes) {
      if (std::ranges::none_of(routes,
                               [&](Ipv4Prefix route) { return route.Contains(prefix.base); })) {
        return MakeError(absl::StatusCode::kUnavailable, "{} lacks a next hop for {}", border.name,
                         ToString(prefix));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::cluster
