#include "cluster/firewall.h"

#include <iterator>
#include <map>

#include "base/status.h"
#include "cluster/bridge.h"
#include "os/parallel.h"

namespace shardnat::cluster {
namespace {

std::string GetIsolationTable(const Machine& machine) {
  return fmt::format("shardnat_isolation_{}", machine.GetUnderlayNumber());
}

std::string GetCutTable(CutId cut) { return fmt::format("shardnat_cut_{}", ToNumber(cut)); }

// Where a table of rules is installed.
struct TableLocation {
  std::filesystem::path network_namespace;
  std::string_view family = "ip";
};

// A machine's own hooks see neither the input nor the output of its XDP program.
TableLocation GetBridgeLocation(const Manifest& manifest) {
  return {manifest.GetOperatorNamespace(), "bridge"};
}

absl::Status RunNft(const TableLocation& location, const std::string& script) {
  return os::RunCommand({{"nft", "-f", "-"}, location.network_namespace}, script).status();
}

std::string FormatChain(std::string_view hook, std::string_view rules) {
  constexpr int kRawPriority = -300;  // The bridge family has no name for it.
  return fmt::format("chain {0} {{\ntype filter hook {0} priority {1}\n{2}}}\n", hook, kRawPriority,
                     rules);
}

absl::Status AddTable(const TableLocation& location, std::string_view name,
                      std::string_view chains) {
  return RunNft(location, fmt::format("table {} {} {{\n{}}}\n", location.family, name, chains));
}

// Adding the table first makes the deletion succeed whether or not it existed.
absl::Status DeleteTable(const TableLocation& location, std::string_view name) {
  return RunNft(location,
                fmt::format("add table {0} {1}\ndelete table {0} {1}\n", location.family, name));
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

// Matches bridge ports, because a plain packet does not have the address of the machine.
absl::Status InstallBridgeCut(const Manifest& manifest, CutId cut, std::span<const Link> links) {
  std::string rules;
  for (const Link& link : links) {
    ASSIGN_OR_RETURN(const Machine source, manifest.FindMachine(link.source));
    ASSIGN_OR_RETURN(const Machine destination, manifest.FindMachine(link.destination));
    rules += FormatDropRule(
        fmt::format("iif {} oif {}", GetBridgePort(source), GetBridgePort(destination)), link);
  }
  return AddTable(GetBridgeLocation(manifest), GetCutTable(cut), FormatChain("forward", rules));
}

}  // namespace

absl::Status InstallCut(const Manifest& manifest, CutId cut, std::span<const Link> links) {
  if (manifest.options.IsRouted()) return InstallBridgeCut(manifest, cut, links);
  std::map<std::string, std::string> rules_by_destination;
  for (const Link& link : links) {
    ASSIGN_OR_RETURN(const Machine source, manifest.FindMachine(link.source));
    rules_by_destination[link.destination] +=
        FormatDropRule("ip saddr " + ToString(source.address), link);
  }
  return os::RunInParallel(rules_by_destination.size(), [&](size_t index) {
    const auto& [name, rules] = *std::next(rules_by_destination.begin(), index);
    ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine(name));
    return AddTable({machine.network_namespace}, GetCutTable(cut),
                    FormatChain("prerouting", rules));
  });
}

absl::Status RemoveCut(const Manifest& manifest, CutId cut) {
  if (manifest.options.IsRouted())
    return DeleteTable(GetBridgeLocation(manifest), GetCutTable(cut));
  const std::set<std::string>& names = manifest.cuts.at(cut);
  return os::RunInParallel(names.size(), [&](size_t index) {
    ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine(*std::next(names.begin(), index)));
    return DeleteTable({machine.network_namespace}, GetCutTable(cut));
  });
}

absl::Status IsolateMachine(const Manifest& manifest, const Machine& machine) {
  if (manifest.options.IsRouted()) {
    const std::string rules = fmt::format("iif {0} drop\noif {0} drop\n", GetBridgePort(machine));
    return AddTable(GetBridgeLocation(manifest), GetIsolationTable(machine),
                    FormatChain("forward", rules));
  }
  return AddTable({machine.network_namespace}, GetIsolationTable(machine),
                  FormatChain("prerouting", "drop\n") + FormatChain("output", "drop\n"));
}

absl::Status EndIsolation(const Manifest& manifest, const Machine& machine) {
  return DeleteTable(manifest.options.IsRouted() ? GetBridgeLocation(manifest)
                                                 : TableLocation{machine.network_namespace},
                     GetIsolationTable(machine));
}

}  // namespace shardnat::cluster
