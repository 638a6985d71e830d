// Adds, lists and removes the rules that allow or deny new flows.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/table.h"
#include "operations/policy.h"

namespace shardnat::cli {
namespace {

using operations::OperatorClient;

void PrintRuleChange(const Context& context, const operations::RuleChange& change) {
  if (!change.pending_shards.empty()) {
    fmt::print(stderr, "warning: the change is stored, but not yet confirmed by {}\n",
               fmt::join(change.pending_shards, ", "));
  }
  nlohmann::json result = operations::ToJson(change.rule);
  result["pending_shards"] = change.pending_shards;
  context.PrintResult(result, fmt::format("Rule {}{}: {}.", ToNumber(change.rule.id),
                                          change.rule.is_removed ? " is removed" : "",
                                          policy::DescribeRule(change.rule)));
}

absl::Status RunPolicyAdd(const Context& context, const store::RuleRecord& rule) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const operations::RuleChange change,
                   AddRule(*client, rule.match, rule.is_denied));
  PrintRuleChange(context, change);
  return absl::OkStatus();
}

absl::Status RunPolicyRemove(const Context& context, store::RuleId id) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const operations::RuleChange change, RemoveRule(*client, id));
  PrintRuleChange(context, change);
  return absl::OkStatus();
}

absl::Status RunPolicyList(const Context& context) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const std::vector<store::RuleRecord> rules, ListRules(*client));
  nlohmann::json entries = nlohmann::json::array();
  Table table({"ID", "TENANT", "ACTION", "PROTOCOL", "REMOTE", "PORT"});
  for (const store::RuleRecord& rule : rules) {
    const nlohmann::json& entry = entries.emplace_back(operations::ToJson(rule));
    table.AddRow({entry["id"].dump(), rule.match.tenant ? entry["tenant"].dump() : "default",
                  entry["action"], entry["protocol"], entry["remote"],
                  rule.match.port != 0 ? entry["port"].dump() : "any"});
  }
  context.PrintResult({{"rules", std::move(entries)}}, table.Format());
  return absl::OkStatus();
}

}  // namespace

void AddPolicyCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "policy", "Allow or deny new flows by port and prefix");
  const auto rule = std::make_shared<store::RuleRecord>();
  CLI::App& add =
      AddCommand(group, "add", "Add a rule; the most specific one that matches a new flow decides",
                 [rule](const Context& context) { return RunPolicyAdd(context, *rule); });
  CLI::Option* is_default =
      add.add_flag("--default")->description("For every tenant without a matching rule of its own");
  AddParsedOption(add, "--tenant", rule->match.tenant, ParseId<TenantId>, "For this tenant")
      ->type_name("TENANT")
      ->excludes(is_default);
  AddParsedOption(add, "ACTION", rule->is_denied, operations::ParseRuleAction, "allow or deny")
      ->required();
  AddParsedOption(add, "PROTOCOL", rule->match.protocol, packet::ParseProtocol, "tcp, udp or icmp")
      ->required();
  AddParsedOption(add, "--port", rule->match.port, ParsePort, "The remote port; by default any")
      ->type_name("N");
  AddParsedOption(add, "--remote", rule->match.remote, operations::ParseRulePrefix,
                  "The remote addresses; by default any")
      ->type_name("PREFIX");
  add.parse_complete_callback([rule, is_default] {
    if (!rule->match.tenant && is_default->empty())
      throw CLI::ValidationError("give --default or --tenant");
  });

  AddCommand(group, "list", "List the rules", RunPolicyList);
  CLI::App& remove = AddCommand(group, "remove", "Remove a rule", [rule](const Context& context) {
    return RunPolicyRemove(context, rule->id);
  });
  AddParsedOption(remove, "ID", rule->id, ParseId<store::RuleId>, "As `policy list` shows it")
      ->required();
}

}  // namespace shardnat::cli
