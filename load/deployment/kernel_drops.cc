#include "load/deployment/kernel_drops.h"

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/status.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/process.h"

namespace shardnat::load {
namespace {

using Row = std::vector<std::string>;

std::vector<Row> SplitTable(std::string_view text) {
  std::vector<Row> rows;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipWhitespace())) {
    rows.push_back(absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty()));
  }
  return rows;
}

uint64_t ParseCell(const Row& row, size_t column, int base = 10) {
  return column < row.size() ? std::strtoull(row[column].c_str(), nullptr, base) : 0;
}

}  // namespace

CounterMap ParseDeviceDrops(std::string_view text) {
  constexpr size_t kHeaderRowCount = 2;
  constexpr size_t kReceiveDropColumn = 4;
  constexpr size_t kTransmitDropColumn = 12;
  CounterMap drops;
  const std::vector<Row> rows = SplitTable(text);
  for (size_t index = kHeaderRowCount; index < rows.size(); ++index) {
    const Row& row = rows[index];
    drops[row.at(0) + ".receive"] = ParseCell(row, kReceiveDropColumn);
    drops[row.at(0) + ".transmit"] = ParseCell(row, kTransmitDropColumn);
  }
  return drops;
}

// Each protocol has a row of names and a row of values.
CounterMap ParseProtocolDrops(std::string_view text) {
  CounterMap drops = {{"Ip.InHdrErrors", 0},  {"Ip.InAddrErrors", 0}, {"Ip.InDiscards", 0},
                      {"Ip.OutDiscards", 0},  {"Ip.OutNoRoutes", 0},  {"Udp.InErrors", 0},
                      {"Udp.SndbufErrors", 0}};
  const std::vector<Row> rows = SplitTable(text);
  for (size_t index = 0; index + 1 < rows.size(); index += 2) {
    const Row& names = rows[index];
    for (size_t column = 1; column < names.size(); ++column) {
      const auto counter = drops.find(names[0] + "." + names[column]);
      if (counter != drops.end()) counter->second = ParseCell(rows[index + 1], column);
    }
  }
  return drops;
}

uint64_t ParseBacklogDropCount(std::string_view text) {
  uint64_t count = 0;
  for (const Row& row : SplitTable(text)) count += ParseCell(row, /*column=*/1, /*base=*/16);
  return count;
}

absl::StatusOr<CounterMap> ReadNamespaceDrops(const std::filesystem::path& network_namespace) {
  CounterMap drops;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(network_namespace, [&] {
    ASSIGN_OR_RETURN(const std::string devices, os::ReadFile("/proc/thread-self/net/dev"));
    ASSIGN_OR_RETURN(const std::string protocols, os::ReadFile("/proc/thread-self/net/snmp"));
    drops = ParseDeviceDrops(devices);
    drops.merge(ParseProtocolDrops(protocols));
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(const std::string output,
                   os::RunCommand({{"tc", "-json", "-statistics", "qdisc"}, network_namespace}));
  const auto queues = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!queues.is_array()) return MakeInvalidArgument("`tc qdisc` printed '{:.200}'", output);
  for (const nlohmann::json& queue : queues) {
    // A root's count includes those of its children.
    if (queue.value("root", false)) {
      drops[queue.value("dev", "") + ".qdisc"] = queue.value("drops", uint64_t{0});
    }
  }
  return drops;
}

absl::StatusOr<uint64_t> ReadBacklogDropCount() {
  ASSIGN_OR_RETURN(const std::string text, os::ReadFile("/proc/net/softnet_stat"));
  return ParseBacklogDropCount(text);
}

}  // namespace shardnat::load
