#include "cluster/firewall.h"

#include <iterator>
#include <map>

#include "base/status.h"
#include "os/parallel.h"

namespace shardnat::cluster {
namespace {

constexpr std::string_view kIsolationTable = "shardnat_isolation";

std::string GetCutTable(CutId cut) { return fmt::format("shardnat_cut_{}", ToNumber(cut)); }

absl::Status RunNft(const Machine& machine, const std::string& script) {
  return os::RunCommand({{"nft", "-f", "-"}, machine.network_namespace}, script).status();
}

std::string FormatChain(std::string_view hook, std::string_view rules) {
  return fmt::format("chain {0} {{\ntype filter hook {0} priority raw\n{1}}}\n", hook, rules);
}

absl::Status AddTable(const Machine& machine, std::string_view name, std::string_view chains) {
  return RunNft(machine, fmt::format("table ip {} {{\n{}}}\n", name, chains));
}

// Adding the table first makes the deletion succeed whether or not it existed.
absl::Status DeleteTable(const Machine& machine, std::string_view name) {
  return RunNft(machine, fmt::format("add table ip {0}\ndelete table ip {0}\n", name));
}

std::string FormatPortMatch(std::string_view field, PortRange ports) {
  return ports == PortRange{}
             ? ""
             : fmt::format(" th {0} >= {1} th {0} <= {2}", field, ports.first, ports.last);
}

}  // namespace

absl::Status InstallCut(const Manifest& manifest, CutId cut, std::span<const Link> links) {
  std::map<std::string, std::string> rules_by_destination;
  for (const Link& link : links) {
    ASSIGN_OR_RETURN(const Machine source, manifest.FindMachine(link.source));
    rules_by_destination[link.destination] +=
        fmt::format("ip saddr {}{}{} drop\n", ToString(source.address),
                    FormatPortMatch("sport", link.source_ports),
                    FormatPortMatch("dport", link.destination_ports));
  }
  return os::RunInParallel(rules_by_destination.size(), [&](size_t index) {
    const auto& [name, rules] = *std::next(rules_by_destination.begin(), index);
    ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine(name));
    return AddTable(machine, GetCutTable(cut), FormatChain("prerouting", rules));
  });
}

absl::Status RemoveCut(const Manifest& manifest, CutId cut) {
  const std::set<std::string>& names = manifest.cuts.at(cut);
  return os::RunInParallel(names.size(), [&](size_t index) {
    ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine(*std::next(names.begin(), index)));
    return DeleteTable(machine, GetCutTable(cut));
  });
}

absl::Status IsolateMachine(const Machine& machine) {
  return AddTable(machine, kIsolationTable,
                  FormatChain("prerouting", "drop\n") + FormatChain("output", "drop\n"));
}

absl::Status EndIsolation(const Machine& machine) { return DeleteTable(machine, kIsolationTable); }

}  // namespace shardnat::cluster
