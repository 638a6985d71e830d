// Shows what the nodes have logged recently, in one timeline.

#include <algorithm>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/table.h"
#include "operations/recent_events.h"

namespace shardnat::cli {
namespace {

struct EventOptions {
  std::vector<std::string> nodes;
  size_t limit = 50;
};

absl::Status RunEvents(const Context& context, const EventOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  const absl::Status discovery =
      options.nodes.empty() ? client->ReadState(/*timeout=*/2s).status() : absl::OkStatus();
  operations::RecentEvents recent = GetRecentEvents(
      *client, options.nodes.empty() ? client->ListKnownNodes("") : options.nodes, options.limit);
  if (!discovery.ok()) {
    recent.errors["etcd"] =
        fmt::format("nodes that operator.toml does not list may have been omitted: {}",
                    std::string(discovery.message()));
  }
  Table table({"TIME", "NODE", "SEVERITY", "EVENT", "MESSAGE"});
  for (const nlohmann::json& event : recent.events) {
    table.AddRow(
        {event["time"], event["node"], event["severity"], event["name"], event["message"]});
  }
  context.PrintResult({{"events", recent.events}, {"errors", recent.errors}}, table.Format());
  for (const auto& [node, error] : recent.errors) fmt::print(stderr, "{}: {}\n", node, error);
  const std::vector<std::string> known_nodes = client->ListKnownNodes("");
  for (const std::string& node : options.nodes) {
    if (std::ranges::count(known_nodes, node) == 0)
      return MakeError(absl::StatusCode::kNotFound, "unknown node {}", node);
  }
  return absl::OkStatus();
}

}  // namespace

void AddEventsCommand(CLI::App& root) {
  const auto options = std::make_shared<EventOptions>();
  CLI::App& command =
      AddCommand(root, "events", "Show recent takeovers, link failures and other events",
                 [options](const Context& context) { return RunEvents(context, *options); });
  command.add_option("NODE", options->nodes, "Default: all nodes");
  command.add_option("--limit", options->limit, "Number of events")->capture_default_str();
}

}  // namespace shardnat::cli
