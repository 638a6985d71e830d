// Lists and ends live sessions.

#include <fmt/format.h>

#include "admin/json.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "operations/session_deletion.h"
#include "operations/sessions.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;
using operations::OperatorClient;

// The widths are fixed, because rows are printed as they arrive.
constexpr std::string_view kRowFormat = "{:<8} {:<8} {:<21} {:<21} {:<21} {:<11} {:>7} {:>7} {}\n";

void PrintSessionRow(const json& session) {
  fmt::print(kRowFormat, FormatField(session, "tenant"), FormatField(session, "protocol"),
             FormatField(session, "inside"), FormatField(session, "remote"),
             FormatField(session, "public"), FormatField(session, "state"),
             FormatField(session, "age_s") + "s", FormatField(session, "idle_s") + "s",
             FormatField(session, "owner"));
}

absl::Status RunSessionList(const Context& context, const slice::SessionFilter& filter) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  std::vector<std::string> errors;
  if (context.is_json) {
    fmt::print("{{\"sessions\": [");
    const char* separator = "";
    errors = ListSessions(*client, filter, [&](const json& session) {
      fmt::print("{}\n  {}", std::exchange(separator, ","), admin::FormatJson(session));
    });
    fmt::print("\n], \"errors\": {}}}\n", admin::FormatJson(errors));
  } else {
    fmt::print(kRowFormat, "TENANT", "PROTOCOL", "INSIDE", "REMOTE", "PUBLIC", "STATE", "AGE",
               "IDLE", "OWNER");
    errors = ListSessions(*client, filter, PrintSessionRow);
  }
  if (errors.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "the list is incomplete: {}",
                   fmt::join(errors, "; "));
}

absl::Status RunSessionDelete(const Context& context, const slice::SessionFilter& filter) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
  ASSIGN_OR_RETURN(const auto deletion, DeleteSessions(*client, filter));
  std::string text =
      fmt::format("Sessions deleted: {}{}.", deletion.is_lower_bound ? "at least " : "",
                  deletion.deleted_count);
  if (deletion.unconfirmed_count != 0) {
    text += fmt::format(
        "\nNot confirmed: {}. An unreachable former replica may translate these until it "
        "returns its lease. `shardnat status` names it; switch its machine off to be sure.",
        deletion.unconfirmed_count);
  }
  context.PrintResult(ToJson(deletion), text);
  return absl::OkStatus();
}

// Returns the option --tenant.
CLI::Option* AddFilterOptions(CLI::App& command, slice::SessionFilter& filter) {
  CLI::Option* tenant =
      AddParsedOption(command, "--tenant", filter.tenant, ParseId<TenantId>, "Only this tenant's");
  AddParsedOption(command, "--vm", filter.inside_address, ParseIpv4Address,
                  "Only from this inside address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--remote", filter.remote_address, ParseIpv4Address,
                  "Only to this remote address")
      ->type_name("ADDRESS");
  AddParsedOption(command, "--port", filter.remote_port, ParsePort, "Only to this remote port")
      ->type_name("N");
  return tenant->type_name("TENANT");
}

}  // namespace

CLI::App& GetSessionGroup(CLI::App& root) {
  return GetCommandGroup(root, "session", "List or end sessions, or attribute a public endpoint");
}

void AddSessionCommands(CLI::App& root) {
  const auto filter = std::make_shared<slice::SessionFilter>();
  CLI::App& list =
      AddCommand(GetSessionGroup(root), "list", "List live sessions",
                 [filter](const Context& context) { return RunSessionList(context, *filter); });
  AddFilterOptions(list, *filter);
  AddParsedOption(list, "--public", filter->public_endpoint, ParseEndpoint,
                  "Only the one with this public endpoint")
      ->type_name("ADDRESS:PORT");
  CLI::App& deletion =
      AddCommand(GetSessionGroup(root), "delete", "End a tenant's sessions",
                 [filter](const Context& context) { return RunSessionDelete(context, *filter); });
  AddFilterOptions(deletion, *filter)->required();
}

}  // namespace shardnat::cli
