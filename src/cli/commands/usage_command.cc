// Shows the bytes and packets of a tenant.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/table.h"
#include "operations/usage.h"

namespace shardnat::cli {
namespace {

using operations::FormatMinute;

struct UsageOptions {
  TenantId tenant{};
  usage::Period period = {0, UINT32_MAX};
  std::string grouping;
};

Table::Row MakeUsageRow(std::string name, const usage::Counts& counts) {
  return {std::move(name), std::to_string(counts.outbound_bytes),
          std::to_string(counts.inbound_bytes), std::to_string(counts.outbound_packets),
          std::to_string(counts.inbound_packets)};
}

absl::Status RunUsage(const Context& context, const UsageOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state,
                   client->ReadState(admin::Request().timeout));
  const bool lists_vms = !options.grouping.empty();
  ASSIGN_OR_RETURN(const operations::UsageTotals totals,
                   SumUsage(*client, *state, options.tenant, options.period, lists_vms));
  nlohmann::json result = ToJson(options.tenant, totals);
  if (lists_vms) result["vms"] = nlohmann::json::array();
  Table table({"VM", "OUTBOUND BYTES", "INBOUND BYTES", "OUTBOUND PACKETS", "INBOUND PACKETS"});
  for (const auto& [key, counts] : totals.vms) {
    result["vms"].emplace_back(operations::ToJson(counts))["vm"] = key.vm;
    table.AddRow(MakeUsageRow(std::to_string(ToNumber(key.vm)), counts));
  }
  table.AddRow(MakeUsageRow("all", totals.counts));
  context.PrintResult(result, fmt::format("Tenant {} from {} to {}\n\n{}", ToNumber(options.tenant),
                                          FormatMinute(totals.period.start),
                                          FormatMinute(totals.period.end), table.Format()));
  return totals.gaps.empty() ? absl::OkStatus() : operations::MakeIncompleteUsageError(totals.gaps);
}

}  // namespace

void AddUsageCommand(CLI::App& group) {
  const auto options = std::make_shared<UsageOptions>();
  CLI::App& command =
      AddCommand(group, "usage", "Show a tenant's bytes and packets",
                 [options](const Context& context) { return RunUsage(context, *options); });
  AddParsedOption(command, "TENANT", options->tenant, ParseId<TenantId>, "The tenant's number")
      ->required();
  AddParsedOption(command, "--from", options->period.start, operations::ParseStartMinute,
                  "Rounded down to a minute; by default the oldest that the shards keep")
      ->type_name("TIME");
  AddParsedOption(command, "--to", options->period.end, operations::ParseEndMinute,
                  "Excluded, and rounded up to a minute; by default now")
      ->type_name("TIME");
  command.add_option("--by", options->grouping, "Also show each VM")->check(CLI::IsMember({"vm"}));
}

}  // namespace shardnat::cli
