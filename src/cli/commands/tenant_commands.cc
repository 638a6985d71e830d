// Shows tenants' usage, and sets their limits and idle timeouts.

#include <fmt/format.h>

#include "absl/strings/str_replace.h"
#include "base/number.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "cli/table.h"
#include "operations/tenant_settings.h"
#include "operations/vm_actions.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;
using operations::kMaxTenantLimit;
using operations::kMinTenantTimeout;
using operations::kTenantLimits;
using operations::kTenantTimeouts;
using operations::OperatorClient;
using operations::SettingDefinition;
using operations::TenantUsage;
using store::TenantSettings;

absl::StatusOr<std::optional<uint64_t>> ParseLimit(std::string_view text) {
  if (text == "unlimited") return std::nullopt;
  const std::optional<uint64_t> limit = ParseNumber<uint64_t>(text);
  if (limit && *limit <= kMaxTenantLimit) return limit;
  return MakeInvalidArgument(R"("{}" is neither "unlimited" nor a number from 0 to {})", text,
                             kMaxTenantLimit);
}

absl::StatusOr<std::optional<Duration>> ParseTimeout(std::string_view text) {
  if (text == "default") return std::nullopt;
  ASSIGN_OR_RETURN(const Duration timeout, ParseDuration(text));
  if (timeout >= kMinTenantTimeout && timeout <= nat::kMaxTimeout) return timeout;
  return MakeInvalidArgument("\"{}\" is not from {} to {}", text, FormatDuration(kMinTenantTimeout),
                             FormatDuration(nat::kMaxTimeout));
}

std::string FormatLimit(std::optional<uint64_t> limit) {
  return limit ? std::to_string(*limit) : "unlimited";
}

std::string FormatSettings(const TenantSettings& settings) {
  Table table({"SETTING", "VALUE"});
  for (const auto& [name, field, description] : kTenantLimits) {
    table.AddRow({name, FormatLimit(settings.*field)});
  }
  for (const auto& [name, field, description] : kTenantTimeouts) {
    table.AddRow({name, settings.*field ? FormatDuration(*(settings.*field)) : "default"});
  }
  return table.Format();
}

std::string FormatUsage(const std::map<TenantId, TenantUsage>& tenants) {
  Table table(
      {"TENANT", "SESSIONS", "SESSION CAP", "NEW-FLOW RATE", "QUARANTINED PORTS", "REFUSED"});
  for (const auto& [tenant, usage] : tenants) {
    table.AddRow(
        {std::to_string(ToNumber(tenant)), std::to_string(usage.session_count),
         FormatLimit(usage.settings.session_cap), FormatLimit(usage.settings.new_flow_rate),
         std::to_string(usage.quarantined_port_count), FormatNonzeroCounters(usage.refused)});
  }
  return table.Format();
}

// Returns a table with the fields `keys` of each entry, after a blank line; nothing for no entry.
std::string FormatRanking(const json& entries, const Table::Row& headings, const Table::Row& keys) {
  if (entries.empty()) return "";
  Table table(headings);
  for (const json& entry : entries) {
    Table::Row row;
    for (const std::string& key : keys) row.push_back(FormatField(entry, key));
    table.AddRow(std::move(row));
  }
  return "\n\n" + table.Format();
}

void WarnIfIncomplete(const operations::TenantList& list) {
  if (list.unreachable_slices.empty()) return;
  fmt::print(stderr, "warning: the figures omit the slices whose owner did not answer: {}\n",
             fmt::join(list.unreachable_slices, ", "));
}

absl::Status RunTenantList(const Context& context) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(operations::TenantList list, ListTenants(*client));
  for (const operations::AttachedVm& vm : ListVms(*client).vms) {
    list.tenants.try_emplace(vm.config.attachment.tenant);
  }
  WarnIfIncomplete(list);
  json tenants = json::array();
  for (const auto& [tenant, usage] : list.tenants) tenants.push_back(ToJson(tenant, usage));
  context.PrintResult({{"tenants", tenants}, {"unreachable_slices", list.unreachable_slices}},
                      FormatUsage(list.tenants));
  return absl::OkStatus();
}

