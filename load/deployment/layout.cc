#include "load/deployment/layout.h"

#include <set>

#include "load/workload/table_reader.h"

namespace shardnat::load {
namespace {

constexpr int kMaxCountInPart = 256;
constexpr size_t kMaxPartCount = 256;
constexpr Duration kMinFlushInterval = 50us;
constexpr Duration kMaxFlushInterval = 20ms;

absl::StatusOr<std::string> ParseDomainName(std::string_view text) { return std::string(text); }

}  // namespace

int Layout::SumCounts(int LayoutPart::*count) const {
  int total = 0;
  for (const LayoutPart& part : parts) total += part.*count;
  return total;
}

size_t Layout::FindPart(Node node) const {
  const auto count = node.role == Role::kShard    ? &LayoutPart::shard_count
                     : node.role == Role::kRouter ? &LayoutPart::router_count
                                                  : &LayoutPart::etcd_member_count;
  size_t part = 0;
  for (; node.index >= parts.at(part).*count; ++part) node.index -= parts[part].*count;
  return part;
}

absl::StatusOr<Layout> LoadLayout(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load({path}));
  const TableReader root(reader, "");
  Layout layout;
  root.ReadValue("flush_interval", layout.flush_interval, ParseDuration);
  root.CheckCondition(
      layout.flush_interval >= kMinFlushInterval && layout.flush_interval <= kMaxFlushInterval,
      "flush_interval",
      fmt::format("expected {} to {}", FormatDuration(kMinFlushInterval),
                  FormatDuration(kMaxFlushInterval)));
  std::set<Endpoint> endpoints;
  for (const TableReader& table : root.ListTables(root.Require("parts"))) {
    LayoutPart part{.failure_domain = fmt::format("part-{}", layout.parts.size())};
    table.ReadValue(table.Require("endpoint"), part.endpoint, ParseEndpoint);
    table.CheckCondition(endpoints.insert(part.endpoint).second, "endpoint", "occurs twice");
    table.ReadNumber("etcd_members", part.etcd_member_count, 0, kMaxCountInPart);
    table.ReadNumber("routers", part.router_count, 0, kMaxCountInPart);
    table.ReadNumber("shards", part.shard_count, 0, kMaxCountInPart);
    table.ReadNumber("threads", part.thread_count, 0, kMaxCountInPart);
    table.ReadValue("failure_domain", part.failure_domain, ParseDomainName);
    layout.parts.push_back(std::move(part));
  }
  RETURN_IF_ERROR(reader.Finish());
  if (layout.SumCounts(&LayoutPart::thread_count) == 0 || layout.parts.size() > kMaxPartCount) {
    return MakeInvalidArgument("{}: expected at most {} parts, one of them with positive threads",
                               path.native(), kMaxPartCount);
  }
  return layout;
}

}  // namespace shardnat::load
