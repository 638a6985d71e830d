#include "cluster/firewall.h"

#include "base/status.h"
#include "cluster/bridge.h"

namespace shardnat::cluster {
namespace {

std::string GetIsolationTable(const Machine& machine) {
  return fmt::format("shardnat_isolation_{}", machine.GetUnderlayNumber());
}

std::string GetCutTable(CutId cut) { return fmt::format("shardnat_cut_{}", ToNumber(cut)); }

// The rules are on the bridge, because a machine's own hooks see nothing of its XDP program.
absl::Status RunNft(const Manifest& manifest, const std::string& script) {
  return os::RunCommand({{"nft", "-f", "-"}, manifest.GetOperatorNamespace()}, script).status();
}

absl::Status AddTable(const Manifest& manifest, std::string_view name, std::string_view rules) {
  return RunNft(manifest, fmt::format("table bridge {} {{\nchain forward {{\n"
                                      "type filter hook forward priority 0\n{}}}\n}}\n",
                                      name, rules));
}

// Adding the table first makes the deletion succeed whether or not it existed.
absl::Status DeleteTable(const Manifest& manifest, std::string_view name) {
  return RunNft(manifest, fmt::format("add table bridge {0}\ndelete table bridge {0}\n", name));
}

std::string FormatPortMatch(std::string_view field, PortRange ports) {
  return ports == PortRange{}
             ? ""
             : fmt::format(" th {0} >= {1} th {0} <= {2}", field, ports.first, ports.last);
}

std::string FormatDropRule(std::string_view match, const Link& link) {
  return fmt::format("{}{}{} drop\n", match, FormatPortMatch("sport", link.source_ports),
                     FormatPortMatch("dport", link.destination_ports));
}

}  // namespace

// Matches bridge ports, because a plain packet does not have the address of the machine.
absl::Status InstallCut(const Manifest& manifest, CutId cut, std::span<const Link> links) {
  std::string rules;
  for (const Link& link : links) {
    ASSIGN_OR_RETURN(const Machine source, manifest.FindMachine(link.source));
    ASSIGN_OR_RETURN(const Machine destination, manifest.FindMachine(link.destination));
    rules += FormatDropRule(
        fmt::format("iif {} oif {}", GetBridgePort(source), GetBridgePort(destination)), link);
  }
  return AddTable(manifest, GetCutTable(cut), rules);
}

absl::Status RemoveCut(const Manifest& manifest, CutId cut) {
  return DeleteTable(manifest, GetCutTable(cut));
}

absl::Status IsolateMachine(const Manifest& manifest, const Machine& machine) {
  return AddTable(manifest, GetIsolationTable(machine),
                  fmt::format("iif {0} drop\noif {0} drop\n", GetBridgePort(machine)));
}

absl::Status EndIsolation(const Manifest& manifest, const Machine& machine) {
  return DeleteTable(manifest, GetIsolationTable(machine));
}

}  // namespace shardnat::cluster