absl::Status RunShow(const Context& context, TenantId tenant) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(operations::TenantList list, ListTenants(*client));
  WarnIfIncomplete(list);
  const TenantUsage& usage = list.tenants[tenant];
  json result = ToJson(tenant, usage);
  result.update(RankTenantSources(*client, tenant));
  result["unreachable_slices"] = list.unreachable_slices;
  const auto unranked_shards = result.at("unranked_shards").get<std::vector<std::string>>();
  if (!unranked_shards.empty()) {
    fmt::print(stderr, "warning: the rankings omit the shards that did not answer: {}\n",
               fmt::join(unranked_shards, ", "));
  }
  context.PrintResult(
      result,
      FormatUsage({{tenant, usage}}) + "\n\n" + FormatSettings(usage.settings) +
          FormatRanking(result["top_vms"], {"TOP VM", "SESSIONS"}, {"vm", "session_count"}) +
          FormatRanking(result["top_destinations"], {"TOP DESTINATION", "SESSIONS"},
                        {"destination", "session_count"}) +
          FormatRanking(result["top_refusals"], {"REFUSED VM", "DESTINATION", "REASON", "PACKETS"},
                        {"vm", "destination", "reason", "packet_count"}));
  return absl::OkStatus();
}

struct SetOptions {
  TenantId tenant{};
  TenantSettings values;
  // Each copies one member of `values`, if the command line has set it.
  std::vector<std::function<void(TenantSettings&)>> changes;
};

absl::Status RunSet(const Context& context, const SetOptions& options) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  TenantSettings new_settings;
  const auto apply_changes = [&](TenantSettings& settings) {
    for (const auto& change : options.changes) change(settings);
    new_settings = settings;
  };
  ASSIGN_OR_RETURN(const auto pending_shards,
                   ChangeTenantSettings(*client, options.tenant, apply_changes));
  if (!pending_shards.empty()) {
    fmt::print(stderr, "warning: the change is stored, but not yet confirmed by {}\n",
               fmt::join(pending_shards, ", "));
  }
  context.PrintResult(operations::ToJson(options.tenant, new_settings),
                      FormatSettings(new_settings));
  return absl::OkStatus();
}

template <typename Value>
CLI::Option* AddSettingOption(CLI::App& command, SetOptions& options,
                              const SettingDefinition<Value>& definition,
                              absl::StatusOr<std::optional<Value>> (*parse)(std::string_view)) {
  const std::string name = "--" + absl::StrReplaceAll(definition.name, {{"_", "-"}});
  std::optional<Value>& value = options.values.*definition.field;
  const auto copy_value = [&value, field = definition.field](TenantSettings& settings) {
    settings.*field = value;
  };
  return AddParsedOption(command, name, value, parse, definition.description)
      ->each(
          [&options, copy_value](const std::string&) { options.changes.emplace_back(copy_value); });
}

void AddTenantArgument(CLI::App& command, TenantId& tenant) {
  AddParsedOption(command, "TENANT", tenant, ParseId<TenantId>, "The tenant's number")->required();
}

}  // namespace

void AddTenantCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "tenant", "Show tenants' usage, or set their limits");
  AddCommand(group, "list", "List each tenant's sessions, limits and refusals", RunTenantList);

  const auto tenant = std::make_shared<TenantId>();
  CLI::App& show =
      AddCommand(group, "show", "Show a tenant's usage, refusals, top VMs and top destinations",
                 [tenant](const Context& context) { return RunShow(context, *tenant); });
  AddTenantArgument(show, *tenant);
  AddUsageCommand(group);

  const auto options = std::make_shared<SetOptions>();
  CLI::App& set =
      AddCommand(group, "set", "Change a tenant's limits or timeouts; other settings stay",
                 [options](const Context& context) { return RunSet(context, *options); });
  AddTenantArgument(set, options->tenant);
  set.parse_complete_callback([options] {
    if (options->changes.empty()) {
      throw CLI::ValidationError("give at least one setting, such as --session-cap");
    }
  });
  for (const auto& definition : kTenantLimits) {
    AddSettingOption(set, *options, definition, ParseLimit)->type_name("N|unlimited");
  }
  for (const auto& definition : kTenantTimeouts) {
    AddSettingOption(set, *options, definition, ParseTimeout)->type_name("DURATION|default");
  }
}

}  // namespace shardnat::cli
